# A padded chunk size or a forbidden trailer loses a reply

**Found by** an independent check of the clients, by a model.

**How it showed.** A complete 200 reply had a chunk size of 16 digits, or the trailer `Set-Cookie` or `Content-Type`. A non-idempotent fetch got `ErrOutcomeUnknown`.

**Cause.** fasthttp counts leading zeros towards its limit of 15 digits, and refuses those trailers, also when the header `Trailer` only announces them.
Each of its errors counts as a lost reply.

**Still open.** No fix was implemented. Ignoring the error of `ReadTrailer` would cover neither an announced trailer nor the chunk size. Those need
another parser for headers and chunks, which also decides where the next pipelined reply begins. There was no time to test such a change.

**Test.** `TestKnownIssuePaddedChunkSizeOrForbiddenTrailerLosesReply`.
