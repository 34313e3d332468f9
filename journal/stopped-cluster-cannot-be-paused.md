# A cluster that was already down paid again before it could be paused

**Found by** an independent check of the upgrade steps, by a model, with the real previous release. **It is still open.**

**How it showed.** 40 transactions read a lost value as absent, and slept before their payments. All nodes were then killed, or restarted on the previous release
until they waited with `the disk is empty`. `deployment pause` failed in both cases. The check repeated it from the moment that the new nodes started,
but four of four runs made 80 payments for 40 invoices. With small values, or with a pause before the outage, there were 40.

**Cause.** A pause needs a leader, and that leader fires overdue timers first. The upgrade steps have no alternative for a cluster that is down.

**Workaround.** Start the new nodes with a topology without endpoints, pause, raise the version and cancel. Then add the endpoints and send SIGHUP.
Two of two runs made 40 payments. This does not stop a transaction that overwrites the repaired key without a fetch.

**Test.** `TestKnownIssueMisreadResumesBeforeAStoppedClusterCanBePaused`.
