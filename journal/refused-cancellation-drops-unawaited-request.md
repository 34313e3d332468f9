# A refused cancellation drops the request of an unawaited branch

Found by an independent check of clients and connectors, by a model.

**Symptom.** After a message, a program starts a branch that sends a request and then fails. It takes 12 free locks and returns without waiting for the branch.
Without `Cancel`, 100 of 100 abort. With it, 54 to 69 of 100 commit, and the request is never sent. A slow endpoint could cause the same outcome.

**Cause.** The request is suspended, and [a free lock does not count as winning a race](unawaited-branch-lets-cancellation-overtake-message.md) against it. Neither do reads and `Now`.

| Failed attempt | Result |
|---|---|
| Cancel whenever a step withdraws a suspended request | Fixed the test. A cancellation overtook a message in `TestCancellationFollowsMessageWithUncontendedLock` and `TestMessageBeforeCancellationWinsRaceAgainstFailingRequest`. |
| Do so only for a non-idempotent request | Fixed the test, and the earlier cancellation tests passed. On real processes, a cancellation overtook the message in 102 of 200 runs of a program with an unawaited notification and one lock, against 0 of 200. |

The two programs differ only in whether the reply would have preceded the return, which the log cannot show for an unsent request. Sending it would [let payments leave](cancellation-lets-payments-leave.md).

**Still open.** `TestKnownIssueRefusedCancellationDropsUnawaitedRequest`.
