# Memory of decoding and of responses

**Found by** independent checks of the clients and of stress, both by models.

**Symptom.** A few requests with the weakest token took a node past 4 GiB: a `Lookup` of one ID 10,000 times, unread responses,
stalled streams, and JSON inputs of 8 MB that were parsed before they were refused.

**Cause.** The limiter counted only request bodies.

**Fix.**
- The conversion of a JSON payload stops after 65,536 values, and builds no tree for an oversized one. The protobuf codec counts the fields inside writes.
  A denial formats at most nine abbreviated key parts. At most 8 JSON and 16 protobuf conversions above 4 KiB run at once.
- Decoded writes, IDs and keys count in the request's pool.
- A query reserves the size of a large answer while the replica loads it (`query_budget.go`). The actual size then counts in a pool of responses before it is
  encoded. A full pool evicts stalled callers. Reads have a budget per group, so that an unavailable group does not delay single-group reads of the others.
- The history stops a look-up at 32 MiB. The Go client, and the leader's check of repeated starts, then halve their chunks.

**Cost.** A larger `Lookup` is refused. At most 16 large look-ups, 32 large reads of one group and 8 stream batches load at once. Reads of maps across groups share
one budget, so many large ones that wait for an unavailable group can make others `overloaded`. Throughput was not measured.

**Measurements** (one run each, peak resident size): the large look-up 331 MiB, oversized inputs 329 MiB. The first budgets, of 512 MiB for responses to queries and
256 MiB for loading batches, gave 1,916 MiB with 1,000 unread reads and 1,796 MiB with 1,000 stalled streams. Both were then halved.

**Open.** A stream's batch still ends only at a block's end, because a cursor names a block.
Cursors within a block were designed but not built: each further valid value weakens the 20-bit check for foreign cursors, and split points that depend on sizes
cannot be verified once the block's details have expired.
Reservations are estimates, and a cancelled call releases its own before
the replica has finished.

**Tests.** internal/node/server/memory_test.go, `TestFindOutcomesStopsAtItsByteLimit`, `TestOutcomesAboveTheLookupLimitAreLoadedInChunks`,
`TestKnownIssueOutcomeBatchExceedsDefaultLimitOfGRPC`.

## Batches above 4 MiB

**Reproduction**, by a model. The first test passed because an entry has at most 64 cancellations, and 64 inputs of 60 kB fit. Two other cases each failed in four of four runs,
with `resource_exhausted` in a client with gRPC's default limit: an entry with 30 such inputs before one with 64 (6.0 MB), and one entry with 64 inputs of 65,500 bytes (4.5 MB).

**Cause and fix of the first case.** A batch included the whole block that took it past 2 MiB. It now ends before a block that would take it past 4 MiB. That block is loaded again for the next batch.
See `TestOutcomeBatchOfSeveralEntriesFitsDefaultLimitOfGRPC`.

**The second case is open.** Its test also shows that the Go client gets each outcome once. Two more designs were rejected, and not built:

- Parts of a block that repeat the previous cursor. A client that resumes between two parts would get outcomes twice, also one that works today.
- Smaller entries. Steps, timers and cancellations all end transactions, so `Apply` would need one byte budget for all, and the existing blocks would stay.
