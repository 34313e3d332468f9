# Executables of earlier SDKs aborted after a payment, and took a job as the price 0

**Found by** an independent test, by a model. The manual listed both as differences.

**Symptom.** An executable of the first three releases aborted after a payment if it panicked, overflowed a counter, lost the reply or reached its default deadline. It took a 202 with the description of a job, or `null`, as the price 0.

**Cause.** Its steps cannot forbid an abort, so it counted as having called `AllowAbort`. Its worker rejects the task that checks a reply.

**Fix.** Such a deployment now gets the default rules, except that `Cancel` still aborts. For worker protocol 2, the leader checks a reply by a replay of the record with that reply. Those SDKs report each decoded value, encoded again,
so it shows the required members and each number that was `null`. A faulty reply that no operator resolves gets the prefix that makes it undecodable.

**Wrong guess.** [An earlier proof](limits-of-earlier-releases.md) said that only the executable knows its reply type. It had overlooked the readings, which were built for migrations.

A second independent test passed the first check with a nested job, a number with the option `string`, and an ignored `1e999`. `verify` also took the prefix for a conversion. All four are fixed.

**Rejected at first,** and [done later](cancel-of-an-earlier-sdk.md). Refusing `Cancel` too. Such a program cannot permit it, and a converted request [counts as having effects](../docs/upgrade.md#data-of-earlier-releases) unless every endpoint is read-only, so every contract with a quote would refuse it.

**What remains.** Worker protocol 1 reports no readings, so that proof holds for it. A number with `omitempty` is absent from a reading, so `null` for it stays 0, and a missing slice or map equals a missing pointer.

**The promise check** still took the first release's executable for one with `AllowAbort`, so `TestUpgradeCheck` failed in CI on each lost reply that its operator had resolved. The checker now permits the operator for that executable only, and after the upgrade reports an abort without the operator as a violation.

**Cost.** A program that handles `ErrOutcomeUnknown` itself now waits for `reprise tx resolve --unknown`. Each reply with effects, or with `null`, costs such a deployment one replay. That was not measured.

**Tests.** `TestEarlierSDKIsHeldAfterAPayment` and `TestEarlierSDKTakesNoJobOrNullAsAPrice`, with the real SDKs on real processes, and `TestDefaultDeadlineOfAnEarlierSDKAbortsOnlyWithoutAPayment`.
