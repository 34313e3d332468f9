# Stream cursors

**Problem.** A cursor was a block's sequence, and any number was accepted. A consumer that was ahead of a restored
cluster silently missed every outcome until the history reached its cursor.

| Option | Verdict |
|---|---|
| Refuse a cursor beyond the end | Not enough: a consumer that returns late finds the history long enough again. |
| A text cursor, or a second field with the cluster ID | Existing consumers store one number, and would stay unprotected. |
| A restore counter in the number | Two restores of one backup have the same count, and groups are not distinguished. |
| **Bits of the block's chain hash in the number** | Valid exactly where two histories are equal, which includes the part in the backup. |

The hash takes the low bits, so that cursors still ascend. Each bit halves the chance of accepting a foreign cursor,
and also the number of blocks until a cursor exceeds 2^53, which `JSON.parse` rounds. With 20 bits that is one in a
million, and 8.6 billion blocks. A rounded cursor fails the comparison.

## Cursors without a checksum

Stored ones must keep working, and an earlier release takes a checked cursor for a position far beyond the end. A group
therefore issues checked cursors from format version 3, and records the sequence at which it reached that version. It
accepts a plain cursor up to there, or one that equals the end of the backup it was restored from, which the manifest
names. Accepting every plain cursor up to the backup's end would be wrong after a second restore.

## Backups of format version 2

A restored cluster that issued plain cursors could not distinguish them from its source's.

| Option | Verdict |
|---|---|
| `restore resume` requires or performs the raise | A raise needs all five nodes, so one missing machine would block a recovery. Messages that arrive during the pause already add blocks. |
| **The restore writes its first snapshot in version 3** | No block after the backup has a plain cursor. To return to the earlier release, restore with that release. |

`resume` requires the raise only for data directories that the earlier release has restored.
