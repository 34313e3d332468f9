# Cancel overtook a message that moved

Found by an independent test, by a model. A transaction aborted although its next message had been acknowledged before the cancellation. The shard of
that message had moved to the home while the cancellation awaited a step.

## Cause

A cancellation compares a message with the cut of its owner, a position in that group's log. A move gives messages new sequences in the target, and they
followed any cut that the target had already reported. The move corrected only transactions with a hold in the shard, but a later wait has none yet.
Publications and targets other than the home had the same defect.

## Fix

Each group records the highest sequences that a shard had at its last move, and whatever is at or below them precedes every cut. A moving transaction
drops its cuts, because an added group has not seen earlier moves.

Renewing the target's cut after each move was rejected: a long resize would let the later messages of all its keys delay a cancellation.

## Tests

`TestCancelDoesNotOvertakeAMessageThatMoves` (real processes), `TestCancellationOrdersTheMessagesOfAMovedKey`.

## Cost

At most 4,096 rows per group, and one look-up per grant in a cluster that has moved a shard.
