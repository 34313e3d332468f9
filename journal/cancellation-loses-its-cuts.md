# A move or a conversion let a later message beat `Cancel`

**Found by** an independent test of the conversion, by a model. Reading the code gave three more ways in a move.

**Symptom.** A transaction with a pending `Cancel` committed with a message that its owner had accepted after learning of the cancellation.

**Cause.** A cut is a position in one group's log, and nothing kept both sides of that comparison:

- An export had only the cancellation's time. A move dropped the cuts of a moving transaction, and began the cancellation anew if a check was unfinished.
- A moved message got a new sequence, so [an earlier fix](cancel-overtakes-moved-message.md) counted all of them as early.

**Fix.** A cancellation is exported whole, and only its unfinished checks are repeated. A message that is copied or moves keeps its origin: the group that has accepted it, and its sequence there.
It is compared with the cut of that group, after any number of moves. That replaces the table of moved shards and the separate transfer of cancellations.

| Option | Assessment |
|---|---|
| Compare times everywhere | After an outage a home's log time can lag without a bound, so `Cancel` could overtake an earlier message. |
| Translate the cuts in each move | Any group may have a cancellation that will wait on the shard later, so the work has no bound. |
| A history of moves per shard | An added group lacks it, and the translated sequences of channels need a table each. |

**Rows of format 5.** The pinned bridge exports only the time. That orders the cancellation exactly among the messages of its home, because both times are from one log, so the import derives that cut.
For another owner no fix is possible. In run A it has accepted a message before the `Cancel` while the home's time lagged, and in run B after learning of it. The rows are equal, and A forbids the abort.
Such an owner therefore learns of the cancellation anew, as one does that the transaction has not waited for yet.

**Cost.** Up to 9 bytes in each copy of a publication and each moved message, and 12 bits in a grant between groups.

**Tests.** On real processes: `TestMoveLetsNoLaterMessageOvertakeCancel`, and the paused transactions of `TestDataOfEarlierReleasesOpensWhole`.
In the engine: `TestMovesKeepTheOrderOfMessagesAndACancellation`, `TestMoveKeepsTheCutsOfAnUnfinishedCheck`, `TestConversionKeepsTheOrderOfMessagesAndACancellation`.
