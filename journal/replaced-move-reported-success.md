# A replaced move reported success

**Found by** an independent test, by a model: in 5 of 12 pairs of concurrent `cluster move` commands, both exited with 0 and one shard had not moved.

**Cause.** A later target replaces the earlier one, by design, and the command waited only until no target was left.

**Fix.** `cluster move` and `cluster resize` compare the final shard map with their own target, and fail if it differs.

**Test.** `TestMoveFailsIfAnotherCommandReplacesItsTarget`, on real processes.
