# Repeated reads congest a slow link

**Found by** an independent check of the fix in [resets-fail-reads](resets-fail-reads.md), by a model. It was a regression of that fix.

**Symptom.** A node read one value of 50 kB from another group 20 times a second, through a proxy with 30 ms of latency each way.
The table has the failed reads of one group / of two groups, of 160 each, on real processes. Each row is one run of each build.

| Bandwidth, time between resets | Before the fix | With the fix |
|---|---|---|
| 1.5 MB/s, no resets | 0 / 0 | 0 / 0 |
| Unlimited, 165 ms | 42 / 64 | 0 / 1 |
| 2 MB/s, 500 ms | 18 / 17 | 0 / 0 |
| 3 MB/s, 270 ms | 0 / 27 | 13 / 5 |
| 2 MB/s, 330 ms | 0 / 27 | 61 / 48 |
| 1.5 MB/s, 500 ms | 20 / 20 | 75 / 84 |
| 1.5 MB/s, 500 ms, second run | 26 / 21 | 80 / 62 |

**Cause.** `Coordinator.HandleDisconnect` repeats all unanswered requests at once, so their replies share a frame of up to 1 MiB. If the connection ends before
that frame has arrived, all its replies and those behind it are lost, and the next burst is larger. In the simulator it grew from 3 replies to 63.
Before the fix, each read was repeated by its own timer, and no frame had more than 2.

**Fix.** The repetition after a disconnect and the retained replies were undone, which reopens [resets-fail-reads](resets-fail-reads.md).
Pacing the repeated requests, with a separate frame for each large reply, was not built: no time was left to check it independently.

Afterwards, the same script failed 0 / 33 reads at 3 MB/s and 270 ms, 0 / 62 at 2 MB/s and 330 ms, and 17 / 28 at 1.5 MB/s and 500 ms.
The figure for two groups at 330 ms varies widely: seven further runs gave 27 to 62, and seven of the code before the repetition 26 to 66.

**Test.** `TestRepeatedReadsDoNotCongestASlowLink`, which fails with the repetition.
