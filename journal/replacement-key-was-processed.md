# A replacement key had been processed

**Found by** an independent test, by a model.

**Symptom.** After two lossy restores with `assign_to`, three jobs with equal bodies committed, and the bank made two payments. A payment under a replacement key was also reported as an orphan although it was booked.

**Cause.** There was one replacement, derived from the body, and nothing checked it against the orphans. Its flag was that of read-only requests, which the answered keys omit.

**Fix.** A counter advances until the key is no orphan, and marks the request as one with effects. Its first value gives the earlier replacement key, so existing keys are unchanged.

A payment that format 5 has answered under a replacement key has no counter, and [is recognized by its first key](replacement-keys-in-audits-and-restores.md).

**Cost.** Three bytes in such a choice.

**Test.** `TestReplacementKeysAreNewAfterEachRestore`.
