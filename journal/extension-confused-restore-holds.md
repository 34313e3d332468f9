# Extended deadlines made a restore hold the wrong transactions

**Found by** an independent test, by a model.

**Symptoms.** After a lossy restore, `tx extend --all --remove` let a contract pay that the source had aborted at its deadline, beside its replacement.
And contracts that were extended before the backup had every later payment held, with the advice to terminate them.

**Cause.** The deadline that was compared with the source's stop time was the earliest that a transaction had ever had, and none once it was removed.

**Fix.** A replaced deadline counts if and only if a restored group has replaced it after its time. The source stopped before that moment, so it cannot have reached a deadline that was still ahead.
That needs one flag per extension, and no scan at the restore.

A conversion between a restore and its release lost the deadline too, because format 5 exports only the one that a hold has moved. The import now derives it from the hold's remaining time and the backup's time.
Only the finder's case, which needs the fourth release's executables, covers that.

The first fix forgot a deadline that a paid transaction had missed before the cut, once an operator extended it in the restored cluster. An independent test found that; `TestRestoreHoldsAnOverdueTransactionAfterAnExtension` shows it. After a move it was forgotten once more; only the finder's case covers that.

**Remains.** An expired transaction can still commit a transfer in the ledger, or pay through a child. A backup does not show whether its proof was in time in the source, and then it must do so.
A deadline that fell into the downtime, and was extended before the release, causes a hold in a second lossy restore. That hold is needless, and loses nothing.

**Tests.** `TestRestoreHoldsByTheDeadlineThatTheSourceHasHad`, on real processes. `TestMovedTransactionKeepsItsEarliestDeadline` had required the wrong rule, for an extension without any restore.
It now extends an overdue deadline in a restored cluster, with the same assertions.
