# Snapshot reads without stored versions

## Problem

A read at timestamp T needs each key's value at T, while commits arrive out of timestamp order. The starting design keeps recent deltas for
every counter, which costs each commit on each replica, also when nobody reads.

## Decision

The read protocol already has a first phase at each leader, and T is at least the clock sampled there. Every commit applied before the
sample is therefore at or below T, and only later ones need to be told apart. So the first phase samples the values too and registers the
keys, and the leader collects changes for registered keys only. The cost without reads is one length check per entry, nothing is replicated,
and the same code serves maps.

The price: a change of leader between the phases restarts the read. And a duplicated opening message can create a second session with a later sample,
so a session refuses a T below its own clock.

## Many reads of hot accounts

Each change was copied to every session of its key, and each entry checked every waiting session. Slow commits thus made
entries more expensive.

- The sessions of a key now share one log of changes, sorted by timestamp and with running totals. A result is the sample plus the difference of two totals.
- Waiting sessions are queued per key by timestamp, so an entry checks only the first of each queue.
- A read of one group completes at that group's clock, without a second request.

`BenchmarkEntryWithOpenReads` applies 100 changes while 1, 100 and 10,000 reads wait. One run on shared cores took 79, 26 and 42 µs,
without a trend. A local profile of two groups with 5,000 reads/s had 26 µs per read in package `read` and its callees, summed over
the coordinator and both leaders. The three changes were not measured separately.

`freight bench --rate 30000 --duration 6s --suspended 150000 --shippers 90000 --carriers 10000` on 32 cores, alternately
without and with `--hot-read-rate 5000`. Every check passed.

| Groups | Hot reads | p99 of commits, ms | p99 of reads, ms | µs per contract | Steal time, s |
|---|---|---|---|---|---|
| 1 | no | 198, 89, 86 | 42, 19, 16 | 337, 281, 276 | 0.3, 0.1, 0.1 |
| 1 | yes | 126, 92, 110 | 30, 31, 36 | 337, 329, 322 | 1.3, 0.3, 0.2 |
| 2 | no | 82, 70, 61 | 56, 48, 43 | 423, 407, 399 | 6.8, 0.5, 0.3 |
| 2 | yes | 75, 72, 66 | 63, 58, 50 | 446, 443, 443 | 2.8, 0.4, 0.7 |

Two groups meet 100 ms, one group does so in one run of three, and only the reads on one group meet 50 ms. Commits miss
that without hot reads too. In the quiet runs a read costs the nodes 210-280 µs, about ten times the share of package `read`. The rest was not broken down;
each read is one HTTP request, and reads cause additional rounds for the read index.

The first wait could be replaced by asking the homes of the prepared transactions for their clocks, because a home's clock is at least the
timestamp of each commit that it has decided. That was not built: it involves more groups in each read, and on two groups the
median read (28 ms) was already faster than the median commit (37 ms).
