# Map order through callbacks

**Found by** a review of the journal and an independent check of the SDK, both by models.

**Symptom.** `reprise vet` accepted a wait in a callback that a function calls for each map entry, a loop over a custom iterator of a map,
`GetRemaining` between transfers in map order, and sends whose key is an entry's value.

**Cause.** The analyzer checked only the body of a range statement over a map, and took every SDK call that does not wait for commutative.

**Fix.** A function that calls a parameter in such a loop records that fact, which propagates to its callers like a write. Each callback, and each loop over a function,
is checked like the body of a loop, and its findings apply if the fact holds. The two SDK patterns have rules of their own.

**Cost.** A send keyed by values that happen to be distinct needs `//reprise:ignore`. Callbacks in fields or behind interfaces are still not followed.

**Test.** `iterateThroughCallbacks` and `payInMapOrder` in analyzer/testdata. All eight findings were missing before.
