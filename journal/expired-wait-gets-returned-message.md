# An expired wait gets a returned message

Found by an independent check of the core, by a model. It is open.

**Symptom.** A transaction waits for 2 s on another group's key, whose message is held. Its group loses its majority, and the holder aborts 6 s after the timeout.
The expired wait got the message and later committed, and a receiver of the healthy group timed out, in 3 of 3 runs on real processes.

**Cause.** `canReceive` compares the timeout with the accept time, which a returned message keeps. The owner has [a timer](expired-lock-waits.md) only for lock waits.

**Failed attempt.** Commit `1526a6f0` stored a return time with the message. An independent check, by a model, found that a receiver then missed a message for two consumers after an outage,
because a delayed abort could not lower that single time. The commit was undone.

**Test.** `TestKnownIssueExpiredWaitGetsAReturnedMessage`.
