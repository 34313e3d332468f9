# A power loss while the log opened destroyed its last append

**Found by** a model's review of the fix for [torn sectors](torn-physical-sector.md). It was reproduced in a unit test, not on a device.

**How it showed.** With a write that zeroes its page and fails, 2 of 3 synced entries remained, and the next `Open` returned no error.

**Cause.** `Open` writes the last records again, because a failed sync may have left them in the page cache only. It cannot tell them from acknowledged ones.

**Fix.** `Open` first stores the affected pages in the file `tail_copy`, and deletes it after the sync. If it finds that file, it restores the pages before it reads the segment.
It ignores a copy that contradicts a valid sector, which means that the previous release has continued the log. `Close` could also append within a synced page, and no longer does.

**Rejected without a trial.** Replacing the whole segment needs up to 64 MiB at each start. Moving the records to a new segment adds a file per restart, also in a restart loop.

**Cost.** Three more syncs per start, and [free space](full-disk-blocked-election-after-reboot.md) for one append. Not measured.

**Tests.** `TestPowerLossDuringOpenKeepsTheLastAppend` and `TestObsoleteTailCopyReplacesNoRecord`. `TestRandomFaultsAgainstModel` caught a first form of the change to `Close`,
which omitted a sync. It passes 1,500 seeds.
