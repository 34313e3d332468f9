# One full disk blocked the election after a reboot

**Found by** an independent check of the storage fixes, by a model, on ext4 images.

**How it showed.** After a reboot of all five nodes, four healthy ones elected no leader until the fifth had free space.

**Cause.** The [copy of the log's tail](torn-page-during-open.md) needs space, so the log did not open. The node answered no probe, and the others need its answer to verify their disks.

**Fix.** On `ENOSPC` or `EDQUOT`, the log opens, and copies and rewrites its tail at the next append. The node starts that append at once, and retries it like any failed write.
Its votes, its acknowledgments and its marker wait for it, while it answers probes.

**Failed attempt.** `Open` first did this for every caller. `TestRandomFaultsAgainstModel` failed, because it relies on the durability of what `Open` recovers. A caller now asks for it, and the model runs both ways.

**Cost.** None with free space.

**Test.** `TestGroupResumesAfterRebootWithOneFullDisk`.
