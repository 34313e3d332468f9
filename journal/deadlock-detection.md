# Deadlocks

## Problem

Lock timeouts were the only end of a deadlock. Two transactions that lock x,y and y,x at the same time also time out at the
same time, so both aborted, after blocking both keys for a minute.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Jitter, or a grace period by priority | Delays ordinary timeouts, and fails whenever an abort takes longer than the difference. |
| Wound-wait or wait-die | Aborts transactions that are in no deadlock. Here they may hold a lock for hours. |
| Search for a cycle when the timeout fires | Needs negative answers, so an unreachable holder would delay the timeout. |
| Probes along every edge | N readers that all upgrade form a complete graph: N³ messages. |
| Probes as random walks, repeated | Chosen. A probe has at most 128 moves and needs no state in the groups that it passes. |

Only a transaction that holds a lock and waits for another starts probes, the first after 100 ms. The victim is the wait with
the earliest timeout in the cycle. A program that uses a short timeout to yield thus still yields, and the latest wait of any
deadlock survives. In the test with 100 simultaneous upgrades, one commits and 99 get `ErrLockTimeout`.

## Limits

- A probe sees edges at different times, so a cycle that a cancellation has just broken can still get a victim.
- A lock wait in any branch counts, although another branch might have ended the transaction.
- A cycle of more than 128 transactions, or one through a lock granted under format version 2, ends by its timeouts.
