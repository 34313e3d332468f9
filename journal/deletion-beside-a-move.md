# `message delete` reported messages as deleted that had moved

**Found by** an independent test, by a model.

**Symptom.** A shard moved between the listing of the last page and its deletion. The command exited with 0, and all five messages could still be received.

**Cause.** A deletion names sequences of one group, and ignores those that have gone.

**Fix.** A page has the epoch of its shard map. After the deletion, the group confirms that epoch, or the call fails with `outcome_unknown`. A deletion during an undecided move already made that move fail.

**Test.** `TestDeletionOfMovedMessagesFails`, on real processes.
