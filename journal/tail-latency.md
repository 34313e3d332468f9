# The slowest percent, and the waits between the stages

## Problem

One group at 30,000/s had a p50 of 60 ms and a p99 of 130 ms ([self-clocked-entries.md](self-clocked-entries.md)). I joined a trace with its `outcomes.jsonl` to
classify each commit. Arrivals and early proofs were 10 ms slower than proofs, as expected. Unexpected was a third class: the largest carriers' voyages have more
than the 32 waiters of a wake-up's first turn, so they were paced like a mass wake-up. They are 2.1% of the contracts, and were 13-47% of the slowest percent.

## Decisions

| Change | Reason | Rejected |
|---|---|---|
| The leader proposes a publication's sequence, which is the time in µs. `Apply` raises it if an earlier one is higher. | The choice becomes predictable, also from another group's chunk. | A counter per key restarts when its publications have expired, and a waiter would miss the next. |
| Wake-ups precede the steps of an entry, and up to 512 predicted steps bring their own wake budget. | A voyage resumes in one entry. | A budget of 512 while no wake-up is known: every entry in flight got it, and `TestLeaderDiesDuringMassWakeUp` failed. |
| A start waits for up to four further steps, which name it by its position in the entry. A reservation in the home group is assumed to succeed. | A new record is suspended after one entry, and an early proof leads straight to its fetch. | Naming it by ID would not delay the acknowledgment, but the steps would often miss the entry. |
| A message is validated in the batch of its predicted step. | They share an entry. | |
| Two entries may be unapplied at the full rate, and `batch_interval` is 2 ms. | One is replicated while the other is applied. Twelve entries in flight keep the former 48 ms for distant groups. | |
| A client's batch waits at most 2 ms, with 20 in flight. | Under load the former 5 ms were always reached. | |
| The state stage handles its other events after each 32 KiB of entries. | Look-ups and results of replays waited for up to 512 KiB. | |
| Near followers attest fetches in turns, and queue replays behind a running batch. | One follower had twice the replays, and every decision waited for it. | |
| A late fetch asks one further follower. Only a mismatch or a second timeout asks all replicas. | A stall of 50 ms caused five replays per fetch, one of them on the leader's state stage. Two matches are still required. | |

## Results

One group at 30,000/s with 100,000 suspended, three alternating runs of 10 s on 32 otherwise idle cores. Both variants were one executable with tracing and switches.
"After" has the predictions, the two intervals and the 32 KiB. Neither has the rotation or the queued replays. Both have the changes to validation and to late fetches.

| | Before | After |
|---|---|---|
| p50, ms | 57.2, 45.4, 51.5 | 36.0, 45.2, 39.2 |
| p99, ms | 105.9, 67.7, 90.5 | 51.5, 69.5, 66.3 |
| p50 of early proofs above that of proofs | 13.1, 10.0, 11.2 | 2.3, 3.5, 2.5 |
| Of arrivals for up to 32 contracts | 10.3, 8.4, 9.5 | 0.7, 1.1, 0.8 |
| Of larger arrivals | 19.7, 12.3, 15.3 | 5.3, 7.1, 7.6 |
| CPU per contract, µs | 280, 244, 259 | 280, 302, 289 |
| Steal time, s | 0.4, 0.1, 0.1 | 0.1, 1.0, 0.1 |

The three middle rows isolate the predictions. Ordinary proofs are now 65-84% of the slowest percent, in bursts of 100-200 ms. In a local trace, some of those coincided
with the leader's garbage collections, one per second: it allocates 15 kB per contract, and a follower 2.7 kB.

The intervals alone, in one local run each at 22,000/s on 16 cores, with 0.2-0.5 s of steal time:

| Entries; client's batches | Entries/s | p50 | p99 | CPU, µs |
|---|---|---|---|---|
| 3 ms, one unapplied; 5 ms | 314 | 33.2 | 51.3 | 314 |
| 3 ms, one unapplied; 2 ms | 304 | 32.8 | 46.9 | 327 |
| 1.5 ms, one unapplied; 2 ms | 436 | 27.8 | 41.8 | 342 |
| **2 ms, two unapplied; 2 ms** | 501 | 26.1 | 40.6 | 337 |

In the first two rows, the client's median exceeded the leader's mean by 4.3 and 3.1 ms. A larger `batch_interval` buys the CPU back.

At 45,000/s on one group and 32 idle cores, the leader's state stage is about 90% busy. One run each had a p99 of 82 ms with 32 KiB, and 196 ms with 512 KiB, at 0.1 and
0.7 s of steal time. Runs at that rate vary almost as much, as three alternating runs of 8 s with 20,000 suspended show:

| Followers | Mean wait for a fetch's attestation, ms | p99, ms | Steal time, s |
|---|---|---|---|
| One attester, one batch | 47.6, 10.0, 11.4 | 3,086, 147, 179 | 1.6, 0.6, 0.1 |
| Queued batches | 8.8, 7.9, 10.3 | 142, 126, 163 | 0.7, 0.8, 0.2 |
| **And rotation** | 5.3, 4.7, 6.3 | 111, 111, 160 | 0.2, 0.2, 0.2 |
| And a separate batch for fetches, and proposals first in the scheduler's flush (not kept) | 4.7, 5.6, 6.4 | 104, 120, 138 | 0.2, 0.2, 0.2 |

Two groups at 60,000/s had a p50 of 75 ms and a p99 of 123 ms before the rotation, in one run with 2.4 s of steal time and 24 busy cores. The only run on three groups lost 32 s
to the host, and had a p99 of 397 ms. The effect of fewer repeated replays was not measured.

On two groups at 15,000/s, one local run each with 8 and 4 s of steal time showed no net gain: the p99 went from 60 to 64 ms, and the CPU from 542 to 611 µs. The shorter intervals
thus cost about half a core per group. Arrivals were 3 ms slower than proofs instead of 9 ms, and early proofs 6.5 ms instead of 9.5 ms.

On an idle group, a start took 3.5 and 3.5 ms without its predicted steps, and 3.9 and 3.2 ms with them (`-bench Idle`, local).

## What remains

- Besides `Apply`, the leader's state stage took 5.4 µs per contract in a local profile at 22,000/s, against 7.4 µs in [scheduling-stage.md](scheduling-stage.md). A later profile
  with much steal time had 6.3-6.7 µs. The scheduling stage and the followers did not get cheaper. Prefetching the queries' messages and steps gained at most 0.1 µs, and was not kept.
- A reply usually precedes its step by one entry. Holding it back would save a copy, but a slow step could then turn a received reply into a timeout.
- An early proof still waits for a reservation in another group.
