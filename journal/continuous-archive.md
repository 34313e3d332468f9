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

The retention had never deleted anything in a test. It had priority over snapshot uploads, so a short one ran at every tick and starved the upload that it needed.
A long one would have delayed uploads by hours of deletions. The two now alternate, and a run deletes at most 1,000 objects of a kind.

SeaweedFS 4.18 passes the stores' test and three disasters of the drill. A new server stalls concurrent uploads for about 15 s, and it creates a missing bucket for an administrator.

The first version's first upload came after 2.4 s in a test on real processes, and a follower competed for it. A term's first epoch
lasted a second, and so did the delay after a requested snapshot. Both are now short.

## Resizes

All points of a cut have one shard map. With unequal maps, a target could import transactions after its restore had held the requests of its own.
A removed group needs no point, so a retired one delays nothing. The drill with `-resize` found that `node init` refused a group that was added to a restored cluster.

## Cost

At 30,000 contracts/s with 100 payments/s, and the store on the disk of all ten nodes, three runs each:

| | Without an archive | With one |
|---|---|---|
| From a payment's start to its request, p50 | 57, 63, 347 ms | 136, 142, 217 ms |
| The same, p99 of about 650 | 352, 360, 1,719 ms | 909, 856, 1,397 ms |
| The contracts' p99 in the last 5 s | 96, 105, 1,452 ms | 234, 207, 261 ms |
| Time that the vCPUs waited for the host | 15, 52, 209 s | 162, 6, 60 s |

The cause of the tails was not isolated. Waiting payments make each group end 40 epochs per second, and each costs an entry and four fsyncs on the logs' disk.

## An independent drill

A model that had written none of the archive ran it, on an overloaded machine with 100 payments/s and no freight load.

The drill's bank deduplicated by key alone, and repeated starts derive the same keys. With the wait for the archive removed, it still passed three of three disasters.
Each body now has its issue time, and that build fails at the second disaster.

| Check | Result |
|---|---|
| 20 disasters each with the default `state_cache_bytes`, 1 and 4,096 | Bank and ledger were equal after all 60. At most the last 259 ms were lost, and commits began 12-16 s after the plan. |
| 4 disasters with `-resize` | Equal. The run's timeout ended a fifth. |
| By the manual: an outage, a sealed running source, archives and a backup in the middle of a resize, deleted old segments | Equal after all 6 restores. A rehearsal left the source healthy and unsealed. |
| About 45 deletions, truncations and flipped bytes | Each object that the restore needed was named, except as below. |
| Revocations | Acknowledged ones survived two restores. One that failed during an outage was lost if the disaster came before the archive returned. |

**A restore was falsely exact** if one group had lost segments together with their receipts. Without an added group's directories, it selected the cut before the resize.
Each segment now has `cut_index`, an entry that its uploader has seen in the cut, and a latest cut below that is damage. A cut that no other group has recorded yet can still be lost unnoticed.

A revocation during an outage ended after 30 s with the error of an unrelated attempt. It now fails after 5 s, and says that a restore could lack it.

The latency's cause remains unknown. Logs and snapshots upload on separate queues, and snapshot files are synced every MiB. In two runs each, the p50 to a request was
180-182 ms without an archive, 135-198 ms with one on tmpfs and 221-247 ms with one on the nodes' disk. That suggests the fsyncs; every p99 was 0.9-1.3 s.

## What it does not fix

The archive cannot see a dependency through a client, such as a replacement for an aborted payment. Making each payment wait for all groups would
cover that, but every group without a leader would then make restores lossy. Clients call `WaitForArchive` instead.

A restore imports the whole history, and the new timeline uploads it again before its first payment. Both grow with the history: with 3 million finished deposits,
a node took 3 s and 9 s of CPU time on a loaded machine. Archiving the history's own files would save the import, but not the download, because a leader needs every ID.

## Where the latency comes from

Temporary timestamps in the archiver, at 30,000 contracts/s with 3 million suspended, and the store on the logs' disk. One run of 20 s had 1,889 entries with claims and 71 s of steal time:

| From the commit of a claim | p50 | p99 |
|---|---|---|
| To the end of its epoch | 16 ms | 42 ms |
| Then to its segment's receipt | 13 ms | 32 ms |
| Then to the other group's point | 0 ms | 18 ms |
| **In all** | **30 ms** | **64 ms** |

A segment took 4.7 ms and its receipt 4.2 ms. On an overloaded machine, where contracts took seconds, the whole wait was still 71 ms and 178 ms. Snapshot uploads did not show in it.
So the four fsyncs, the suspect above, do not explain a second, and neither pipelined uploads nor cheaper receipts were built: each could save about 5 ms.

The same run reported 1,249 ms from a start to its request, against 528 ms without an archive. **The drill's samples were wrong**, also in the section on the cost: it meant to omit payments with a lock, but
all had one of 200, so a sample included the three requests of each earlier holder. It now adds payments without a lock, and samples only those.
With them, one run each had a p99 of 740 ms without an archive and 926 ms with one (p50 323 and 464 ms). Both had 500,000 suspended and were overloaded by 370-600 s of steal time; a quiet run is missing.

The contracts' p99 was 250-330 ms against 143-182 ms (62 s of steal time). That cause is not isolated; the archive's 300 fsyncs per second on the logs' disk remain the suspect.

The capacity with an archive was 45,741/s at 473 µs per contract. The run without one lost 117 s to steal time and reached 38,523/s, so it is no baseline. Against the earlier 48,300/s, of another build, the cost is 5%.

## Alternating runs on a quiet machine

At `1be626b1`, with the corrected drill. Each cell has the run without an archive, and then the one with it. Steal time was at most 2 s in a capacity trial, and 10 s in a whole drill.

| Capacity, contracts/s | From a start to its request, p50 | p99 |
|---|---|---|
| 41,755; 45,393 | 42; 75 ms | 122; 381 ms |
| 50,723; 46,479 | 35; 84 ms | 97; 278 ms |
| 48,281; 47,658 | 53; 62 ms | 192; 158 ms |

The median capacity falls by 4%, which is inside the spread. The added p99 is 259, 180 and -34 ms. In the first two runs, the contracts were also slow in the first 10 s with an archive, at 191-379 ms, and no slower than
without one afterwards. The archive may still have been catching up with the load; that was not tested.
