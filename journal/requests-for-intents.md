# Requesting intents: reuse, floors and prediction

## The problem

[Intents](intents.md) save the prepare only if their answers arrive before the attestations do. The home's leader must also end each intent soon, because reads wait for it,
and must do so without a frame of its own, because a leader already spends most of its CPU time per packet. This entry is about that half, in `leader/intents`.

## What each part gains

`BenchmarkFreightLoad` has 48 groups, 30,000 contracts/s, round trips of 2 ms, fsyncs of 0.7 ms, a feed of 7 ms and machines that pause at random. It charges no CPU time.
Each row adds to the one above. All rows but the first also have the reads in one pass. Latencies are in ms, for the seeds 1 and 2.

| | Proof to outcome, p50 | p99 | Read of the top carrier, p50 | Frames/s of a leader to other groups | Contracts that wait while the top carrier's group is isolated |
|---|---|---|---|---|---|
| Format 6 | 49.0, 48.9 | 64.9, 62.8 | 43.5, 41.5 | 3,806, 3,818 | 23.2%, 23.9% |
| Intents | 40.0, 40.0 | 55.7, 55.3 | 21.6, 21.8 | 4,092, 4,090 | 22.8% |
| Reuse on hot counters: **built** | 40.1, 40.0 | 56.0, 55.4 | 21.5, 21.2 | 4,147, 4,143 | **4.1%** |
| Prediction: removed | 40.1, 40.1 | 55.7, 55.1 | 22.0, 21.7 | 4,097, 4,104 | 4.1% |

With fsyncs of 10 ms in the top carrier's group, the p50/p99 of all contracts was 50.8/97.3 in format 6, 40.9/86.6 with intents, 40.4/85.9 with reuse and 40.3/86.7 with prediction (seed 1).

- **Intents give the whole gain in latency.** A request leaves when the last step is queued, and its answer takes two round trips and an fsync, like the step's entry and its attestations.
- **Reuse gives availability, and nothing else at this load.** I expected it to save frames, but 625 contracts/s make only the first few accounts hot. It does not slow the reads of healthy groups either.
- **Prediction gives nothing,** because no wait is left for it to hide.

On real processes, `freight bench --groups 3 --rate 300 --round-trip 10ms --suspended 20000 --shippers 20000 --carriers 2000 --duration 10s --read-percent 5`
ran three times on 32 cores, alternately with format 6. The build was b0efc7c8, which still had the prediction.

| | Proof to commit, p50 | p99 | Read, p50 | Start, p50 |
|---|---|---|---|---|
| Format 6 | 115, 114, 114 | 174 | 67 | 26 |
| Intents | 82, 80, 79 | 143, 140, 139 | 40, 38, 37 | 26 |

## Prediction

Commit 449f3660 ran each transaction with a new fetch on that endpoint's previous reply, and requested the intents of the result. An earlier probe had gained 1 ms from that.
Commit 26983fb5 removed it. It costs the leader one execution for each fetch, and it shows a program the reply to another request, which guarantee 4 rules out.
A test had a correct program that loops only on such a reply. Its 640 transactions take about 6 s, and had not finished after two minutes with the prediction.

## When an intent ends

| Rule | Reason |
|---|---|
| The entry of a decision raises the floor as far as it can. | The floor then shares the chunk of the commit, so an ordinary intent ends without a frame. |
| A counter that nothing has needed for 50 ms is overdue. The needed intents below it are renewed, and the floor follows their answer. | A floor is one number, so one hot counter or slow replay would otherwise keep all later intents alive. |
| A hot counter that has been idle for 25 ms is renewed, and ends only after that answer. | The top carrier pauses for 50 ms in a given home every few seconds. A fixed timeout would lose its intent early in any outage. |
| Every ID is overdue after 100 to 200 ms. | See the second failure below. |
| A decision prepares after a refusal, or after a timeout of 0.4 to 2 s. | The wait then becomes replicated state, which the outbox limits bound. An expired request is not repeated for the decision, so a slow owner causes no livelock. |

## Failures

1. **The first build gained only half: 49 to 43 ms, and starts became 7 ms slower at round trips of 10 ms.** Followers apply an entry before its commit only if they know all its fields,
   and the new ones were not listed. Each such entry delayed the hashes by a round trip. The test of serial rounds missed it, because all its contracts paid one hot counter. It now pays one each.
2. **A large credit waited for 16 s on a hot counter.** Its owner suspends the renewals, but a counter in constant use was never renewed.
3. **A request that waited for its repetition took further addresses.** The answer to its first copy then granted them without a row. A review found this before any test did.
4. **A fixed timeout of 400 ms made slow owners slower.** With round trips of 250 ms a credit took 2.6 s instead of the 2.0 s of format 6, because it prepared after the timeout.
   The timeout is now twice the owner's last delay, and at least four times that of the home's own entries. The first request of a term to an owner with a slow disk can still prepare.

One difference is unexplained. When one arrival woke 288,000 contracts, 15 nodes reached 9.1 instead of 5.9 GiB, and finished in 12 instead of 28 s. That is one run of each build, without a heap profile.

## Not done: an early fetch, and an early replay

These figures are earlier probes on the same simulated load, as p50/p99 in ms.

| Variant | Serial round trips and fsyncs | Latency |
|---|---|---|
| Intents | 6, 3 | 39/56 |
| And a read-only request leaves when its step is queued | 4, 2 | 31/45 |
| And followers replay a record when its entry is appended, instead | 5, 3 | 35/52 |
| Both | 3, 2 | 27/41 |

**A fetch is not sent before its step has committed.** An isolated leader would keep sending requests until its lease ends, for proofs that never commit or that only it has computed.
A group without a majority would thus resume transactions, against guarantee 5.

**An uncommitted choice is not replayed.** A follower could replay a reply that the next leader replaces by a timeout, against guarantee 6. It would be safe only for an endpoint that declares
that it repeats its reply, so the guarantee would rest on another service.

## Frames

Two further changes were measured on top of reuse, with seed 1.

| Change | Frames/s to other groups | p50/p99 |
|---|---|---|
| None | 4,147 | 40.1/56.0 |
| Frames wait for the leader's next entry | 3,643 | 40.5/55.7 |
| A chunk with only commits waits 20 to 30 ms for another frame | 3,637 | 40.2/56.5 |

Frames within the group fell from 3,040 to 1,820 per second through the reads in one pass, so a leader sends 13% fewer frames in all than in format 6 without either change.
