# What a restored cluster may do

## Problem

The source cluster ran on after the backup. It fetched quotes and committed transactions that the backup has as
open, and deadlines have passed since. The starting design says only: a new cluster ID, and resumptions paused.
These are decisions of semantics; no alternative was built or timed.

## The cluster ID

Idempotency keys derive from the cluster ID, so a new ID would give a restored contract a second quote.

| Option | Assessment |
|---|---|
| Any new ID, with the old one in the replicated state | Exported audit files would need both. Nothing stops an operator from restoring two groups from different backups. |
| `ORIGIN.restored-BACKUP`, with keys from `ORIGIN` | Chosen. |

The existing handshake then refuses the source cluster and any node from another backup, and `reprise verify` needs no
further input. The end-to-end test settles every contract in the source after the backup and again in the restored
cluster, and requires equal payouts. The costs: the operator cannot choose the name, a rehearsal shares the keys of
production, and a cluster whose ID has more than 102 bytes cannot be backed up.

## Deadlines

| Option | Assessment |
|---|---|
| Let them run | A contract that was settled in time would abort as soon as the nodes start. |
| Freeze the log time | `Now` would be wrong, and a timer set during the freeze would end early when the time jumps. |
| Shift every deadline by the outage | Changes terms that clients have set, and needs a scan. |
| Keep the log time, and compare timers with the backup's time | Chosen. A timer can only end late. |

A pause alone would only postpone the aborts. So there is a state in between, in which programs run and timers are
held: clients repeat their lost proofs, and overdue contracts commit.

## Timeouts

The first version counted only deadlines. A contract with `Select(proof, After(48h))` and a deadline of a week showed as not
overdue, `resume` asked for no decision, and the manual had clients repeat their writes afterwards. The timeout fired first, and
a contract that the source had paid expired with a payout of 0.

The status now counts every transaction with an overdue operation timer. Sleeps count too: a sleep in one branch is a timeout for
a receive in another, and the engine cannot tell. Overdue TTLs are counted but need no decision, because only a transaction that
runs while the timers are held can still want such a message, and it then gets it.

Under format version 2 an acknowledged message can still be on its way to the home group when the timers start. Waiting for empty
outboxes in the command would not cover wake-ups in progress, and `Apply` of version 2 is frozen. So a restore raises the version to 3,
and `resume` refuses a lower one; see [stream-cursors.md](stream-cursors.md).

## What the pause lets through

Chunks, verdicts and commits continue. Holding them was the first idea, but a read waits for the prepared transactions
on its keys, so the operator could not have read the balances. They have no effect outside the cluster.

## Requests that are not idempotent

A claim in the source's log after the cut is lost, so any restored transaction may have sent its next request.
Giving all of them an unknown outcome is safe, but fails every suspended contract that had not asked yet. Sending
may repeat a payment. Neither is right as a default, so the command demands the choice, and the API's zero value
is the safe one. `Apply` enforces it when it meets the claim, by the transaction's number, without a scan.

A restored parent that committed after the resumption started its child under a new number, so the child sent again.

| Option | Verdict |
|---|---|
| Every `tx.Start` counts as a repetition for a while | It also fails the children of new transactions. |
| Children inherit the parent's status forever | A program that starts its own successor could never send again. |
| **They inherit it for the backup's age at the resumption, at least an hour** | The source cannot have run for longer. |

## Message IDs while the timers are held

Holding the timers kept a message beyond its TTL, but its ID expired by the clock. A client that repeated its writes, as
the procedure asks, then created a second copy. The history now expires nothing after the backup's time until the timers run.
