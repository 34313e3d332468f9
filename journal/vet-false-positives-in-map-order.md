# False positives of the map order rules

**Found by** an independent check of recent fixes, by a model.

**Symptom.** `reprise vet` refused deterministic programs that the previous release accepted: a write by key in a callback whose key is not its first
parameter, and equal messages sent to keys that are a map's values.

**Cause.** The analyzer took a callback's first parameter, or an iterator's first variable, for the key. The rule for sends ignored the message.

**Fix.** Any such parameter or variable may be the key. A send to an entry's value is reported only if an argument mentions the key.

**Cost.** Vet then missed a callback's write that is indexed by the entry's value, and a message that depends on the key indirectly.
[That is fixed](vet-duplicate-map-values.md).

**Test.** `writeByLastParameter` and `sendEqualMessages` in analyzer/testdata/clean had three findings before.
