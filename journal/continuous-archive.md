# A request with effects waits for the archive's cut

## Problem

A backup is identical whether or not its source paid afterwards, so every restore needed the service's list, and lost all writes since the backup.

## Decision

Each group uploads its log. A request with effects leaves once its claim is in the latest consistent cut, and a restore seals the logs first.
The package comment of `internal/replica/archive` has the rules.

Earlier probes with a model, not measurements of this code: waiting for the cut alone blocked payments in 961 of 1,000 losses of a group, and releasing by a group's
own log left orphans in 332 of 1,000 sudden disasters. So a group bypasses the cut only after 5 s.

## Departures from the initial design

These were chosen by reasoning. The alternatives were not built.

| Initial design | Built | Why |
|---|---|---|
| Frames and entries carry the sender's log index | A point has the chunk counters of each stream | The state has them already, and backups check the same condition. |
| One segment per epoch | A header lists the ends of several epochs | A slow store gets fewer, larger objects, and the cut still advances. |
| A new timeline after the log overflows | A segment may follow a snapshot | One rule covers the first upload, an overflow and a new format version. |
| Files named by SHA-256 | A snapshot reuses only its predecessor's files | Unchanged files are not read again, and retention cannot race with an upload. |
| Epochs of 100 ms and 1 s | 25 ms if a claim waits, 200 ms under load | They bound the added latency and the lost writes. |
| `plan` seals and always waits | `seal` waits only if the restore is lossy or an endpoint is not idempotent | A late attempt under a restored key is harmless. |
| A seal names one successor | A restore seals every other timeline | A failed restore can be planned again, and stays exact. |

## What failed

The first version's first upload came after 2.4 s in a test on real processes, and a follower competed for it. A term's first epoch
lasted a second, and so did the delay after a requested snapshot. Both are now short.

## What it does not fix

The archive cannot see a dependency through a client, such as a replacement for an aborted payment. Making each payment wait for all groups would
cover that, but every group without a leader would then make restores lossy. Clients call `WaitForArchive` instead.

A restore imports the whole history, and the new timeline uploads it again before its first payment. Both grow with the history.
