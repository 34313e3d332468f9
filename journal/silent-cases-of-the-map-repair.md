# Lost map values changed outcomes without a stop

**Found by** the models that wrote and [checked the repair](checking-the-map-repair.md). The third row was reproduced with the real previous release, and the others with a model of its defect.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An abort for a worker failure was undone. | Its step was void, and no `Decision` follows such a step. | If the search for its reads ended at its bound, only another step of the same leader proves that the step was void there too. The replica stops at a later leader's step, or at any other outcome. | `TestFailureAfterUnderivableMisreadGetsNoOtherOutcome` |
| A restart from a snapshot kept an outvoted step. | The accepted steps were only in memory. | A snapshot stores them in `step-histories`. The replica cannot void a step inside its snapshot, so it stops at the repetition. | `TestSnapshotWithOutvotedStepStopsReplay` |
| New followers attested an old leader's wrong read, which committed. | They replayed the record that `Apply` had adopted. | While an old node leads, they attest the record with the committed values. The transaction aborts with `replay_mismatch`, and they raise that alarm. | `TestUpgradedFollowerRefusesMisreadOfOldLeader` |
| Five lost values among 30 stopped the replay. | Values that had never grown used up the search. | Regrown values get a search of their own, which begins with all of them lost. | `TestMisreadsAmongManyIntactValuesAreDerived` |
| A restore gave an overwritten counter only its reserved amount. | The checkpoint has its amount only as a term of a hash. | The restore sums the counter's effects in all histories, and uses the sum if that hash confirms it. | `TestRestoreDerivesOverwrittenCounterFromHistory` |

Stopping at the void failure itself was rejected: the previous release also logs failures of mispredicted steps, so an intact log could have stopped its group.
That now needs a change of leader or an abort before the step's repetition, besides more large values in one step than the search covers.

**Cost.** Under format version 3, the state stage encodes one step history per open transaction that has read a large value, at each snapshot. A void step can take two bounded searches
instead of one. Neither was measured. An abort for a wrong read does not take back a fetch that the transaction has sent.

## What the previous executable prevents

**Its own reads during a rolling upgrade.** `Apply` has to adopt a misread: the log up to that step is the same whether only the leader lost the value or five old nodes did and
acknowledged the result. So a new node can refuse only by its attestation, and three old nodes commit without that, as when the new ones are down or excluded. If the key belongs to
another group, its old leader sends "absent" in a chunk, with the same bytes as for a key that was never written.

**Going back.** The previous executable loses the value when it applies the entries that commit the write, whoever wrote them. Under version 3 those entries must be the ones that it would write
itself. A snapshot at shutdown would hide them from it. That was not built: it can outlast the stop timeout, a killed node has none, and a later write is lost in the same way. Only refusing such writes would prevent it.

**A deletion after the loss.** The old release found no value, so the deletion changed neither the checkpoint nor its hash. The logs `set, grow` and `set, grow, delete` give equal data and need
different repairs. Only the history of the deleting transaction's home differs, until it expires. A restore uses it. Asking the other groups for it while a node loads its snapshot was not attempted.

**Two losses on one key.** The second lost value overwrites the first under the same damaged address, while the hash still counts both. The hash then has an unknown term of 64 bits, and fits every order
of the remaining values. Again only the history decides.

**An overwritten counter without its history.** A prototype tested each amount below 2^22 against the backup's hash. With one damaged key it derived 51 at once and 1,000,050 in 3.9 s, and gave up on 5,000,050 after 17 s.
With ten more damaged keys, whose hypotheses multiply each test, it had not derived 1,050 after about three minutes (one run each). A second counter would square the search. The prototype was dropped, because it can stall the restore that is the only remedy.

**Any subset of many regrown values.** Which values were lost depended on cache slots, of which there is no record. The step's hash is the only evidence, and *n* values have at least 2^*n* variants.
A prototype with 2^23 variants instead of 4,096 derived the five losses among 30 values of `TestKnownIssueManyMisreadsInOneStepStopReplay`. That only moves the bound, and each unexplained void step
spends all of it inside `Apply`: `TestMispredictedFailureDoesNotStopIntactLog` took 2.9 s (one run). The prototype was dropped.
