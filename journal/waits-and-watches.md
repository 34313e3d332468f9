# Watches lost their cursor, and waits hid or ignored a change of token

**Found by** an independent check of the clients, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `tx watch --limit` printed no cursor, or one that never advanced. | It ended before every group had answered, and advanced only by whole batches. | It ends once every position is known. A position can have an offset in a batch. | `TestLimitedWatchesPrintEachOutcomeOnce` |
| `tx wait` reported "still open" after a revocation. | It ignored the error once it had seen `open`. | It says so only when its time has ended. | `TestWaitReportsARevocationAfterAnOpenStatus` |
| `Wait` and `WatchOutcomes` failed when their first token expired, although the source had a new one. | `unauthenticated` was final. | A long poll is repeated once. | `TestWaitIsRepeatedWhenItsTokenEnds` |
| After 160,000 writes had expired, the next callback was up to 5 s late. | The pause between sweeps was 50 times the last sweep's duration. | The pause is always 50 ms. | `TestLongSweepDoesNotDelayTheNext` |

The first offset was a plain count. After a restore it would have skipped outcomes that had never been printed, so it now has a checksum
of the outcomes that it skips. Without the adaptive pause, sweeps of full queues take a larger share of the time during an outage; that was not measured.
