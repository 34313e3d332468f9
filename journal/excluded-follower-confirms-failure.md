# An excluded follower could confirm a failed step

**Found by** an independent check of the leader's scheduling, by a model, as a lead. It was reproduced in the simulator only.

**How it showed.** The leader sent its [failed tasks](unconfirmed-step-failure.md) to a follower that was known to execute that deployment wrongly.

**Cause and fix.** The choice of the follower considered only its health. It now omits the excluded replica.

**Test.** `TestExcludedFollowerConfirmsNoFailure`, which fails without the fix.
