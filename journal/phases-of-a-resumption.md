# Measuring the phases of a resumption

## The problem

Each breakdown in [where the time goes](time-at-full-size.md) needed a temporary patch, so no operator had one, and no later build had one either. An earlier probe on 48 groups found that an entry takes
3.5 ms at 30,000/s and 15 ms at 244,000/s, with an fsync of 1 ms and an idle core. The only metric of an entry was its whole time, so the cause stayed a guess.

## Options

| Option | Result |
|---|---|
| A histogram in each component | Each has another population: per entry, per fetch, per round. They overlap and do not add up, and none tells what made the slowest contracts slow. Not built. |
| Times in the replicated row or the record | It changes the format and the state hash for a measurement. Not built. |
| Sample by a hash of the ID, as the outcome's latency did | A stage has another outcome ID than its transaction, which is why stages went uncounted. A loop of stages would always or never be in the sample. Replaced. |
| Poll the state of each sample after each entry | It needs no list of commands, but a lock queue of 1,700 would cost 1,700 look-ups per entry. Not built. |
| **Draw each resumption anew, and follow it by its number** | Chosen. The state stage looks only at the samples that an entry names. The scheduling stage adds the times between entries. |

A sample has one cursor, and each event charges the time since the cursor to one phase. The phases therefore add up by construction, and a hook that is missing moves time to a neighbor instead of losing it.
The cost is that overlapping work is hidden: `prepare` is only what outlasts the decision's entry.

Consensus stamps each proposal on the log stage, and passes the times to `Apply` with the entry. The commit's time is taken when Raft reports it. Taken at the delivery, it would have charged a full state stage to the replication.

Quantiles of phases do not add up, and the p99 of a phase need not belong to a slow contract. So each histogram also sums its phase by the bucket of the resumption's total. That gives the mean in the slowest 1% without keeping samples.

## Measurements

Three shared cores of a busy host.

- `BenchmarkContract` has all hooks and commands of a contract at 30,000/s on one group: 1.2 µs per contract on the leader, against about 550 µs for all nodes in the earlier probe.
- `freight bench --groups 2 --rate 500 --round-trip 4ms --suspended 5000 --duration 6s` saturates those cores. The leaders measured a p50 of 202 ms and a p99 of 417 ms, and the player 217 and 424 ms.
  An entry took a mean of 25.0 ms: 1.0 batching, 0.9 append, 7.6 fsync, 9.3 replication, 4.1 in the queue before `Apply`, 0.4 in it, and 1.7 until the scheduling stage.
  In the slowest 1% of the entries, the queue before `Apply` had 38 of 81 ms.

## What it does not see

The time before the scheduling stage and after the confirmation: the client's batches, the server and the outcome stream. A follower's fsync is part of `replication`, and another group's entries are part of the phase that waits for them.
