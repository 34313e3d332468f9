# Self-clocked entries

[tail-latency.md](tail-latency.md) has since shortened the intervals, and added the prediction of arrivals.

## Problem

A proof waited for a timer of 6 ms before each of its three entries, and for one of 2 ms before each of its two steps. [batch-interval.md](batch-interval.md) had found that a short
interval is better at half load and a long one near the limit, so no constant suits both.

## Decision

The application of an entry starts the next one, but at least 3 ms after the previous proposal. An entry that would overlap an unapplied one costs two tokens of the same bucket.
A slow or distant group therefore falls back to the former 6 ms, with up to eight entries in flight. A full entry never waits. Tasks have one batch in flight, at least 1 ms apart.

Three alternating runs of 5 s on 32 otherwise idle cores, with 100,000 suspended. Both variants were one executable with the tracing described below.

| One group, 30,000/s | Timers of 6 and 2 ms | Self-clocked |
|---|---|---|
| p50 from proof to commit | 78.5, 63.9, 63.9 ms | 59.5, 59.7, 61.5 ms |
| p99 | 224, 140, 184 ms | 130, 127, 153 ms |
| CPU per contract | 339, 291, 286 µs | 293, 286, 288 µs |
| Steal time | 1.15, 0.09, 0.21 s | 0.07, 0.05, 0.06 s |

The gain is small there, because full entries leave early in both variants, which have about 250 entries per second. The slowest 3% of those proofs spent 47-72 ms in the fetch in five of the six runs, whose traces
cover the time in which the connections to the feed are opened. Three groups at 65,000/s saturated the machine in both variants, at 342, 366 and 768 µs against 344-352 µs.

With smaller entries the gain is larger, and costs CPU. One local run each at 15,000/s, on the old engine and a busy host:

| Least interval of entries and tasks | Mean wait for each entry | For each step | Entries/s | CPU per contract | Steal time |
|---|---|---|---|---|---|
| Timers of 6 and 2 ms | 3.2 ms | 2.2 ms | 168 | 462 µs | 10.6 s |
| 3 ms and none | 2.7 ms | 1.6 ms | 230 | 492 µs | 5.5 s |
| 3 ms and 0.7 ms | 2.4 ms | 1.4 ms | 247 | 488 µs | 1.2 s |

## Where a proof's time goes

Means in ms, from timestamps on the leader for one proof in 16. The client and the outcome stream add about 2-5 ms.

| Until | 2 groups, 12,000/s, local | 1 group, 30,000/s, 32 cores |
|---|---|---|
| The state stage has answered | 0.5 | 2.5 |
| The step has run | 1.0 | 3.1 |
| The first entry is proposed, and applied | 1.8 + 2.6 | 2.6 + 6.0 |
| A follower has attested the request, and it is sent | 1.3 | 6.3 |
| The reply of the 5 ms feed is verified | 6.2 | 9.5 |
| The last step has run | 1.0 | 2.8 |
| The second entry is proposed, and applied | 1.7 + 2.6 | 2.5 + 5.8 |
| All replicas have attested | 1.6 | 7.6 |
| The decision is proposed, applied and confirmed | 1.7 + 2.6 | 2.5 + 6.4 |
| Total | 24.6 | 57.6 |

At 30,000/s most of the time is the service of whole entries in series: `Apply` on the leader, `Apply` on a follower, and its worker. Pacing is 7.6 ms.

## Tried or considered, and not kept

| Idea | Result |
|---|---|
| 2 ms and 0.5 ms | 0.6 ms less before each entry, for 17 µs more at 18,000/s (one local run each). Many groups would pay that several times. `batch_interval` selects it. |
| Batches of 48 tasks on up to four workers | A step took 0.1-0.5 ms less, nothing else improved, and CPU rose from 335 to 376 µs (22,000/s, one local run). |
| Followers send each entry's replays without waiting for the previous batch | That wait is only 0.2 ms, and became 0.1 ms. |
| Replay results on the followers' scheduling stage | Not built: they wait 0.2-0.3 ms for `Apply`. |
| The prepare leaves when the second entry is proposed | Not built. On two groups, the client's median was 4.2 ms above the leader's mean until the decision, and on one group mostly 2-5 ms. By that rough estimate the prepare round ends about 2 ms after the decision, which does not pay for a protocol that cancels orphaned prepares. It was not measured on more groups. |
| Executing ahead of an arrival | Not built. An arrival takes 8-14 ms longer than a proof, one entry and one step, and arrivals are 5% of the contracts, so they set the p99. The choice contains the publication's sequence, which `Apply` assigns, so the record cannot be predicted. A sequence that the leader assigns would allow it, and is the largest remaining gain for the p99. |
