# One batch of conflicting writes blocked a group

**Found by** an independent test, by a model. 10,000 starts without an input, under the ID of a transaction with 55 kB, stopped every `tx.Start` for two minutes.
125 conflicting messages of 64 KiB deposed two leaders.

**Cause.** Each start decoded the original again, on a queue that the history and child starts share, and each retry of the node added its comparisons to the abandoned ones.
Messages were compared on the scheduling stage. By reading, the same kind: a look-up copied every original, the audits of conflicts counted as uncommitted
bytes without a bound, and a message for an executable of the first protocol was decoded twice on the scheduling stage.

**Fix.** A comparison costs what the write pays for (`admission/comparisons.go`).

- An original above twice the write's size is compared by its stored digest. Only an equal digest, or none, loads it, for 16 writes at a time. So no duplicate rests on 31 bits.
- Comparisons run on their own queue, without a slot of the window. Requests take turns, and an abandoned one is refused.
- A look-up of admission, and the audits of one request, load 4 MiB of rows at a time.

Rejected: caching the original's canonical form helps only if the ID repeats, and not for 10,000 different ones.

**Cost.** About 20 ns per message, off the stages; the main job was not measured again. A conflict with a finished transaction still reads its audit. A digest of format version 4 has the earlier rule for 32-bit floats, so a retry in another notation,
of less than half the size, gets the conflict that it got under that version.

**Tests.** `TestSmallStartsConflictWithLargeOriginals` (3 s; before, `outcome_unknown` after 20 s), `TestConflictingLargeMessagesKeepTheLeader`, `TestRequestsTakeTurnsInComparisons`
and `TestEqualDigestOfALargerOriginalIsVerified`.
