# Vet accepted plain loops that depend on map order

Found by an independent tester, a model.

**Symptom.** Eleven programs passed `reprise vet`, and 6 to 10 of their 10 transactions aborted with `replay_mismatch`.

**Cause.** The analyzer followed only waits and appends into functions, took the result of `Errorf` for the error of an effect, and judged each constant by itself.

**Fix.** It reports five of those forms: a function that sends a varying argument to a fixed key, a returned `Errorf` that describes the entry, two different
results or assigned constants in one loop, and an effect at each new maximum. It accepts two constants if the loop also reads their variable, because that can keep the highest state.

**Cost.** A loop that validates a map with two different errors must sort its keys.

**Test.** `dependOnFirstOrLastEntry` in analyzer/testdata/faulty, whose five findings were missing before, and `ignoreOrderOfEntries` in analyzer/testdata/clean.

**Still open.** Writes through a method or a local pointer, and indexes or channel keys that are derived from a part of the key
(`TestKnownIssueVetMissesWritesThroughPointersAndDerivedKeys`). Reporting all of them would refuse integer sums and distinct derived keys. A finer analysis was not attempted.
