# A cancelled receiver gets the message of its cancelled holder

Found by an independent check of the core, by a model. It is open.

**Symptom.** One transaction holds a message of another group's key, and a second waits on that key. One `Submit` cancels the waiter and then the holder.
On real processes, the waiter got the message, sent an idempotent payment and committed in 9 and 10 of 10 runs.

**Cause.** The waiter's cancellation waits for a barrier from the owner, and the holder's abort precedes that barrier.
The returned message keeps its accept time, so `checkLateMessage` takes it for one that preceded the cancellation.

| Failed attempt | Result |
|---|---|
| Compare the [return time](expired-wait-gets-returned-message.md) with the cancellation request, with or without the margin for clock skew | The waiter still commits. |
| Count a recently returned message as late | The waiter is cancelled. But a cancellation then overtakes a message whose holder's abort was reported before it, while the grant is in transit. |

The second attempt breaks the order of acknowledged calls, which is promised. The order within one `Submit` is not. Await the waiter's cancellation first.

**Test.** `TestKnownIssueCancelledReceiverGetsTheMessageOfItsCancelledHolder`.
