# Small search bounds spread outages, and a deadlock had two victims

An independent check of the engine, by a model, found four regressions of format version 4. Each fix changes only that version.
The figures after a fix are from one run on a busy machine. The effect on throughput was not measured.

## Filters with two terms serialized their key

2,500 receivers with disjoint filters on sender and order took 15 to 18 s, and a later cancellation won. `mayHaveWaiter` assumed a match
after 8 candidates, and `activateFences` activated fences that had only the last term. Both searches are now exact, and are paid from the
entry's scan budget. The case takes 3.8 s, including its sleep of 3 s. Beyond that budget, about 65,000 comparisons, the old behavior remains.
Test: `TestDisjointFiltersWithTwoTermsKeepAFenceLatent`. The change in `activateFences` has no test of its own.

## A deadlock aborted both transactions

The grant of a third lock raised a transaction's victim rank between two probes, which then chose different victims, in 71 of 3,088 rounds.
`checkCycle` now drops a cycle whose victim no longer precedes the other waits: 0 of 3,108 rounds. Dropping it after any change of a rank was
rejected, because a branch that takes locks in a loop could then prevent detection. The argument for the fix assumes that ranks only rise
during the probes; a new wait with an earlier timeout was not tested. Test: `TestGrantDuringProbesAbortsOneTransaction`.

## 64 marks delayed every failing reservation

`awaitsUndecided` assumed that 64 marks cover any amount. Each counter now has the sum of its marks, in two parts so that it cannot overflow,
and a reservation above that sum fails at once. Each change of a mark also updates that sum. Test: `TestManyUndecidedCreditsDelayNoExcessiveReservation`.

## A covered reservation waited behind a larger one

`resumeWaiterQueue` stopped at the first blocked item of `undecidedWaiters`. It now passes up to 2,048 blocked reservations per entry, paid from the
scan budget; beyond that, the old behavior remains. The abort of an unfinished transaction also resumes that queue, which has no test of its own.
Test: `TestCoveredReservationPassesALargerOne`.
