# The certificates of an abandoned growth could not be retired

**Found by** an independent test, by a model, by reading.

**Symptom.** The five keys of a group that was announced and never added kept an administrator's access until they expired.

**Cause.** A certificate is retired when its slot runs with a later one, or its group is retired. Such a group does not run, and `cluster retire` accepted only a removed one.

**Fix.** For an announced group outside the shard map and its target, `cluster retire` raises the generation of each slot to the registry's time. Retiring the group itself would prevent every later growth, because no number can be skipped.

**Limit.** A certificate from a clock that is ahead of the cluster's, with which no node has run, is retired only by a repetition after that time.

**Test.** `TestCertificateOfAnAbandonedGrowthCanBeRetired`, on real processes. It grows afterwards.
