# A looping program blocked all others

**Found by** three independent checks (stress, operations, transaction semantics), each by a model.

**How it showed.** With 10,000 looping transactions no other transaction resumed, also after they were cancelled. After
the rollback of a looping release, every start was refused. A dry run of such a release made contracts miss their
deadlines. One transaction with a slow step and 300 branches delayed others by 13 s.

**Cause.** No queued task was ever withdrawn. All programs shared one limit of queued steps, one backlog in admission
and one queue for isolated workers. Each answer to a branch queued another execution of its transaction.

**Fix.**

- The task queue asks every 250 ms whether a waiting task is still needed, and withdraws it from the pool otherwise.
  That covers ended transactions, outdated records, paused deployments, changed routes, writes that have waited for
  30 s, decided replays and the end of a term.
- The limit of queued steps applies to each program. Slow tasks do not count against other programs. The first form of
  this limit [stopped the program's fast steps too](slow-steps-block-their-program.md).
- Isolated workers serve programs in turn.
- A transaction has one step in progress.
- Once three replays of a migration's chunk have exhausted their workers, those that still wait after 10 s are reported
  as not replayed. Ending the chunk at the third failure was rejected, because a few faulty transactions would then keep
  all later ones from migrating.

**Limits.** A sound transaction with a step above 50 ms still waits behind the loops of its own program. Steps below 50 ms
are executed in the order of their arrival, up to 8,192 per program, so a burst of them delays other programs of its deployment.

**Cost.** A closure and a map look-up per task; not measured.

**Tests.** `TestLoopingProgramBlocksNoOtherAndIsWithdrawn`, `TestQueuedStartsAreRefusedAfterAPauseOrATimeout`,
`TestLoopingFirstStepsOfChildrenBlockNoOtherProgram`,
`TestTransactionHasOneStepInProgress`, `TestDryRunOfAFaultyReleaseEnds`, `TestLoopsDelayNoOtherProgramAndCanBeWithdrawn`.
