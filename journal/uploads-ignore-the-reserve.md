# Uploads of executables ignored the reserve of the disks

**Found by** an independent test, by a model.

**How it showed.** A group that refused all messages for lack of space still stored an executable, which can have 256 MiB, on every node.

**Cause.** Executables do not pass admission or the log.

**Fix.** The leader refuses one with `failed_precondition` unless a majority has room for two copies above the [floor](priorities-at-the-reserve.md). The level of starts would have been too early: a deployment may be what ends the open transactions.

**Cost.** An executable that the group already has is refused alike, because it is not hashed before the check.

**Test.** `TestExecutableIsRefusedOnFullDisks`.
