# Executing ahead of answers and buffered messages

[tail-latency.md](tail-latency.md) has since added publications, and reservations in the home group.

## Problem

The p99 stayed 30-50 ms above the median at every load, also with idle processors. I had put that down to steal time and the collector. But 2% of the main job's proofs
precede their contract, and those contracts also wait for their start, their reservation and the step that selects the proof. They are the slowest 2%, so the p99 is
close to their median.

## Change

The leader already executed ahead of client messages and fetch replies. It now does so in two more cases, each of which could save a log round:

- A chunk from another group answers an operation. The step runs when the chunk is queued for the log.
- A step's only operation is a select, and a matching message is buffered. The next step runs when the first is queued.

`Apply` is unchanged, because it voids a step that ran on another record.

## Result

`freight bench --rate 3000 --duration 3s --suspended 0 --early-percent 90`, three alternating runs on an overloaded machine. I did not separate the two cases,
but only the second applies to one group.

| Groups | p50 before | p50 after |
|---|---|---|
| 1 | 41.8-43.6 ms | 38.6-39.1 ms |
| 3 | 56.9-59.6 ms | 47.3-47.5 ms |

I had expected 15-18 ms on three groups. The predicted step often misses the entry of its cause, which saves only half a round. A reservation in the home group is
not predicted, because a transaction has no number before its start is applied.
