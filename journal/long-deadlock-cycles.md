# A cycle of more than 128 waits was not detected

**Found by** an independent check of transaction semantics, by a model.

**Symptom.** In a cycle of 150 transactions, 149 or all timed out.

**Cause.** A probe listed its waits, and was dropped at 128.

**Fix.** Under format version 4 a probe continues after 8 waits in constant size. It makes two laps with one seed, and compares their hashes instead of
revisiting a list. It stops at a transaction with a higher pseudorandom priority than its origin, and makes that one probe soon; otherwise a chain of n waits
would cost n² moves per interval. Its moves are paid from the work budget. A probe that passes a group with version 3 remains a list of at most 128.

**Cost.** A cycle of more than 8 waits needs two whole laps.

**Tests.** `TestLongCycleEndsOnlyItsEarliestTimeout`, `TestLongCycleInOneGroupIsTraversedInSeveralEntries` and
`TestLongCycleThroughAGroupWithVersion3IsDetected`.

**Still open.** The moves are sequential. If two laps take longer than the lock timeouts, the timeouts end the cycle:
`TestKnownIssueLongCycleTimesOutBeforeItsDetection`. A parallel detection was not attempted.
A prototype chose the victim after one lap, which gives up the proof that all waits existed together. That test still failed, so it was discarded.
That test first expected one timeout in all, which no detection can achieve. Its 1,000 transactions commit one by one, and with timeouts of 1 s, 704 of them time out
even in a chain without a cycle; in the cycle, 915 do and 85 commit. It now expects one victim before the first timeout.

**First attempt.** Deferred probes counted as continuations. A barrier passes only while there is none, so a long chain could have blocked it.
