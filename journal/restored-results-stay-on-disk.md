# Restored results stayed on the disk after they had expired

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With `retention = "200s"`, a restored result was in ten files at an age of 345 s. It should have left by 285 s.

**Cause.** The import put blocks of any age into one page and one segment, which is deleted when its last block expires.

**Fix.** The import limits the time span of pages and segments by the target topology's retention. It parses each block once more for that; the cost was not measured.

**Test.** `TestImportedResultsLeaveTheDiskWhenTheyExpire`.

**Not examined.** By reading, segments that were written before `retention` was lowered keep their longer span.
