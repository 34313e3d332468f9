# A transaction of many short steps blocked its batch

**Found by** an independent check of the fix for [long replays](limits-of-long-replays.md), by a model. That fix had caused it.

**How it showed.** One publication woke 40 contracts with ten steps of 20 ms, and 40 fast transactions of another program. The
latter aborted with `deadline` after 25 s.

**Cause.** The watchdog restarted its times at each choice in shared workers too. No such task was isolated, and a batch
delivers its results together.

**Fix.** Only a worker with a single task applies its limit per step. A shared worker again gives each task 50 ms.

**Cost.** Every replay above 50 ms needs an isolated worker again, so the pool retains 32 of them instead of eight. With more such
transactions active at once, steps repeat their whole record, as in the previous release:
`TestKnownIssueLongTransactionsExceedTheRetainedWorkers`.

**Failed attempt.** The guess was that stopping the oldest retained worker makes all 33 transactions of that test miss in turn. Only two repeated their steps, and two also did
when the pool stopped the newest instead. No order of eviction reaches zero; that needs several long executions in one worker.

**Test.** `TestReplayOfManyShortStepsDoesNotDelayItsBatch`, which fails without the fix.
