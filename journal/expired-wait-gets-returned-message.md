# An expired wait gets a returned message

Found by an independent check of the core, by a model. It is fixed.

**Symptom.** A transaction waits for 2 s on another group's key, whose message is held. Its group loses its majority, and the holder aborts 6 s after the timeout.
The expired wait got the message and later committed, and a receiver of the healthy group timed out, in 3 of 3 runs on real processes.

**Cause.** `canReceive` compared the timeout only with the accept time, which a returned message keeps. The owner has [a timer](expired-lock-waits.md) only for lock waits.

**Fix.** From format version 4, an abort sets `StoredMessage.return_time`, and no waiter with an earlier timeout gets that message.
The time is that of the abort in its home group, or the holder's deadline if that is earlier. A delayed `ABORT` or a late timer therefore causes no timeout.

**Limits.** No return time is set while the message has another consumer left, or a tentative or withdrawable grant, because the waiter may have been in time for that.
Another group sets none either if the holder's record has no message, because its only grant was still in transit.
A request that reaches the owner only after the return is compared with the accept time, as before.

**Cost.** Under format version 4, an abort scans its record. The `ABORT` of a receiver and each returned message have one more time field. A returned message keeps its own record while it is held again.

**Tests.** `TestExpiredWaitGetsNoReturnedMessage` failed before. `TestWaitGetsAMessageWhoseAbortIsDelayedBeyondTheTimeout` and
`TestOutageKeepsTheOrderOfAHolderDeadlineAndAWaiterTimeout` cover the delays.
