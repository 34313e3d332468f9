# A deadlock behind queued writers fails every writer

Found by an independent check of the core, by a model. [Another rule for victims](deadlock-detection-outside-apply.md) has fixed it.

**Symptom.** Two transactions are deadlocked because the shared request of one is queued behind writers that hold no lock. On real processes, that lasted 16 and 27 s with 300 writers,
and 59.9 s with 2,000. Every writer got `ErrLockTimeout`, although one of the two as the victim would have ended it.

**Cause.** `findBlockingWaiter` passes the probe to the first writer. That has the earliest timeout and is the victim, and the same cycle remains through the next writer.

**Failed attempt.** The probe skipped a queued writer without other holds, and went to the lock's holders. That left one victim in the test below.
It breaks the [documented rule](../docs/sdk.md) that the wait with the earliest timeout is the victim: `TestDeadlockThroughAQueueEndsTheEarliestTimeout` and
`TestQueuedWriterIsAVictimOnlyBeforeTheReader` failed. A fix needs another rule for victims.

**Test.** `TestKnownIssueDeadlockFailsEveryQueuedWriter`.
