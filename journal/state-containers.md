# Containers of the replicated state

## Problem

Three million suspended transactions per group must cost under 1,000 bytes each and nothing for the garbage collector,
be hashed incrementally, and be snapshotted while `Apply` continues. Earlier probes in the starting design gave 337 bytes
for records in pointer-free slabs, and a p99 of 20-29 ms for a Go map of structs.

## Options for the snapshot

These were compared on paper.

| Option | Pause | Extra memory while writing |
|---|---|---|
| Copy-on-write pages | none | every page that is touched; random writes touch nearly all |
| Copy the index, never overwrite records | a copy of 8 bytes per record | the records replaced meanwhile |
| **Copy the liveness bitmaps, never overwrite records** | a copy of 1 bit per record | the same |

## Decision

There are two containers. A `Table` maps bytes to immutable records in size-class slabs; a write allocates a new record and
retires the old one, and retired slots are not reused while a snapshot is open. A `Set` is a copy-on-write B-tree of
three integers, for queues and timers. Each keeps the sum of its records' hashes. All state is in twenty such containers and one small root,
so the snapshot format and the state hash are written once and cannot miss a field.

Immutable records have a second use: a decoded record may point into the table until the next entry, so decoding copies nothing.

Timers are a set with real deletion. A heap with lazy deletion would keep every two-hour deadline of a settled
contract: 216 million items at 30,000 contracts/s.

Transactions, holds, waiters and deadlines have since moved to other containers; see
[one-record-per-transaction.md](one-record-per-transaction.md).
