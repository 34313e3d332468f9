# Telling a torn log tail from corruption

## Problem

After a power loss, any sector of an unsynced write may be missing, so an invalid record can be
followed by valid ones. A damaged sector in synced data looks the same, but dropping the log from there
would forget acknowledged entries. Recycled files and user-supplied entry data add bytes that resemble
records.

## Options

These were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Stop at the first invalid record | Silently drops synced entries. |
| Report corruption if any valid record follows | An ordinary power loss would cause a rebuild, perhaps on all five nodes at once. |
| Records state the synced length, and recovery searches for record headers | Entry data can imitate a header, unless headers have a secret salt. A secret needs a random source, and the log must be deterministic in simulation. |
| **Every sector has a header with a checksum, the segment's sequence and the synced length** | Costs 3.1% of the space, and up to 495 bytes of padding per append. |

With sector headers, entry data is never at a position where a header is read, and an old entry is
verified by reading only its own sectors. An invalid sector is corruption exactly if a valid sector
says that it had been synced.

Damage to the last write before a crash cannot be told from a torn write by the log alone; the node's
marker covers that case. `Close` adds an empty record, which covers a clean shutdown.

## The manifest

File names alone cannot show that the first or last segment is missing. A manifest lists the segments,
and replacing it is the single atomic step of rotation, compaction and reset. It also makes recycling
free of renames. A rotation costs two syncs, or three with a new file.

## One repair for recovery and for failed writes

After a failed `fsync`, Linux may keep the data readable but never write it. Both `Open` and the append
after a failure therefore truncate the file at the last good record, write the unsynced records again,
and sync. Only then is a new record written, so remains of a torn one cannot follow it. The price is that
`Open` needs a writable disk, and that the current segment loses its pre-written part.

## What the tests found

The model test applies 200 random operations per seed, with crashes, power losses inside operations,
full disks and failed syncs.

- Seed 17,104 found a bug. An append that replaced entries failed, compaction deleted the segment that
  held them, and a power loss brought the failed record back, which then started before the log.
  Compaction now accounts for a record from before it is written. 100,000 seeds pass.
- Of ten planted bugs, the first 150 seeds missed two. One was a missing repair after a failed manifest
  write: the simulated disk could fail only the next syncs, so an operation never got as far as its
  second sync. `FailSyncsAfter` closed that gap. The other, a missing directory sync for a new file,
  needs a power loss at one step of a rotation and got its own test. The tests now catch all ten.
