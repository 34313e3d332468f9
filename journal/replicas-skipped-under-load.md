# Load alone made the leader skip replicas

**Found by** a review of the project's documents, by a model.

**How it showed.** Under overload as few as 80% of commits had all five attestations, so a mismatch on the other replicas
would not have refused them. In the simulator, followers whose speeds differed by at most 60% gave commits with three
attesters. An excluded replica stayed ready, and its exclusion ended after ten idle minutes.

**Cause.** A replica was slow if it answered 50 ms after the majority, whether the majority had needed 2 ms or 20 s.

**Fix.** A replica may take four times as long as the majority did for the same transactions, beyond the 5 ms and the round
trip of an idle group. It gets that allowance only if it has applied the entry or still confirms earlier ones, so a silent
replica is skipped as early as before. The waiting transactions count in `max_backlog`, so the leader refuses starts instead.

An excluded replica is not ready, which `/safe-to-stop` of its peers follows. Its exclusion ends only after it has agreed again.

**Cost.** Under load, commits wait for the slowest replica within that factor. At first a follower that
[failed during its replay](stopped-follower-gets-allowance.md) got the allowance too.

**Tests.** `TestEquallyLoadedReplicasAreAllAwaited`, `TestExcludedReplicaIsNotReadyUntilItAgreesAgain`.
