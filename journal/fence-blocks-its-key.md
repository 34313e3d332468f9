# A fence blocked its whole key

**Found by** two independent checks of the fences, by models.

**Symptom.** While the home of an undecided sender was down, all receivers of the key waited: on a topic always, on a channel once one
of them matched the message or an entry's scan budget was spent. A sender of format version 3 with an unreachable participant did the same.

**Cause.** A fence was a position in a key, apart from the messages and their filters. A second index only decided when it began to block.
A home with format version 3 cannot withdraw it.

**Fix.** A fence is now a listed message without a payload, so the ordinary search finds it. Subscribers get a copy, and then the commit or
a discard. A waiter gets a message if each is the other's earliest match (`matching.go`), so only those wait whose answer may depend on the fence.
That removed latent fences and suspended expiries. A home with format version 3 gets no fence, and so keeps that version's order.

**Cost.** A message record per fence, and two messages per subscriber for a program's publication from another group. Behind a
blocked waiter, another one whose own fence has gone waits for a sweep, 50 ms later. A subscriber with format version 3 still stops at a fence.
The effect on throughput was not measured.

**Tests.** `TestBlockedReceiverDelaysNoOtherFilter`, `TestBlockedReceiverKeepsItsPriority`, `TestUnreachableHomeOfAPublisherDelaysNoOtherFilter`,
`TestDisjointFiltersNeedNoScanBudget` and `TestUndecidedSenderOfVersion3DelaysNoReceiver`. `CheckInvariants` now requires that no waiter
is left with a possible match. With simulator seed 574, that found a missing wake-up in the first version of the fix.

**Rejected: no fence, and a commit is reported once its owners have applied it.** A commit is also visible through its other effects. A
transaction that has received its message from one group could then time out on its message to a second, which one group never allows.

**Why a matching receiver must wait.** Take a home that commits, reports and is then cut off, and one that aborts and is then cut off. The
owner's log is the same in both executions. The receiver must get the message in the first and must not in the second.

**Still open.** Competing tentative grants take one message per round trip
(`TestKnownIssueCompetingSelectsAcrossGroupsTakeOneMessagePerRoundTrip`), because the second receiver's message depends on the first one's
decision. Binding each `Select` to one owner before any message is assigned could overlap the round trips. It needs a guarantee that a
message will remain, and does not cover waits that can be cancelled. It was not tried.
