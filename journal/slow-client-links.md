# On a slow link, streams delivered nothing and writes hardly drained

**Found by** an independent check of the clients, by a model.

**Symptom.** At 10 Mbit/s, `WatchOutcomes` downloaded 56 MB and delivered no outcome. At 20 Mbit/s, fewer than a fifth of 10,000 starts were acknowledged in a minute.

**Cause.** A stream's whole batch had to arrive within the heartbeat timeout, and the retry asked for the same batch. Twenty batches
of writes shared the link, and all timed out together.

**Fix.** Each received byte restarts an attempt's timeout. The bytes in flight to a group fall to a quarter when a batch fails without an answer
after more than 5 s, and grow by each batch that is answered within 2 s.

**Rejected.** Sent bytes are no measure of progress, because socket buffers take a whole batch at once. The first version also reduced
the window after a slow answer. `TestWritesAreBatchedWithinTheRequestLimits` then needed 113 calls instead of at most 50 under the race detector,
as a slow leader would cause.

**Cost.** One reading of the clock per read of a response.

**Tests.** `TestWatchReceivesABatchThatTakesLongerThanTheHeartbeatTimeout` failed before the fix. `TestSendWindowConvergesToTheBandwidth`
tests the new window alone, because a test with real timeouts would take half a minute.
