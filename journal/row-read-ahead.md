# Reading rows ahead of Apply

## Problem

At 30,000 contracts/s, reading rows took 11% of `Apply`: 7% in `preadv2`, and most of the rest in cache misses on the rows' offsets. The state stage was about 80% busy, so that time became latency.
From a cold disk, one group settled 12,000 contracts/s.

## Options

| Option | Result |
|---|---|
| Map the segments | Not built. A cold page blocks the stage, a read error is a signal, and mapped pages count as resident memory. |
| Fork and join within `Apply` | Not built. The stage would wait for a thread that the system has descheduled. |
| A job for each table, from 16 rows | Built first. An entry has about 30 contracts, so it was probably often too small to start. |
| One job for all tables, from 8 rows (chosen) | See below. |

The stage resolves an entry's messages and chunks to locations when the entry is announced, up to two entries ahead. The leader's predictions and large wake-ups do the same.
A job on a load queue reads the rows. Nothing waits for it: the stage and the job claim each row with an atomic flag, and the stage reads whatever is unfinished. It verifies every row itself, as before.

## Measurements

Two groups at 30,000/s on a quiet 32-core machine, three alternating runs of two trials, with a job for each table. Steal time was at most 1.7 s. The chosen variant was only profiled.

| | p50 of one trial per run, ms | p99, ms | CPU per contract, µs |
|---|---|---|---|
| Before | 82, 70, 56 | 166, 165, 111, 145, 116, 110 | 578, 599, 588 |
| After | 48, 60, 50 | 94, 134, 170, 126, 127, 92 | 595, 612, 605 |

**The gain in the p99 is within the noise**, and the CPU time rose by 3%. In one profile of an overloaded follower, the chosen variant spent 2.3% of `Apply` on reads, and as much as another 3.8% on announcing them.
A backlog gives the jobs more time than they have at a normal load. The highest rate was not measured again.

## Cold reads

A wrong guess: that the order of the reads explained the 12,000/s. The machine's one disk does 61,000 to 66,000 random reads per second with 32 or 256 readers, and five replicas need 60,000 at that rate.
A read moved 4.8 kB, so the kernel's own read-ahead is no cause either. The target of 70% needs a disk for each replica, and **has not been measured that way**.

With only the leader and one follower cold, and 1.5 million suspended:

| Load | Result | Steal time, s |
|---|---|---|
| 13,000/s, before | 12,600/s settle, p99 431 ms; 361 ms when cached | 22 |
| 13,000/s, after | 10,900/s settle, p99 2,275 ms; 309 ms when cached | 102 |
| 80,000 woken at 5,000/s | 3.8 s | 6 |
| 300,000 with 4 kB documents at 4,000/s | p99 825 ms; 72 ms when cached | 1 when cached |

The first two runs cannot be compared, so **no gain for cold reads is shown**. The leader's prediction still waits for the first 32 rows of each look-up.

## Loading

`BenchmarkLoadFromSegments` with 1.5 million rows took 1.6 s instead of 2.1 s (four loads each), for three changes together: one indexer decodes a row instead of two, the indexers meet after 8 MB instead of 1 MB,
and several threads take the page faults of the indexes. The decoding indexer is the critical path. A node starts Raft only after the load; letting it vote earlier was not tried.

## A wrong answer after a restart

An independent check, by a model, found it in the simulator. The index of later stages was built from the choice record, which a summary zeroes, so a repeated start got a conflict. A summary now keeps a record with a stage marker.
The engine's tests had reloaded states only from memory. They now also load from summaries and check every invariant.
