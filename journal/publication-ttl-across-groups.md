# A publication's TTL was wrong across groups

**Found by** independent checks of transaction semantics and of client histories, by models. A later independent test with wrong
clocks, by a model, found the case of a lagging log time.

**Symptom.** A publication was delivered 7 s after its TTL, or missed a transaction that had waited throughout it.

**Cause.** The TTL was compared with the arrival of the copy or of the subscription, and with the subscriber's log time even if that
lagged.

**Fix.** Under format version 4 a wait and a subscription carry their start time. The owner keeps an expired publication until a
[barrier](expired-lock-waits.md) has passed. A subscriber whose time may lag gives the copy a monotonic timer.

**Cost.** Expired publications stay for about a second. A delayed copy still reaches a wait that began up to 1.2 s after its expiry,
because the clocks may differ by that much and a loss is worse.

**Tests.** `TestPublicationReachesExactlyTheWaitsWithinItsTTL` and `TestCopyOfAPublicationExpiresWhileLogTimeLags`.

**Later.** [Channel messages](delayed-wait-misses-message.md) follow the same rule.
