# Limits of waits, cancellations and replay that have no fix

A model examined each limit that the records had left. Most arguments give two runs that the deciding group cannot tell apart, and that need different answers.
An independent review, by a model, accepted them, except those on expired messages and on the data of formats 2 and 3: they exclude only a complete fix.

## A request leaves during `Cancel`, while another branch has work

The home can send the request, withhold it or abort.

- **Abort** overtakes the other branch's earlier message, which may commit the transaction without that request (`TestCancellationFollowsMessageBesideFailingRequest`).
- **Withhold** was tried again, for only the requests that cannot have been processed: `permitsClaim` refused them under a requested cancellation. All tests of cancellations passed. But a throttled payment then lost its race against a sleep,
  and the program failed by itself where it commits without the `Cancel` (`TestThrottledRequestLosesNoRaceDuringCancellation`). [Two releases](cancellation-suspension-changes-outcome.md) had tried to list such races.
- **Send** remains. The `Cancel` has not returned yet, and the result is that of one which arrived after the request: a refusal, or with `AllowAbort` an abort that lists the request.

Whether the program needs the request shows only after the other branch's work, and the log is equal until then.

## A cancellation breaks a deadlock after its confirmation

In run A nothing follows the confirmation, and the victim must fail. In run B a member in another group is terminated just after it has confirmed its wait. The victim's home has the same messages, and a further round only moves that moment.
To separate them, a confirmation would have to delay that member's `Terminate`, deadline and timeouts until the victim's group has answered, which guarantee 5 forbids. The deadlock did exist at the confirmation.

## A replica that is skipped dissents

A slow replica, or one that catches up, cannot be told from one that has crashed, and a group must commit with two crashed. An excluded replica does answer. But its dissents are equal whether it is damaged or the program is
nondeterministic only there. Honoring them would let one damaged replica abort every transaction.

## A delayed wait misses an expired message

For an unbounded delay the owner [needs unbounded storage](owner-decides-waits.md). For a delay within the clocks' error, a wait that began just before the expiry and one that began just after it have the same request, and the second must not get the message.
A fix exists only for the delays between those bounds. The third release had it, with margins, barriers and eviction, and about twenty known issues. [A simpler form](copies-of-expired-messages.md) now covers them.

## A delayed lock request meets a later holder

The owner must grant the later request, because it cannot tell whether an unreachable group has an earlier one, and it cannot revoke that grant. Waiting without a timeout [was tried](delayed-lock-requests.md), and caused more wrong timeouts.

## A granted message returns late

While the receiver's home is silent, it has consumed the message in run A, and returns it in run B. Another receiver must not get it in A. Making that receiver wait would spread the outage or the pause to a group that is not involved, without a bound.
So it times out or takes later messages, also in B.

## Data of formats 2 and 3

Those formats did not store a message's time, whether its TTL was the default, the digest of a start, or the order of first activations. States that differ only in them have equal exports. The bridge takes the time and the TTL of a client's message
from the history, and the importer [narrows those of the others](ttl-of-converted-messages.md).

## A long `Cancel`, and a signed reply that is cut

A call can end before a cancellation that [has no bound](cancellation-in-apply.md), so `outcome_unknown` is its only true answer, and a retry gets the refusal. The signature of a reply covers its body, so a cut reply equals a forged one.
