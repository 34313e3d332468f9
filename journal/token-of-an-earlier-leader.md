# A reply can quote the token of an earlier leader

**Found by** an independent test, by a model, as a lead. `TestKnownIssueReplyQuotesTheTokenOfAnEarlierLeader` confirms it with two fetch clients; it was not run on a cluster.

**Cause.** A node masks its own last three tokens. An idempotent service repeats its first reply, which may quote the token of another node or process.

**Not fixed.** Both options were rejected by argument. Masking whatever follows `Bearer` misses a bare token, and would refuse correct 2xx replies. Replicating a hash and the length of each token before its use
needs a new durable field and a log round for each renewal. The service must quote a credential in a stored reply, and the leak ends with that token's lifetime.
