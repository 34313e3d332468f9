# A node deleted and moved files that were not its own

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A restart deleted a backup in `DATA_DIRECTORY/backup/monday`. A node that was started on the parent of its directory `data/` moved that replica to `damaged/`.

**Cause.** A node removed all of `backup/` to delete its own checkpoints, and quarantined any `data/`, `history/` and `executables/` that it found without an identity.

**Fix.** Checkpoints are in `checkpoint.tmp/`. Under `backup/`, only a numbered directory with a memory dump is deleted. A node refuses a directory that has files under one of its names,
unless it also has `consensus/`, a quarantined replica or a history manifest.

**Cost.** A node that has lost only `consensus/` before its history was first synced needs an operator to empty its directory.

**Tests.** `TestOpenRefusesADirectoryWithForeignFiles` and `TestRestartDeletesCheckpointsButNoBackup`.
