# A short retention made the files of message IDs grow without bound

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With `retention = "10s"` and one message per 3.5 s, each node had 40 open receipt files after 215 s, and all five reached a lowered limit of descriptors together.

**Cause.** A segment ended after an eighth of the retention, but stayed until its last receipt expired, which takes the message's TTL.

**Fix.** The span of a segment also follows the lifetime of its receipts.

**Cost.** An expired receipt can stay on disk for an eighth of its lifetime longer.

**Test.** `TestSegmentsOfLongLivedReceiptsAreFew`.
