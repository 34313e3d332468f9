# A test relied on a resize moving occupied shards

**Found by** CI under load: `TestMovedParentKeepsTheFallbackOfItsMigration` reported that none of its 16 transactions had moved.

**Cause.** A resize moves the smallest shards. The estimate of their sizes lacks rows that are still only in the cache, so the transactions moved only if the resize began before their rows were flushed. A delay of 8 s before the resize made the test fail.

**Fix.** The test moves the shards of eight transactions explicitly, and requires each of those to end in the new group. It had required only one.
