# How long a message's ID is a duplicate

## Problem

The starting design deduplicates a message until its TTL. The promise check on ten machines found one impossible choice among 82,830: a contract received a
message with a TTL of 200 ms about 1.2 s after that had ended. The client had sent it once, during a partition. A node abandoned one forwarding attempt, and a later one was acknowledged.

Two other writes that the same node had abandoned in that second took effect at about the same log time. So TCP probably delivered the abandoned requests after the partition, and the
leader accepted the message as new. There is no packet capture. A client's own retry after a lost acknowledgment has the same effect, and the message could be consumed twice.

## Options

| Option | Verdict |
|---|---|
| Reset a cancelled connection | Not built. It narrows the window, and does nothing about retries or a paused node. |
| A later expiry time in the receipt | Not built. It would change the result of `Apply`, and would not cover the receipts that are already stored. |
| Count a receipt until an hour after its expiry time | Chosen. Only the leader's look-up and the deletion of receipts change. |

An hour exceeds the time for which Linux retransmits, and any likely retry period. A client that reuses a message ID on purpose has to wait that much longer.

The same check on ten machines then had no violation. For so rare a race that is weak evidence; `TestDelayedAttemptAfterTTLIsDuplicate` fails without the change.
