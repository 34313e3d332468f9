# A start with other content succeeded after `retention`

Found by a review of the documents, by a model.

**Symptom.** A deposit of 700 under the ID of an expired deposit of 1 was answered with `duplicate` and `expired`, and did not run.

**Cause.** Admission compared the program and the input of the audit, which retention deletes.

**Fix.** From format version 4 the tombstone has a digest of both, which the hash chain covers. `payload.Equal` compares the exact and the rounded form
of a JSON number, so the digest has a 31-bit hash of each. The leader computes it off its loop. `Apply` computes it for a transaction that began under version 3,
and charges that to the entry's budget. A `tx.Start` with the same content no longer aborts its parent after `retention`.

**Cost.** One canonical encoding per start on the leader, about 5 bytes per open transaction, and 4 bytes per tombstone. These follow from the encoding, and were not measured.

**Tests.** `TestExpiredIDRefusesOtherStart`, which failed before as a known issue, `TestStartDigestComparesLikeTheInput` and `TestKnownIDAfterRetention`.

**Still open.** A tombstone from before version 4 has no digest (`TestKnownIssueExpiredIDOfVersion3AcceptsOtherStart`). Once its audit is deleted, no node can tell a retry
from other content, and refusing both would break the promise that a start is safe to repeat at any time. Adding a digest earlier would change the hash chain.
