# A refused resolution could still be recorded

**Found by** an independent test, by a model, as a lead from reading the code. It was not shown on real processes: it needs a call that the network holds back, to a node that still leads.

**Cause.** After a call without an answer, the Go client repeated the resolution and reported the refusal of that repetition, such as "an attempt is in flight". That cause can pass before the first call arrives.
`unavailable` was not affected: it already became `outcome_unknown`.

**Fix.** `failed_precondition` after such a call becomes `outcome_unknown`, unless the record has the resolution. `not_found` stays, because an ended transaction accepts none.

**Test.** `TestRefusalDoesNotCoverAnUnansweredResolution`.
