# `Cancel` aborted a paid transaction of an earlier SDK

**Found by** an independent test, by a model. The manual listed it as a difference.

**Symptom.** An executable of the first three releases paid and waited. `Cancel` aborted it and released the escrow, with default settings.

**Cause.** [The earlier fix](earlier-sdk-aborts-after-payment.md) had exempted `Cancel`, because such a program cannot permit it.

**Fix.** One predicate now decides on `Cancel`, failures, lost replies and the default deadline. A needless refusal costs a call of `Terminate`, but a wrong abort loses a payment.

**Rejected.** Deriving the endpoint of a converted request from the manifest. A program that quotes and pays declares both, so its converted quote would stay ambiguous.

**Cost.** A transaction whose quote preceded the upgrade refuses `Cancel`, unless every endpoint is `read_only`. The changelog has the step.

**Tests.** `TestEarlierSDKIsHeldAfterAPayment` and the case `paid-abort` of `TestDataOfEarlierReleasesOpensWhole` had required the abort, and now require the refusal. The promise check reports such an abort.
