# Results did not expire in an idle group

**Found by** independent checks of storage, clients and operations, by models.

**How it showed.** With `retention = "8s"` and no further outcome, a result was still served and on disk after 80 s.

**Cause.** Expiry used the time of the latest history block, and an idle group produces none.

**Fix.** Results and audits expire by the log time, which an idle leader already advances every second. Message IDs still expire by the latest block, since keeping them longer is harmless.
There is no cost.

**Test.** `TestResultsExpireWithoutFurtherBlocks`.
