# An empty learner counted as a valid copy

**Found by** an independent test, by a model. One node had a new disk, one was down, and a third restarted with a flipped bit. It set its data aside, although only two peers had any.

**Cause.** A learner has a current disk and a valid state as soon as it has its Raft ID, before its first snapshot.

**Fix.** Only a peer that has applied its own promotion counts for a rebuild. The receiver of the reply decides that, so it holds for peers of earlier releases too.
Learners still count for the handover of a leader whose snapshots do not load, because they may need that handover to catch up, and it discards nothing.

**Test.** `TestEmptyLearnerCountsAsNoValidCopy`. The case on real processes passes too.
