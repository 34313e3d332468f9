# A torn 4 KiB sector destroyed synced log records

**Found by** a model's review of [storage-assumptions.md](storage-assumptions.md). It was reproduced in a unit test, not on a device.

**How it showed.** `TestTornPageKeepsSyncedRecords` zeroes each 4 KiB page that an append modifies. With small entries, 0 of 3 synced entries remained, and the log opened without an error.

**Cause.** Records were aligned to 512 bytes, so an append rewrote the page that held earlier ones. A power cut reaches all replicas during the same append.

**Fix.** A synced append fills its last page with records without entries, which earlier releases read too. A segment whose synced end is within a page gets no further record.

**Cost.** An append takes at least 4 KiB of log instead of 512 bytes, so a lightly loaded group writes snapshots up to eight times as often. The device wrote whole pages before too.

**Not covered.** [Opening the log](torn-page-during-open.md) had the same fault. The history's files were not examined for the same problem. Damage there fails a checksum, so it is not silent.
