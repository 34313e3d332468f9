# A map value that derived from a lost one was served as right

**Found by** an independent test, by a model. The manual listed it as a limit.

**Symptom.** The second release lost a value, and a transaction read it as absent and wrote the key again. The upgrade served that value, and at most listed the key in a report.

**Cause.** The bridge asked only whether the last written value was certain, and not whether its writer had read a right one.

**Fix.** A new commit of the bridge quarantines such a key, whichever source shows it:

| Source | Evidence |
|---|---|
| A snapshot | The status `replaced` |
| A backup's history | Any write after a growth that can lose a value. Two losses on one key had counted as `confirmed`. |
| The log | A write after a misread. The log lacks the reads of another group's transactions, so each of their writes after such a growth counts. |

A later write no longer ends a quarantine.

**Not covered.** A transaction that has read a lost value may have written another key, or a counter. Its outcome is reported, and stays.

**Cost.** More keys wait for an operator, among them right ones that another group has written in the log since the last snapshot.

**Tests.** `TestConversionQuarantinesAKeyThatWasWrittenAfterItsLoss` with the real second release, and the bridge's `TestExactlyTheUnprovenKeysAreQuarantined`.
