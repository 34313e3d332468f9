# A read across groups ended the leader's process

**Found by** an independent check of the clients and the API, by a model.

**Symptom.** A read named one absent map key 1,200 times, and a key of another group, while a transaction stored 60,000 bytes under the
first key. The owner's leader panicked on a message of 72 MB. A read token crashed three nodes of a group within a minute.

**Cause.** The limit of 8 MiB applied to the sample. The completion replaced the sampled values by later ones and did not measure again. The
transport treated a message above 64 MiB as a broken invariant.

**Fix.** The completion applies the limit too. The transport drops an oversized message with a warning: messages may be lost anyway, and
their sizes depend on requests. The simulated network still panics, so that a missing limit shows there. docs/api.md now lists the limit.
A refused read also left its sessions in the other groups open for 5 s, and now closes them.

Sending each distinct address once was suggested. It would not bound the response to the client, so a repeated key still counts each time.

**The same mistake elsewhere.** This was the only explicit `panic` in the product's code under `node`, `rpc`, `auth` and `admin`. Those
in `replica` and `consensus` assert on checksums and on state that the node has computed, and none on a size.

**Cost.** One addition per key.

**Tests.** `TestReadOfValuesThatGrowAfterTheSampleIsLimited`, `TestRefusedReadClosesItsOtherSessions`, `TestOversizedMessageIsDropped`.
