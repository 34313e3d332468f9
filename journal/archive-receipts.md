# An archived object counts only once it has a receipt

## Problem

A restore found a missing segment by the gap before the next one. The last segments of a log have none, so their loss looked like an earlier disaster.
The restore counted as exact, although the source had sent the requests that they claimed. The same held for a group's or a timeline's whole directory, and for the mark of an abandoned archive.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Release a claim once the next segment exists | It survives the loss of one segment, but not of two. Each payment waits for another epoch. |
| Let other groups record the ends that they know | It fails with one group, and needs their next segments too. |
| Write a second copy concurrently | A disaster between the two writes looks like a loss, so ordinary restores would be lossy. |
| **Create a receipt in another directory tree after the segment, and rely on the segment only then** | Any loss of segments is named. It costs one more small request per segment, in sequence. |

A replica that reads a tail creates its receipt too, because its uploader may have died in between. The list of revocations uses the same rule.

## What is inherent

A store that loses the latest objects of all groups and their receipts has the content of an earlier moment. A disaster at that moment must give an exact restore, and the restore has
no other input than the store and the operator's stop time. A third copy only moves the limit. Without the tolerance of a minute for that time, no restore would be exact.

[A later entry](limits-of-a-restore.md) moves the receipts to a second store, which removes this limit for one store's rollback.

## Checks

`TestLostEndOfTheArchivedLogIsNamed` deletes 2, 5 and all segments at the moment of a payment, and fails without either the writer's or the reader's half of the rule.
`TestRestoresFromTheArchivePayEachJobOnce` has the model's seven disasters and this one; 150 schedules of each paid every job once.
