# Probes of many lock upgrades stalled a group

**Found by** an independent check of transaction semantics, by a model.

**Symptom.** 20,000 transactions read one key and then wrote it. All got `ErrLockTimeout`, and an unrelated transaction took 57 s.

**Cause.** A probe moved to random holders until it repeated one: about sqrt(n) moves, each with the whole path. Each waiter started one per
second. A chain of waits without any cycle had a similar cost.

**Fix.** Under format version 4 the owner prefers a holder that the probe has passed, and otherwise, for an upgrade, the next upgrade in the queue.
One probe in four still takes a random holder, so that an unreachable neighbor hides no other cycle. A transaction at which a cycle closes probes again
after 100 ms. [Long paths](long-deadlock-cycles.md) have a constant size.

**Cost.** Up to 8 more look-ups per move.

**Tests.** `TestDeadlockOfManyUpgradesHasLinearCost` (18,123 log bytes per transaction before, at most 2,500 now),
`TestDeadlockOfTwoUpgradesAmongManyReadersIsDetected`, and `TestProbesOfALongChainHaveBoundedCost` (151,391 bytes per waiter and second before, at most 5,000 now).
