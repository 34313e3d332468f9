# A seal neither lasted nor caught its source

**Found by** an independent test and an independent review, by models.

**Symptom.** A source that had reported "stopped for good" committed 20 transactions after a restart without its archive. With 60 ms to the store against the leader's 30 ms,
`restore seal --stop-source` had not ended after a minute. A 409 of S3 ended the command.

**Cause.** The seal was only in the memory of the replica that had read it. The command tried one sequence after another, so it never overtook a faster uploader.

**Fix.** A replica stores the seal and sends it in its statuses, and its peers store it too. The command first marks the whole timeline, which every uploader reads once a second.
It lists the log again after eight taken sequences. The S3 client repeats a 409, and a superuser's objects get the owner of the archive's directory.

Placing a seal far ahead and filling the gap needs no help from the source. It was rejected, because an interrupted command would leave a gap that looks like a loss.

**A mistake on the way.** `isDamage` counted `io.EOF`, which a closed connection also returns. A damaged mark stops the source, so one such error would have stopped a cluster for good.
Only a short header is damage now.

A second test found that a group without the store kept committing beside a sealed one, so the seal now reaches all groups.
A source of which no node can reach the store has never seen it. It commits, but sends no request with effects.

**Cost.** One request per group and second.

**Tests.** `TestSourceStopsForAnotherStoreAndForASeal`, `TestNewLeaderFreesAFullBucketAndLosesToADistantSeal`, `TestSealReachesAGroupWithoutTheStore`. `TestSealedSourceStops` now restarts its nodes without the store, and deletes their seals for its final checks.
