# A burst of a slow program escaped its share of workers

**Found by** `freight bench --case slow-program`: 400 starts of about 50 ms each, beside 30,000 contracts/s. The others' p99 was up to 2 s, and 275 ms after
[worker-share.md](worker-share.md), against a limit of 250 ms. Intervals of 250 ms showed a few peaks of 250-580 ms, and the usual 60 ms between them.

**Cause.** The share limits batches, and assumes that those of a very expensive program have one task. But a program without a result counted as 500 µs per task, so the whole burst was sealed
in batches of 32 before its first result.

- The first two batches started at once. The pool isolated their 64 tasks, which the share does not count.
- Each later batch finished up to 32 steps together, and four followers replayed them on up to eight workers each. Two groups thus asked for 64 of the 32 cores.

That was found by reading. The earlier entry's guess, snapshots, was wrong: the peaks are gone, and the snapshots remain.

**Fix.** The first task of a program runs alone, and its time counts only from 16 ms. A waiting batch is split to the present size once its program is very expensive.

| Two groups on 32 cores, 3 million suspended, three alternating runs | p99 of the others, ms | Burst, s | Attested by all five, % | Steal time, s |
|---|---|---|---|---|
| Before | 482, 368, 328 | 14.3, 14.4, 14.6 | 98.4, 100, 97.8 | 0.6, 0.9, 5.1 |
| After | 84, 82, 75 | 13.8, 14.0, 13.8 | 100, 100, 99.1 | 1.7, 8.6, 2.5 |

Every check passed. The two parts were not measured separately. In an earlier series with 1 million suspended, the host withheld 155-284 s in four of six runs, and both builds then had a p99 of 0.7-10 s, most of it
before the burst. The other two runs had 363 ms before (33 s of steal time) and 108 ms after (6 s).

**Cost.** After a start or a change of leader, the tasks of each program wait once for its first. Under load, a fast step behind a burst of slow steps of its own program now waits for them at the share's pace.
Neither was measured.

**Test.** `TestBurstOfANewProgramRunsInLargeBatchesOnlyIfItIsCheap`.
