# Retransmissions saturated the link between two groups

Found by an independent check with limited bandwidth, by a model.

**Symptom.** After one stall of 3 s, a link of 50 Mbit/s carried 85% duplicates for the rest of the run.

**Cause.** After 400 ms without an acknowledgment the sender repeated its window of 4 MiB, over a connection that had lost nothing.
Each repetition took longer than 400 ms, which caused the next.

**Fix.** Repetitions to the same leader are limited to 1 MiB/s on average, and more than 16 KiB are repeated only after a frame from the receiver.
Exponential backoff was rejected, because it would delay recovery from every long partition.

**Cost.** If a full window is lost twice in a row, the second repetition waits up to 4 s. Links below about 8 Mbit/s could still be filled with duplicates, until [a later fix](duplicates-on-slow-links.md).

**Test.** `TestStalledStreamLimitsRetransmissions`: 3 MB of messages caused 24 MB in 3 s, and now less than 9 MB.
