# What the storage code assumes about raft, Pebble and the file system

## Problem

The simulator replaces Pebble and the file system by models, so it cannot show that the originals behave like them. The code
was therefore read against the source of raft v3.7.0 and Pebble v2.1.7 and against fsync(2). Its decoders were fuzzed behind
their checksums. Each row marked **no** is fixed, and the named test fails without the fix.

## raft

| Assumption | Holds |
|---|---|
| Append and vote responses follow the sync, in order, also when writes are merged. `MsgVote` waits for its term. | yes |
| The stored commit index never exceeds the log, and `Applied` never exceeds the commit index that raft starts with | yes, but see the last section |
| A snapshot is durable before the log is reset, and each offer ends in `ReportSnapshot` | yes |
| `Storage.Entries` may return fewer entries than fit, and compaction may run concurrently | yes |
| Slices that the outbox extends have no shared capacity, and `Propose` copies its data | yes |
| Read contexts are unique, and no read joins a request in flight | yes |
| Pre-vote, the quorum check, the three size limits, no forwarding, stepping down on removal | set |
| If `ProposeConfChange` returns nil and no change is pending, the change is in the log | **no**. Raft counts a change that it refused for `MaxUncommittedEntriesSize` as pending, and replaces the next by an empty entry. The leader then admitted no node for the rest of its term. `TestMembershipChangeIsRepeatedAfterRefusal` |

## Pebble

| Assumption | Holds |
|---|---|
| Without a WAL, `Flush` makes earlier writes durable, and a checkpoint after it is complete and durable | yes, if the parent directory is durable. Every caller ensures that. |
| Values are copied before their closer or iterator ends. `Iterator.Close` returns read errors. | yes |
| Nothing is called after `Close`, which would panic | yes |
| A damaged manifest may open in an earlier state | handled by the state hash and the history's own manifest |
| `Excise` reports a failed read | **no**. It took the failure for the end of the table, dropped the keys *outside* the range too, and returned nil. A failed read during it is now fatal, before the manifest is written. `TestDropRangeKeepsOtherKeysAfterFailedRead` |
| `Open` returns on a full disk | **no**. It flushes, and repeated the failed flush forever, even once there was space. Failed writes during `Open` are now discarded and reported afterwards. `TestOpenOnFullDiskGivesError` |
| A failed `Open` leaves nothing running | **no**. A compaction continued on closed caches and panicked. None starts before `Open` returns. `TestFailedOpenLeavesNoCompaction` |
| A write returns when flushes fail | **no**, if it was already stalled on full memtables. The stall now happens before Pebble. `TestStalledWriteReturnsErrorOfFlush` |
| `Checkpoint` returns a failed directory sync | **no**, it panicked. `TestFailedSyncOfCheckpointDirectoryGivesError` |

Reading found the last two. The other three came from `TestErrorAtEachFileOperation`, which injects an error at each file
operation in turn and then loses power. It hit the `Excise` case only in some runs, because statistics read the table concurrently.

Two attempts were dropped. Deleting the empty WAL files would avoid the flush in `Open`, but that flush also writes the new
manifest that recovery from a failed sync needs. Counting written bytes from `FlushBegin` let 40 MB through instead of 32 MiB,
because the flush's goroutine can start late; they are now counted from the end of the last flush.

## File system

| Assumption | Holds |
|---|---|
| A file is synced before its rename, and its directory after it: log manifest, identity, snapshots, history, executables, registry, credentials, backup, restore, topology | yes. `cluster init` synced neither a copied topology nor its instructions, and now does. That has no test. |
| A process that finds a rename of its predecessor syncs the directory before relying on it | yes |
| Data is written again after a failed sync, never only synced again | yes |
| `fdatasync` covers growth and truncation. An executable's mode is not synced, and is set again on each start. | yes |
| Hard-linked tables were synced by their writer, and are never shortened while another link or descriptor exists | yes |

## Decoders

Fourteen fuzz targets ran for 100 s each on one core, and six of them for another 180 s. Their seed inputs, written from
reading the decoders, found everything below, and mutation found nothing more. All of it needs a valid checksum.

| Decoder | Finding |
|---|---|
| Log, history blocks, checksummed files, registry, backup manifest | none |
| Memory dump | A damaged count allocated 192 MiB. An overflowing varint was not classified as corruption. A repeated set item was hashed twice. |
| Index runs | Inconsistent offsets panicked. Counts were not compared with the files. |
| Identity, marker, membership | An ID of another slot and an unknown marker kind were accepted. An ID with two roles made raft panic. |
| Snapshot manifest | A file in place of a directory was not classified as corruption. |
| Backup files | A 5-byte length allocated 1 GiB and a 14-byte frame 512 MiB. The content's size was not checked. |

Loading 3 million records took 0.57-0.77 s before the change to the dump's decoder and 0.58-0.65 s after it, in four
alternating runs on a shared machine. A first version with `bufio.Reader.Peek` was 7-18% slower than the original.

## Not fixed

- Log records are aligned to 512 bytes. A device that tears a larger physical sector can damage synced records in it. That is
  handled like any other damage: a rebuild, or a rejoin after the reboot.
- `EIO` on a read is not classified as corruption, so a bad sector causes restarts until an operator empties the directory.
- If the marker cannot be written after a snapshot was installed, the retry resets the log again. A crash at that moment leaves a
  commit index beyond the log, and the replica is rebuilt. Nothing was acknowledged.
- Pebble removes its old manifest marker before it syncs the new one, which relies on the order of operations in a directory.
