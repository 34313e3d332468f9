# A stopped follower delayed a commit beyond the documented bound

**Found by** the author of the fix for [skipped replicas](replicas-skipped-under-load.md), and by an independent check of it,
each a model. That fix had caused it.

**How it showed.** A follower was paused during a replay of 400 ms. The contract took 1.62 s instead of 1.02 s. With two paused
followers, a batch with invalid starts took 0.39 s instead of 0.08 s.

**Cause.** A follower that had applied the entry counted as busy for its whole load allowance, because a busy follower and a dead one
were equally silent. Failed tasks went to any follower that was not yet down.

**Fix.** A follower with unfinished replays repeats its confirmation five times per `attestation_wait`, and the allowance ends
after one timeout of silence. The statuses could not serve for that, since they come every 200 ms. A failed task goes first to a
follower that decisions await.

**Cost.** Up to 100 small frames per second from a busy follower. A follower whose loop stalls for `attestation_wait` is skipped. One of
the previous release gets the allowance only while it applies entries. A failed task still waits 100 ms for a follower that has stopped
since the last commit.

**Tests.** `TestFollowerThatStopsDuringItsReplayGetsNoLoadAllowance` (810 ms without the fix), `TestTaskCheckAvoidsASkippedFollower`.
