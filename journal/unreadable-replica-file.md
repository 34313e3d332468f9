# An unreadable file kept a follower down

**Found by** a model's review of disk faults, in the simulator.

**How it showed.** A follower whose log, snapshot or history returned `EIO` restarted without end, although four peers had its data.
A halted node also raised `configuration_differs`, because it had applied no configuration.

**Cause.** Only a failed checksum led to a rebuild.

**Fix.** `EIO` from a read at the start halts the node like corruption, so it is rebuilt once three peers have a valid copy. The error may be transient and shared, so the node otherwise
reads its files again after 5 s. A halted node does not compare its configuration.

**Cost.** One transient `EIO` at the start can cause a rebuild.

**Tests.** `TestFollowerWithUnreadableFilesIsRebuilt` and `TestGroupOutlastsReadErrorsOfAllNodes`.
