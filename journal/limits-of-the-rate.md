# What limits the rate and the latency

## Problem

The targets were 60,000 contracts/s on 32 cores, a p99 of 65 ms at 30,000/s, and a fixed cost of 1.9 cores per group. **All three are missed.**
The [profile was flat](marginal-cost.md), so this looked for structural savings, and found no large one.

## Method

A temporary patch timed each stage and hop. It was applied before stages, archiving and shard moves were built, and is not in the repository. The machine had 32 AMD EPYC vCPUs.
Unless stated, a cell is **one trial of 5-6 s on two groups with 300,000-500,000 suspended contracts and no snapshot**, so it is not the standard profile.
Every trial passed the result check. The unchanged build had a p99 of 67-81 ms at 30,000/s in four trials with at most 4 s of steal time, so smaller differences mean nothing.

## The rate

| Groups, rate | State stage busy: leader, follower | p50, p99, ms | Nodes, µs per contract |
|---|---|---|---|
| 2, 2,000/s | 17%, 16% | 23, 33 | 3,833, or 3.8 cores per group |
| 2, 30,000/s | 62%, 61% | 43, 81 | 526 |
| 2, 40,000/s | 81%, 77% | 64, 114 | 460 |
| 2, 30,000/s, standard profile for 10 s, slower host | 73%, 71% | 55, 94 | 614 |
| 2, 42,000/s, the same, 7 s of steal time | 94%, 89% | 176, 752 | 476 |
| 3, 42,000/s, 8 threads, HTTP/2 feed | 64%, 59% | 44, 75 | 500 |
| 3, 50,000/s, the same with entries 4 ms apart | 70%, 63% | 69, 108 | 424 |
| 4, 50,000/s, 12 threads, HTTP/2, 4 ms, slower host | 90%, 80% | 337, 1,537 | 524 |

I expected the leader's extra work to be the limit. **The followers' state stages are about as busy**, and `Apply` is four fifths of an entry on both. Moving the rest
elsewhere would gain about a tenth, by estimate. Four groups exhaust the machine instead. In one pair of runs on a busy machine, `BenchmarkApply/groups=3` took 8% longer than in the third release.
Its prefetches alone had 18% of the samples.

Of all CPU in a profile at 35,000/s, on a machine with much steal time, followers had 42%, leaders 30%, workers and the feed 11% each, and the player 6%. `Apply` had 22%.
In two other profiles the kernel had 28%. A leader allocates 22 kB per contract and a follower 5 kB; no call site has more than 8% of the leader's.

## The latency

Means in ms, weighted by work. A contract across groups passes admission, the fetch, and three confirmed entries.

| Hop | 2,000/s | 30,000/s | 40,000/s |
|---|---|---|---|
| Admission, until its entry is applied | 3.1 | 8.3 | 14.5 |
| Attestation of the fetch | 0.5 | 2.5 | 4.2 |
| Fetch and verification | 5.8 | 6.9 | 7.8 |
| Age of an entry at its proposal | 1.6 | 2.0 | 2.7 |
| Proposal to commit | 1.2 | 2.2 | 2.8 |
| Proposal to the leader's result | 1.5 | 4.0 | 6.8 |
| Proposal to confirmed output | 3.2 | 6.5 | 10.1 |

## Each variant by itself

| Variant | 30,000/s: p50, p99 | Nodes + feed, µs | 42,000/s: p50, p99 |
|---|---|---|---|
| Unchanged | 41-46, 67-81 | 519-550 + 65 | 50-72, 89-150 |
| `--feed-http2` | 37, 56 | 454 + 29 | 49, 88 |
| Data in memory, as a bound on any change to the log's writes | 35, 55 | 497 + 62 | |
| `batch_interval` of 1 ms | 37, 67 | 585 + 65 | |
| The interval doubles only from four unapplied entries | 40, 71 | 532 + 65 | |
| Entries of 64 instead of 192 KiB | 41, 72 | 537 + 66 | |
| An entry waits up to one more interval for the previous one's hash | 47, 94 | 572 + 64 | |
| Each confirmation gets an entry at once | 46, 91 | 561 + 66 | |
| A follower defers early entries while it replays fetches | 44, 75 | 525 + 64 | |
| Every follower learns of a commit at once | 46, 107 | 553 + 64 | |
| Worker batches at 0.3 of their interval | 44, 72 | 543 + 66 | |
| Kernel time slices of 100 µs | 44, 75 | 529 + 65 | 72, 220 |
| `SCHED_BATCH` | 40, 65 | 518 + 64 | 70, 164 |
| 2 and 3 socket loops in node and feed, instead of 4 and 7 | 39, 62 | 534 + 53 | 71, 172 |
| 5 threads per node instead of 8 | 38, 66 | 468 + 59 | 70, 230 |
| 4 threads in every process | 56, 109 | 398 + 44 | |

On the slower host, with 18 s of steal time, HTTP/2 saved only the feed's CPU.

## Decision

The protocol and the pacing are unchanged, since no variant of them gained more than the spread. The standard profile keeps HTTP/1.1, so that its figures stay comparable.

A local cluster now gives a node up to eight threads if its group has that many CPUs. On 32 cores, three groups had five and four had four. With five, a leader at 21,000/s waited
11.5 ms for a fetch instead of 7-8 ms. More threads cost CPU in wake-ups, and the change was not timed by itself on three groups.
