# A restore missed the aborts in logs outside the latest cut

**Found by** an independent test, by a model, and by reading the [earlier fix](archived-abort-was-undone.md).

**Symptoms**, on real processes:

- A group is added and drained after the cut of `--time`. All 6 contracts that it had aborted paid after the restore.
- A restored cluster aborts 5 contracts, and the operator restores again with the first source's topology. All 5 paid, and `seal` mentioned no abort.

**Cause.** `seal` read the logs of the selected cut, and those of the source's latest cut. A removed group and another cluster of the same archive are in neither.

**Fix.** It needs no second cut. Every log in the archive that ends after the cut, and does not continue it, is read up to its own last point. An ID that several histories have counts once, with its lowest number of stages.
A log that ends in an earlier format cannot be read without a cut, because a bridge exports only cuts. `seal` had been silent about that, and now says that aborts stay unknown.

**Cost.** A repeated restore reads the history of the cluster in between. If that cluster was discarded because it aborted too much, each of those transactions needs `quarantine release`, or the seal needs `--skip-aborts`.

**Tests.** `TestRestoreKnowsTheAbortsOfAGroupThatWasAddedAndRemovedAfterTheCut` and `TestRepeatedRestoreKnowsTheAbortsOfTheClusterInBetween`, on real processes.
