# One dissent behind a backlog excluded a replica

**Found by** an independent check of the leader's scheduling, by a model. The previous release has the bug too.

**How it showed.** Among 200 contracts with a step of 20 ms, one differed on one follower. The follower was excluded, and a
second differing contract committed despite its mismatch.

**Cause.** The series counted log entries. A transaction that is undecided for 3 s is replayed by three entries. Also, a match
did not end the series if its entry had a mismatch, and a burst has entries with hundreds of transactions.

**Fix.** Each transaction counts once, and matches and mismatches count in their order within an entry.

**Failed attempt.** The first version counted the match of a dissenting leader with its own execution, so that it was never excluded.
`TestDivergingReplicaIsRefusedAndThenExcluded` caught that. A match now needs a matching majority.

**Cost.** The leader remembers up to 32,768 transaction numbers. A machine that differs only on some transactions of a program
is excluded later under load, so more of them are refused.

**Test.** `TestExclusionCountsTransactionsInTheirOrder`, which fails without the fix.
