# Vet accepted plain loops that depend on map order

Found by an independent tester, a model.

**Symptom.** Eleven programs passed `reprise vet`, and 6 to 10 of their 10 transactions aborted with `replay_mismatch`.

**Cause.** The analyzer followed only waits and appends into functions, took the result of `Errorf` for the error of an effect, and judged each constant by itself.

**Fix.** It reports five of those forms: a function that sends a varying argument to a fixed key, a returned `Errorf` that describes the entry, two different
results or assigned constants in one loop, and an effect at each new maximum. It accepts two constants if the loop also reads their variable, because that can keep the highest state.

**Cost.** A loop that validates a map with two different errors must sort its keys.

**Test.** `dependOnFirstOrLastEntry` in analyzer/testdata/faulty, whose five findings were missing before, and `ignoreOrderOfEntries` in analyzer/testdata/clean.

**Hidden accumulations.** Reporting every write through a method, a local pointer or a derived index would refuse integer sums and distinct derived keys. The analyzer now
reports only those that accumulate a float or a string (accumulations.go). An index counts as shared if it uses only a prefix, a byte, the length, a quotient, a
remainder or some fields of the key. It reports nothing if a condition on the key or a reset could make the order irrelevant.
`accumulateInAnyOrder` in analyzer/testdata/clean has such loops.

**Still open.** Overwrites by those three routes, and sends to a key that is derived from a part of the map's key (`TestKnownIssueVetMissesIndirectOverwritesAndSends`).
They are correct if that part is unique or the variable is temporary, which the source does not show. Conditional accumulations are missed too.

**Early exits.** Another independent tester, a model, found four more accepted loops. Three are now reported: two different `Errorf` results for one variable, two constants
before `if reason != "" { break }`, and a bare `break` beside a constant return. The fourth sets one flag, and breaks on another. It is in the known issue's test, because it is
correct whenever the second flag takes precedence after the loop.

**An undone rule.** Appends through a local pointer or a part of the key were reported unless a sort followed. An independent tester, a model, sorted the groups in a helper and in
the caller, and the report blocked the deployment of both correct programs. The analyzer cannot follow a result to every sort, so that rule is removed, and its loop is in the
known issue's test again. A method that adds a constant to a float is accepted too. See `sortInOtherFunctions` and `addConstantThroughMethod` in analyzer/testdata/clean.
