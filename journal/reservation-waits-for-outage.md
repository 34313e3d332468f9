# A reservation waited for an unrelated group

**Found by** an independent check of the core on real processes, by a model.

**Symptom.** A finished transaction held a counter's funds, and could not commit because another of its participants was down. A transaction that involved only the healthy group
got no answer to `Reserve`, and aborted with `deadline`. The previous release refused that reservation at once.

**Cause.** [The wait for undecided holders](reservation-and-undecided-holder.md) had no limit.

**Fix.** Such a wait ends with `insufficient_funds` after 1 s. Later reservations ignored all marks that were older than it.
The refusal is correct, because a reservation gets into this queue only once its holders are known to have been undecided after its request.
A timer for each finished transaction was rejected, because every commit would pay for it.

**Cost.** A decision that takes over 1 s, as during a change of leader, can now refuse a reservation that its outcome would have covered.

**Tests.** `TestReservationDoesNotWaitForAnUnreachableParticipantOfItsHolder` failed before. `TestReservationWaitsForTheUnreachableHomeOfAReportedCredit` keeps the wait for a reported commit.
`TestUndecidedCreditOfAnyHomeDelaysOnlyReservationsThatItCovers` required the wait after 2 s of the outage, which was this bug. It now checks after 0.5 s.

**Second fix.** A later independent check, by a model, kept finishing such credits during the outage. Each brought a new mark, so every reservation waited 1 s, and a transaction with twelve missed its deadline of 10 s.
A new reservation now waits for no mark while its counter has an overdue one. That case commits after 1.06 s, and `TestFurtherUndecidedCreditsDelayNoReservation` failed before.
Meanwhile an undecided credit of a healthy transaction to that counter is not awaited either. Omitting only the marks with an unreachable participant was rejected,
because the owner of a counter does not know the participants of another group's transaction.
