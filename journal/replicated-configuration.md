# Replicated configuration

## The problem

The leader's topology file decided outcomes. In earlier probes a mistyped URL on that node alone aborted 107 of 107 transactions,
`idempotent = true` sent 12 requests twice, and `retention = "3s"` hid 300 results whenever it led.

## Who decides

| Option | Assessment |
|---|---|
| The leader logs its own file | One node still decides, and now for all replicas. |
| A command uploads a configuration | It is explicit, but secrets still come from files, so a change has two steps and two sources that can disagree. |
| All five files agree | No change is possible while a machine is down, including the correction that an outage needs. |
| **A majority of files agrees** | Edit and SIGHUP stay. Two majorities intersect, so there is at most one candidate. |

Each status carries the digest of the sender's file, and the content while that differs from the replicated one. A leader whose own
file is outdated thus logs the majority's. Without a majority the last configuration stays. A group that has none yet, also after a
restore, fetches nothing and expires nothing. Groups decide separately, and the status compares them.

## What is replicated

| Setting | Replicated | Reason |
|---|---|---|
| Endpoints, with the names of their headers | yes | |
| `retention` | yes | |
| `attestation_wait` | yes | A short one skips a replica whose dissent would have refused a commit. |
| `max_open_transactions`, `max_backlog`, `max_outbox_bytes` | no | They protect one machine, and only refuse writes that may be repeated. |
| `batch_interval`, `snapshot_log_bytes` | no | They change timing only. |
| Header values and the query of a URL | no | They may be credentials, and the log ends up in backups. |

A mistyped query can cause a final 4xx status as a mistyped path does. Nodes therefore compare a 32-bit hash of the secrets that the
file itself contains, and one that differs from a majority avoids leadership. So does one that lacks a declared secret. Header files and
variables are not compared, because they may differ by node.

The first version handed over at once. A correct change under load then failed in 3 of 3 runs: the leader was reloaded first, and its
claimed requests became unknown outcomes. It now waits 200 ms for its peers' reloads, then stops claiming and logs the replies first.
A leader that alone is reloaded with a wrong value still sends it until then.

## Retention during replay

The history is ahead of the state after a restart. Applying a replayed retention of one hour to the latest block would delete results
that a later entry has extended to a month. The store therefore deletes only what had expired at the replayed log time.

## Format version 2

Nothing can be logged, so each upgraded node follows the majority of files directly: it takes the retention from it, keeps everything
while there is none, and avoids leadership if its file differs. A node of the earlier release does not vote.
