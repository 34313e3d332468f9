# The release of a lock with very many waiters delays other commits

**Found by** an independent check of the bounds of one entry, by a model.

**Symptom.** With 240,000 shared waiters, that check saw no unrelated commit for 17 to 18 s, on three busy cores. Memory stayed bounded.

**Cause.** Only partly known. Each entry grants up to its work budget, however far the workers or the state stage are behind.
In CPU profiles of two nodes over 8 s around the release, the grants took 30 to 34% and the garbage collector about 20%.

**Failed attempt.** Eight grants per timer, so that the leader's adaptive timer budget paces them. On four busy cores, one run each, the
longest time without a commit was 8.0 s before and 14.5 s after, with a large map value. With a value of 10 bytes it was 7.2 s after,
and the group refused starts because over 35,000 transactions waited for a step or a verdict. The change was dropped.

**Partial fix.** The answers of all entries but the first go through the answer queue, which the leader pauses while many transactions wait for a step
(`TestPausedAnswersPaceTheGrantsOfALock`). In one run on four busy cores, the sampled backlog stayed below 1,000 after the release, but the longest time without a commit was still 8.9 s.

**Second failed attempt.** Two grants per timer, on top of that. With five nodes on three cores, the longest time without a commit fell from 19.7 and 13.5 s
(two runs) to 7.8 s (one run). But the state grew to 504 MiB instead of 249, and the peak resident size to 2,148 MiB instead of 1,606. The continuation is the oldest timer, so
deadlines, timeouts and deferred outcomes all wait until the last grant. Slower grants prolong that. The change was dropped: other timers must first be able to overtake it.

**Still open.** `TestKnownIssueLockGrantsIgnoreTheBacklog` shows the missing pacing, not the duration.
