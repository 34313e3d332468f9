# A reply above the size limit skipped the filter for secrets

**Found by** an independent test, by a model: a selected header of a large 2xx reply quoted the endpoint's key, and reached the program and the record.

**Cause:** each return of `classifyResponse` called the filter by itself, and one did not.

**Fix:** the filter wraps the whole function.

**Test:** `TestSecretInAHeaderOfAnOversizedReplyIsNotRecorded`.
