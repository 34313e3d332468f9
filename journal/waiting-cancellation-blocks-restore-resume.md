# A waiting cancellation blocked the resumption of timers

Found by an independent check of cancellations, by a model.

**Symptom.** A backup had an overdue transaction with a waiting cancellation and a suspended request. `restore resume --abort-overdue` was refused until the operator cancelled it again.

**Cause.** The leader completes such a cancellation only once timers run. The command starts them only once no overdue transaction waits for a request.

**Fix.** `mayBeDelayedByHold` omits suspended requests. Any other request, a step or a commit of the transaction still counts. `Apply` is unchanged.

**Test.** `TestSuspendedRequestDoesNotBlockResumptionOfTimers` failed before.

**Not done.** `tx describe` and the console do not show a waiting cancellation.

## A suspended request to the held endpoint

Found by an independent check of clients and connectors, by a model.

**Symptom.** The command was still refused if the restore held the endpoint of the suspended request.

**Cause.** The leader counted that request as held, and any held request makes all overdue transactions count.

**Fix.** A request that a logged cancellation suspends is not counted, since no decision would send it. The job updates that at each check, within 5 s. The original case then resumed, and its transaction was cancelled.

**Test.** `TestSuspendedRequestIsNotCountedAsHeld` failed before.
