# Labels, subjects and exports of maps

**Problem.** Support staff could search only by the prefix of an ID, and an abort said only that "a client" had caused it. Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Storage | One encoded `Annotations` in the start, the transaction's optional extension and the outcome. It is absent without labels or interventions, and is hashed only if present, so earlier blocks keep their hashes. | In the audit, each look-up and stream would have to read audits. In the input, labels would change digests and replays. |
| A repeated start with other labels | The first ones stand, as for deadlines. | A comparison would change the stored digest of a start. |
| Subjects | One list for cancellations, terminations and resolutions | The error message misses a cancellation that a commit overtakes. The record has only resolutions that add a choice, which `send` does not. |
| Forwarding | The first node replaces the request's subject by the token's. The leader trusts a node's certificate. | Forwarding the token would prevent merging the writes of several callers. |
| Pages of an export | A position is a shard and an address, and a page ends after 2 MiB. | Whole shards, as for counters before, are unbounded with values of 64 KiB. |
