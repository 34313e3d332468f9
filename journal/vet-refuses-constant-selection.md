# Vet refused five deterministic loops

Found by an independent tester, a model. [Comparing constants](vet-plain-map-loops.md) and [following map values](vet-duplicate-map-values.md) introduced it.

**Symptom.** `reprise vet` refused loops that the previous release accepted, such as one with `fees[amount] = amount / 100` in a callback.

**Cause.** Any two constants counted as competing, and any element whose index several entries can share as overwritten.

**Fix.** Two constants do not compete if a loop-invariant condition separates them, or if only one is followed by `break`.
An element may depend on its index alone, if the loop has no other assignment to its variable.

**Cost.** A condition on a variable that the loop changes only through a method or pointer is taken for invariant.

**Tests.** `selectConstantsInAnyOrder` and `deriveElementsFromIndexes` in analyzer/testdata/clean had five findings before. `selectConstantsByOrder` in analyzer/testdata/faulty has similar loops that stay refused.
