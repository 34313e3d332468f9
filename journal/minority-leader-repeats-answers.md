# A leader in the minority repeated answers

**Found by** an independent check of the upgrade, by a model, with the real previous release.

**How it showed.** Three nodes had [answers with a lost value](upgrade-repeats-chunks.md) in their snapshots, and two replayed them. One of the two led first, and sent six
more chunks before it was outvoted. The next leader raised `lost_state`, and the group needed a restore.

**Cause.** One peer's confirmation releases outputs, because replicas are damaged independently. Two replays of a lost value are wrong alike.

**Fix.** A leader that inherits an outbox whose offset may be above zero needs two peers for the first confirmation of its term. No stop was removed.

**Cost.** Under version 3, such a leader has no output until three replicas have its hash, even with intact data. Not measured.

**Tests.** `TestReplayedAnswersMakeChunkNumbersUncertain` and `TestInitialMajorityAppliesOnlyToFirstConfirmation` replace the test of the known issue, whose model has no
confirmations. No test in the repository covers their connection in the leader. The reported case passes on real processes.
