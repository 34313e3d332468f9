# A cached execution outlived two migrations

**Found by** a model's reading of the code, and reproduced in a unit test. A worker accepts a message in a step that a migration
voids. The target rejects the message, and the transaction migrates back. The record extends the cached one, so the worker continued
an execution that had used the rejected message.

**Fix:** a cache entry is discarded if the new part of the record marks a message that the execution has accepted.
The cost is a second scan of that part.

**Test:** `TestCacheEntryIsDiscardedIfAnotherDeploymentRejectsItsMessage`.
Its first version passed without the fix: a stale execution that makes another request is discarded as a mismatch. The defect needs
an equal request, such as a second `Receive` on the key.
