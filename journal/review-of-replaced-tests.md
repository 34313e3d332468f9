# Tests that changed with the scheduler, the relay layer and the task queue

**Found by** an independent reading of the changed and deleted tests, by a model. No seed was changed, and no planted bug was removed.

| Test | How it had become weaker | State |
|---|---|---|
| `TestStalledStreamLimitsRetransmissions` | Its source was unchanged, but it counted only the chunks of frames below 32 KiB, and its messages have 60 kB. | It counts all bytes, including the recovery, and has a lower bound: 6.04 MB for 3 MB of messages, with a limit of 9 MB. |
| `TestStallOfASlowLinkCausesNoDuplicates` | It missed duplicates in larger frames for the same reason. | It assembles their fragments. |
| `TestFastStepWaitsForNoSuspectOfItsBatch` | It withdrew the slow steps at once. | It also runs with a withdrawal after the fast step's result. |
| `TestLongSearchesKeepTheOrderOfReceiversAndMessages` | An entry has 65 seeks instead of 50. | It searches 1,300 messages instead of 1,000. |
| `TestSustainedTimersKeepUpOnBusyGroup` | Deleted. It required 20,000 timers/s of a busy group. | Open. By its constants, the scheduler grants about 10,900/s in that model, plus one per 16 commands. |
| `TestWakeUpYieldsToRecoveringPeerDespiteFastCommits`, `TestLastingScanOfFetchesLimitsStarts` | Deleted with their throttles | Open. A backlog has a fixed share, also while a follower catches up. |
| The simulator's check of overdue deadlines | It skips entries without a control allowance in the first 1.65 s of a term. | Kept, and stated in the guarantees |
| The simulator's check of restored waits | A wait with a rejected message is judged by the clock of its home. | Kept, and stated in the guarantees |
| `TestTwiceTheSustainableRate` | One quantity has the absolute limit `max_backlog` instead of a limit on its growth. | Kept. The open transactions include it, and still have the limit on growth. |
| `TestFollowUpGetsAHeldRequestAsUnconfirmed` | It was a known issue, and now requires the unchanged behavior. | Kept. A restored cluster cannot know whether its source has sent the request. |
