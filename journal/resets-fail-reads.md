# Periodic resets of a connection failed reads

**Found by** an earlier check, by a model, which left a test. The bug is open.

**Symptom.** With a reset every two to three round trips, reads failed with `unavailable` while transactions committed across the same link.

**Cause.** Requests were repeated only every 500 ms, which could always be too late in a connection's life. In addition, a lost reply of the second phase restarted both phases.

**Failed attempt (commit 12ac49c2).** The coordinator repeats its unanswered requests at the first tick after a disconnect. A leader retains the replies of the second phase with a checksum, and repeats one
at most once per disconnect, so that a slow link carries no more duplicates than before. The protocol is unchanged.

The first attempt had only the repeated requests. It passed the original test, but made reads across groups worse: the second request then always arrived, and its reply was always lost.
The table has the failed reads of one group / of two groups, of 20 each, in one simulated run.

| Latency each way, time between resets | Before | First attempt | With retained replies |
|---|---|---|---|
| 30 ms, 165 ms | 1 / 16 | 0 / 6 | 0 / 0 |
| 100 ms, 500 ms | 8 / 8 | 0 / 0 | 0 / 0 |
| 100 ms, 550 ms | 0 / 2 | 0 / 16 | 0 / 0 |
| 300 ms, 1,650 ms | 0 / 16 | 0 / 16 | 0 / 0 |
| All 18 combinations, of 360 each | 9 / 70 | 0 / 80 | 0 / 0 |

**Why it was undone.** All these runs had unlimited bandwidth, and the guess that one repetition per disconnect cannot harm a slow link was wrong.
The replies to the repeated requests share one frame, which a reset loses as a whole, so [up to half of the reads failed](repeated-reads-congest-link.md),
also under resets that had failed none before. A further attempt has to pace the repetitions and bound the size of their frames.

**Tests.** `TestKnownIssuePeriodicResetsFailReads` shows the bug. A fix must also pass `TestRepeatedReadsDoNotCongestASlowLink`.
