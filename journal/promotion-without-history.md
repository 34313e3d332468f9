# A rebuilt node became a voter while two nodes had the history

**Found by** an independent check of storage, by a model.

**How it showed.** All five nodes reported `follower` or `leader`. After the loss of two disks, no node had the outcomes of about 17,000 transactions.

**Cause.** A learner may vote before its backfill ends if three peers have a complete history. That flag is relative to the peer's own position, so a peer that
was far behind, or empty, counted.

**Fix.** A peer counts only if it has applied the learner's snapshot index. The decision to rebuild a diverged replica uses the same count. Two related gaps are closed:
a backfilled history counts only once it is synced, which took up to 5 s, and a readiness report from before a snapshot's installation no longer requests a promotion.

A later check by a model noted that a voter which loses only its history reported `follower` at once. A node now records how many blocks were durable, and is rebuilt
if it finds fewer: `TestVoterThatHasLostItsHistoryIsRebuilt`.

**Cost.** A learner can stay one for longer.

**Test.** `TestLearnerIsNotPromotedForTheHistoryOfALaggingPeer`.
