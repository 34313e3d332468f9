# Expired lock waits blocked others, or got the lock

**Found by** independent checks of client histories and of documented exceptions, by models.

**Symptom.** The expired wait of an unreachable group blocked the waiters behind it. A delayed request got a lock that was released
seconds after its timeout.

**Cause.** The owner had no timer for a wait, and kept no record of a free lock.

**Fix.** Under format version 4 another group's wait has a timer at the owner. A free lock keeps its release times until every group
has answered a barrier, which follows all earlier requests in its stream (`retention.go`). A fixed retention time was rejected, because
an outage can be longer.

**Cost.** About one second of released locks stays in memory, and one barrier per second and pair of groups while locks are used.
During an outage at most about 128 MiB are kept; for further locks a late request is granted as before.

**Tests.** `TestExpiredLockWaitBlocksNoOtherWaiter` and `TestDelayedRequestGetsALockOnlyIfReleasedBeforeItsTimeout`.
`TestLateRequestsGetNoLockThatWasReleasedAfterTheirTimeout` replaces a schedule that required the late grant, and
`TestLockReleasedAfterTheTimeoutIsNotGrantedAfterARestart` no longer waits for the requests to arrive.
