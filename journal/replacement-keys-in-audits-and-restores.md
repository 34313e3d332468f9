# An audit failed, and a restore reported an orphan, for a replacement key

**Found by** reading, and reproduced on real processes, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `reprise verify` refused a true outcome that listed a request under a [replacement key](replacement-key-was-processed.md). | It derived only the first key. | It tries up to 64 replacements. | `TestAuditOfAnAbortAfterAReplacementKeyVerifies` |
| A restore reported a payment that the fourth release had booked under such a key as an orphan. | Its choice equals that of a read-only request. | A key was replaced only if the first one is an orphan, and the state has those. | `TestReplacementKeyOfFormat5IsNoOrphan` |

**Cost.** The history is read beside the state. So a lossy restore of a cluster that was itself restored keeps 32 bytes for each read-only request of its last ten minutes, and derives two keys for it. That was not measured.
