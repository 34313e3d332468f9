# One token's incomplete uploads displaced all others

**Found by** the model that built [uploads in parts](one-address.md). Any token could fill the 128 MiB for incomplete bodies, and every other client's large request then got `overloaded`.

**Cause.** A stored part is no transfer in progress, so the pool's eviction of stalled requests missed it.

**Fix.** A full pool evicts an upload of the subject that occupies most of it, unless that is the caller's. The evicted client gets `unavailable`, and sends its body again.
A fixed quota per subject was rejected, because it would limit the only client of an idle node.

**Test.** `TestIncompleteUploadsOfOneSubjectDisplaceNoOthers`, on real processes.
