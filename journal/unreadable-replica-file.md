# An unreadable file kept a follower down

**Found by** a model's review of disk faults, in the simulator.

**How it showed.** A follower whose log, snapshot or history returned `EIO` restarted without end, although four peers had its data.
A halted node also raised `configuration_differs`, because it had applied no configuration.

**Cause.** Only a failed checksum led to a rebuild.

**Fix.** `EIO` from a read at the start halts the node like corruption, so it is rebuilt once three peers have a valid copy. The error may be transient and shared, so the node otherwise
reads its files again after 5 s. A halted node does not compare its configuration.

**Cost.** One transient `EIO` at the start can cause a rebuild.

**Tests.** `TestFollowerWithUnreadableFilesIsRebuilt` and `TestGroupOutlastsReadErrorsOfAllNodes`.

**Later.** An independent check, by a model, found that `EIO` from `confirmed_state` or `shard-map` still kept a node down. Both now count as damaged, so the node ignores and rewrites them.
The first test covers `confirmed_state`; `shard-map` was checked only with strace. The check also reported an executable, but its fault was tied to the path, and so applied to the replacement too.
The first test shows that an unreadable executable is downloaded again.
