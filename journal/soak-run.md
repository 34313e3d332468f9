# The soak run and the fixtures of a release

## A run of two hours

The overlapping traces and the short TTL below were replaced; see [standard-profile](standard-profile.md).

**Problem.** `freight play` holds one trace in memory and checks it at its end. Two hours at 5,000 contracts/s are 36 million
contracts. By the sizes of the index, the player's records and the checker's, that is about 10 GB, a wrong answer would be seen only at
the end, and an interrupted run would prove nothing. Its final look-ups also need every result, so `retention` could not be shortened.

| Option | Result |
|---|---|
| One trace | Not built, for the reasons above. |
| Traces one after another, as in `bench` | Not built: the cluster would idle during each check, and catch up on its background work. |
| Overlapping traces, one per interval, and one that spans the run | Chosen. In 8 minutes at 2,000/s the player stayed between 170 and 420 MB. |

A trace has its own accounts, so a later one cannot notice that an earlier one's data was lost. The run therefore ends with a second
query of all balances and a sample of outcomes.

Faults are not trace events. An erased disk counts as lost until its node votes again, which took from 3 to 18 s in these runs, so a fixed
schedule is either sparse or beyond the guarantees. The seed fixes the sequence, and each fault waits for the previous recovery.

Two things would have hidden or faked a trend. A kill resets a node's memory, so one group is never restarted and is reported apart.
Unmatched messages and publications live for their TTL of seven days, so the run sets a short one.

**What failed.** The first run, at 5,000/s on cores with a load average of 80 from other work, ended after 4 minutes with look-ups that
got no answer in 30 s, while contracts still settled with a latency of seconds. No answer was wrong. From the code, not confirmed by a profile:
the history answers 128 IDs per turn of the leader's loop, all pending queries take turns, and a query whose caller has timed out is not
dropped. With a saturated loop, 13 concurrent look-ups of 2,000 IDs can all miss the attempt timeout of 10 s, and their retries add more.

Queries now run on their own queue, and each has a step of 256 IDs in flight, so their progress no longer depends on their number or delays the look-ups of writes.
One job per query would have needed no loop turn at all, but a look-up of 10,000 IDs would then delay the outcome stream.

**The full run** at commit 058e43d passed; docs/performance.md has its figures. The memory of the nodes that were never restarted grew by 9.2% between the last two thirds, against the limit of 10%.
The index's cache of 40 MiB fills at 25 million entries, about 85 minutes into the run, and Pebble keeps up to 512 files open per database. That fits the curve, but no heap profile was taken.
The tombstones had 95 tables after 80 minutes, one per commit of the retention. Pebble moves such tables without merging them, so by extrapolation a year leaves half a million files per replica.

## Fixtures without an executable or an expiry date

A Go executable has megabytes, and each of ten data directories and the backup would hold one. The deployment of a fixture is a
shell script of 176 bytes that starts a worker built from the source. The archive has 600 KB.

Deadlines, TTLs and retention are limited to ten years, so the largest values only postpone the failure. The tests link a node whose replica
clock is shifted to the fixture's date. As a control, a fixture was written with a clock 15 years back. Its data directories and backup passed with the shift.
Without it, a repeated message was accepted as new, and the restore reported 24 overdue transactions.
