# Vet accepted five loops whose constants compete

Found by an independent tester, a model. The exceptions for constants that cannot compete introduced four of them.

**Symptom.** Vet accepted five loops over a map whose transactions aborted with `replay_mismatch`.

**Cause.** An assignment counted as final if its block ended with any labeled `break`, or with one that a `continue` could skip. It counted as not final if only an outer block ended with one.
`return status` counted as a comparison of `status`, and `delete` did not count as a change of a map.

**Fix.** One assignment prevails over another only if it always leaves the loop and no block around the other ends with an exit. `delete` and `clear` count as assignments.
The first version would have refused a deterministic assignment before `return status`, so a `return` is an exit too.

**Cost.** None at run time. The check remains syntactic.

**Tests.** The five loops, which failed as a known issue, are in `analyzer/testdata/faulty`. `assignBeforeReturn` is in `analyzer/testdata/clean`.
