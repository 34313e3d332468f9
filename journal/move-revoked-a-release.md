# A move revoked `quarantine release`

**Found by** an independent test, by a model.

**Symptom.** An operator undid an abort that the source of a restore had reported. After its shard had moved, the transaction was quarantined again at its commit, and its requests were held.

**Cause.** Every group lists those aborts, but the release deleted the entry only in the transaction's home.

**Fix.** The transaction records the release with the restore's backup ID, and each later home deletes its entry. The ID keeps an old release from undoing the abort of a later source.

**Rejected.** A message to all groups would miss one that is being added. Deleting what the move's source does not list would treat a lost entry as a release.

**Test.** `TestMoveKeepsTheReleaseOfAnAbortUntilTheNextRestore`.
