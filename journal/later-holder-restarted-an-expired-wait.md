# A later holder let a delayed request get a lock after its timeout

**Found by** simulator seed 3600428, under [a change](reinitialized-disks.md) that shifts the timing of every schedule with several groups. It was not reproduced on real processes.

**Symptom.** A wait of 325 ms got a lock that an earlier holder had kept for 887 ms from the start of that wait. Its request had been delayed by 1.4 s.

**Cause.** Two rules combined. A release within 1.2 s of the start [may have preceded it](clock-skew-and-short-timeouts.md), so the owner does not refuse the request,
and the home group checks the grant by its own clock. But a later transaction held the lock at the arrival, so the request counted as [overtaken](delayed-lock-requests.md).
That restarted its timeout, and its grant was not checked. Without the later holder, the same request timed out.

**Wrong guesses.** The checker was right, and no barrier had deleted the interval of the earlier hold.

**Fix.** Such a request still waits at the owner, with the flag `waiterDependsOnSkew`. The home group keeps its timer and checks the grant, as it does for a free lock.
Below format version 4 no wait restarts, so nothing changes there.

**Rejected.** Omitting the restart also passes the first test below, but fails the second: with a fast clock at the owner and no delay, a wait times out although the lock becomes free in time.

**Cost.** If the owner's clock is over 250 ms fast and the request is also delayed, such a wait can now time out, as it already did for a free lock.

**Tests.** `TestLaterHolderDoesNotRestartAnExpiredLockWait`, which fails without the fix, and `TestFastClockOfAnOwnerDoesNotEndAWaitBehindALaterHolder`.

**Check.** An independent check of this fix, by a model, then reproduced the bug on ten processes, with proxies between the groups: 5 of 5 expired waits got the lock without the fix, and none with it.
`TestKnownIssueFastClockAndDelayHideAnEarlierRelease` shows the cost, which the known issues had listed only for messages.
