# During a rolling upgrade, a loaded follower's dissent was skipped

**Found by** an independent check of the fix for paused followers, by a model.

**Symptom.** With one follower on the previous release and a burst of 2,000 steps, 11 of 40 transactions committed although that follower's replay differed.

**Cause.** That fix gave the allowance for load only to followers that send heartbeats during replays. The previous release sends none.

**Fix.** A follower that does not support format version 4 always gets the allowance. If it stops under load, the commits in progress wait for all of it.

**Test.** `TestFollowerOfThePreviousReleaseIsAwaitedUnderLoad`.
