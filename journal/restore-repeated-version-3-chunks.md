# A restore applied the repeated chunks of an upgrade

**Found by** an independent check of the upgrade, by a model.

**How it showed.** A backup was taken after the upgrade of a group with [uncertain chunk numbers](chunk-guards-stopped-correct-groups.md), and before that of its receiver. After the restore, a select was applied twice,
and one receive consumed two messages.

**Cause.** Under version 3, only the step histories mark such an outbox, and a backup lacks them. The raise marks every outbox, but a restore reaches version 4 without that entry.

**Fix.** `MarkRestored` marks the outbox of a version 3 backup as the raise does. Refusing the backup was not tried, since it would leave a damaged cluster without one.

**Test.** `TestRestoreOfVersion3SkipsRepeatedMessages`. The original case with real processes keeps the message (one run).
