# Later holders made a delayed lock request time out

**Found by** two independent checks of lock timeouts, by models.

**Symptom.** A request from another group arrived after its timeout and got `lock_timeout`, although the lock had been free in time.

**Cause.** The owner kept only the longest idle interval of a lock, and any present holder counted as earlier.

**Fix.** On one group, only a request that arrived earlier can cause a timeout. The owner now keeps the interval from the arrival of each hold to its release,
until a barrier has passed (`lock_delay.go`). A late request times out at once only if such an interval contains its wait. Otherwise it gets
a free lock. Behind a later holder its timeout counts from its arrival, and its home restarts the timer, so that deadlocks are still detected.
The simulator's check of late grants allows for that restart.

**Cost.** One or two records for each hold of at least 250 ms. A shorter one cannot contain another group's wait, and now leaves nothing. The records
count towards the state's size, whose limit refuses starts, so they need no cap of their own.

**Tests.** `TestDelayedRequestGetsALockAfterAShortIdleInterval`, `TestTimeoutOfAnOvertakenRequestCountsFromItsArrival`,
`TestDelayedRequestTimesOutAtOnceBehindEarlierRequests`, `TestDeadlockOfAnOvertakenRequestIsDetected` and `TestShortHoldsRetainNothingDuringAnOutage`.

**Still open.** If the later holder outlasts the restarted timeout too, the request times out (`TestKnownIssueDelayedRequestTimesOutBehindALaterHolder`).
Three promises conflict. The owner cannot tell whether an unreachable group has a request, so it must grant the later one or spread the outage.
It cannot revoke that grant. The delayed request can then only time out or wait without bound. The timeout is the answer that one group gives
if the transaction's step is delayed instead of its request, whereas one group never lets a wait of 2 s last for days.

**Failed attempt.** An overtaken request was made to wait without a timeout. The known issue's transaction then committed. But it kept its other
locks and its position in the queue for as long as the later holder lasted, so a writer of its other key and a reader of the contested key both got `lock_timeout`.
On one group all of them commit. One wrong timeout thus became any number, and the change was dropped; `TestOvertakenRequestCausesNoLaterTimeout` fails with it.
Once the later request has the lock, no answer to the delayed one reproduces the outcomes of one group. The guarantees had described the restart as a rule, and now list it as a known issue.

**The default deadline.** An independent check of clocks, by a model, showed in an engine test that a restarted timeout could end after the default deadline, which aborted the wait.
The restart now extends that deadline as the first start does (`TestRestartedLockWaitExtendsTheDefaultDeadline`).
