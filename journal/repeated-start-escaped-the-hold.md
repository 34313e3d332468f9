# A repeated start escaped the hold of expired transactions

**Found by** a model's review, and reproduced on real processes.

**Symptom.** A contract starts after the backup, expires, and is replaced. After the restore its client repeats the start and the late proof, but no `Cancel`. With `--source-stopped-at`, the release paid it beside its replacement.

**Cause.** The deadline of the repeated start counted from the repetition, which follows the source's stop.

**Fix.** A start between a lossy restore and the resumption may have run in the source at any time since the cut. For the release, its deadline therefore counts from the cut. The duration derives from the stored deadline, so no field was added.

| Option | Result |
|---|---|
| **Hold the requests that wait at the release** | The repeated writes have led to those, and the service's list lacks them. That is what an abort in the source looks like. |
| Hold the later requests too | With a backup that is older than the usual deadline, that holds every request of every transaction that was open in the disaster, for as long as it runs. |
| Decide by the time of the original start | No input of the restore has it. |

**Remains.** A request that the repeated start issues after the release leaves, unless its client has cancelled it. That is [the limit of all backups](limits-of-a-restore.md).

**Cost.** A new or unexpired start before the resumption, whose deadline is shorter than the backup's age at the stop, needs one `send` if its request waits at the release.

**Tests.** `TestReleaseHoldsARepeatedStartThatTheSourceHasAbortedAtItsDeadline` on real processes, and `TestReleaseHoldsARepeatedStartThatMayHaveExpired`, also with a second restore before the release.
