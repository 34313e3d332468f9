# A rejected publication hid an earlier valid one

**Found by** an independent test, by a model.

**Symptom.** A transaction rejected a publication that matched one filter. A later wait on that key with another filter then missed an earlier, valid publication, in 10 of 10 runs.

**Cause.** The engine and the SDK remembered the rejection as the transaction's position in the whole key.

**Fix.** That position now belongs to the key and a hash of the filter. It is exact, because that filter has matched nothing earlier. An accepted publication still advances all filters.

**Rejected.** A list of the rejected sequences in each request would grow with them, and change the owner's search.

**Cost.** Each filter that matches an invalid publication rejects it once. An earlier executable still skips by key if another answer has followed the rejected one, and a transaction that has then changed its filter cannot migrate.

**Test.** `TestRejectedPublicationHidesNoEarlierOneFromAnotherFilter`.
