# The upgrade repeated a payment that followed a wrong read

**Found by** an independent check of the upgrade, by a model, with the real previous release.

**How it showed.** A transaction read one lost map value, paid at an endpoint that is not idempotent, and waited. After the upgrade it paid again, in a `healthy` group.
If such a transaction had ended, all five nodes stopped instead.

| Cause | Fix | Test |
|---|---|---|
| A replica that cannot derive a read voids the step. Only a `Decision` stopped it, and an open transaction has none. | A leader logs a claim, an update or a reply only for a step that it has applied. The replica stops at one that follows an unexplained step and names an operation that it lacks. | `TestFetchAfterUnderivableMisreadStopsReplay` |
| With an incomplete cache, the previous release read the value in its database, which may be older than the replaced one. | The replica keeps the first and the last 63 values of each key since its snapshot, and tries them after all other variants. | `TestMisreadOfAnyEarlierValueIsDerived` |
| After an unverified repair, a key can keep a short value that the previous release read as absent. Only values of 128 bytes or more were suspect. | The values that such a repair keeps are suspect at any length. | `TestMisreadOfShortValueAfterUnverifiedRepairIsDerived` |

A first form stopped at any operation ID beyond the transaction's count. Reading it again showed that an executable without the SDK, which chooses its own IDs, could then have stopped its group.

**Cost.** Under format version 3, each map write copies the replaced value, into at most 32 MiB, and the candidates take up to as much again. Not measured.

**Limits.** A value from before the replica's snapshot or beyond those bounds is still not derived, and stops the node. A request to an idempotent endpoint leaves no trace
in the log before its reply, so one that is in flight at the upgrade can be repeated with another body.

That last case has no repair. The value that was read is on no disk, and the step has only its 64-bit hash, so no replica could replay the logged request. A stop would not help either: its remedy, a restore, also runs the step on the right value.
