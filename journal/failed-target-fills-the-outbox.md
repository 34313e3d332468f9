# A failed target of a resize filled the memory of its source

**Found by** an independent test, by a model.

**How it showed.** The target of a resize was down. After 8,772 transactions with inputs of 30 kB, none of which involved it, the source refused every start at its limit of the state.

**Cause.** `Apply` forwards each new outcome and audit of the shards that have yet to move. Each repeated request for a move renewed the timeout of that copy, and nothing else bounded it.

**Fix.** The copy ends once the target has not acknowledged 16 MiB and no move is in progress, and none begins until it has. The source records how far it has copied, so the next copy reads the rest from the history.

**Cost.** A move in progress still forwards until its phase times out.

**Test.** `TestFailedTargetOfAMoveLeavesTheOutboxBounded`. Without the fix, its first version had an outbox of 36 MB. With it, that version's fixed bound of 24 MiB failed once for the cost above, so it now requires that the growth stops.
