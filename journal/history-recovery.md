# Recovery of the history

## Problem

A transaction ID must never execute twice, so a store that claims a block must find every ID in it, after any
crash. The history also grows without limit, while restart and catch-up must take seconds.

## Decisions

These were made by reasoning and checked with the simulated disk; no alternative was measured.

**One commit point.** The history has three databases and an index, none with a write-ahead log, and each flushes
at its own pace. Only a manifest file says which blocks exist. It is written after all four are durable; blocks
beyond it are ignored and written again from the Raft log. A progress key in each database would lose less in a
crash, but needs a recovery procedure that reconciles them, and makes flushed tables overlap
(history-layout.md).

**Look-ups index unwritten blocks themselves.** Sharing the writer's index would make a look-up wait for a write
that is stuck behind a flush, and indexing in `Append` would decode blocks on the loop. The look-up queue keeps
its own small table instead, so the leader parses a block twice (0.26 µs per contract in a profile).

**Gaps are filled backwards.** The snapshot gives the hash of the last block, and each block the hash of its
predecessor, so every block is verified before it is stored. Filling forwards could verify nothing until the gap
closed. The hash omits results, audits and receipts so that it survives retention; those are protected by the
peer's checksums and a checksum over the transfer. A block can exceed the largest message, for example when many
transactions with large records abort in one entry, so transfers have fragments.

**Pebble's fatal errors become errors.** Pebble exits the process when it meets corruption or cannot write its
manifest, and panics when it cannot sync its directory. A file system wrapper lets manifest writes wait for space.
After any other fatal error it refuses all changes, so that the files stay as a crash would have left them, and the
replica restarts.

## What the tests showed

- Pebble treats a damaged last record of its manifest as a torn write and opens the previous state without an
  error. The history therefore verifies the last block of each range on opening, and the caller of
  `datastore.Load` must compare hashes. The first version could not tell lost audits from expired ones; every
  block now has an audit record.
- The first version let a look-up see blocks that were appended after the call, if the writer was faster. The
  benchmark's check exposed it. It was not wrong, but made results depend on timing.
- Twelve bugs were planted in the two stores, such as a missing flush of each database, deleting merged runs
  before the manifest, and a `Sync` that returns early. The tests caught ten. Of the other two, one removed a
  check that proved unnecessary, and one a directory sync that opening the databases repeats.

## Limit

A replica with a gap cannot answer look-ups, so it cannot lead. The backfill is limited to 64 MiB/s, which makes
50 million outcomes take at least seven minutes by calculation. Its rate on a real network was not measured.
