# An unchanged program could not migrate to its rebuild

**Found by** an independent check of recent fixes, by a model: 4 of 10 transactions were refused with "was read, and would be ignored".

**Cause:** each worker lists ignored paths with its own SDK. The [stricter analysis](migration-ignored-fields.md) finds more for the
same type, and a path that the source did not list counted as read.

**Fix:** readings of the new analysis are marked. If only the target's is, further ignored paths are accepted provided that the target
has every Go field of the source with the same value. That includes zero fields: without them, a price of 0 could be replaced by
another field of the reply.

**Cost:** for such a type, one migration cannot both change the SDK and rename a Go field.

**Test:** `TestSourceOfEarlierSDKMigratesToItsRebuild`.
