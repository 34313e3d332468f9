# A reservation waited for an unrelated group

**Found by** an independent check of the core on real processes, by a model.

**Symptom.** A finished transaction held a counter's funds, and could not commit because another of its participants was down. A transaction that involved only the healthy group
got no answer to `Reserve`, and aborted with `deadline`. The previous release refused that reservation at once.

**Cause.** [The wait for undecided holders](reservation-and-undecided-holder.md) had no limit.

**Fix.** Such a wait ends with `insufficient_funds` after 1 s. Later reservations ignore all marks that were older than it, so only the first ones of an outage wait.
The refusal is correct, because a reservation gets into this queue only once its holders are known to have been undecided after its request.
A timer for each finished transaction was rejected, because every commit would pay for it.

**Cost.** A decision that takes over 1 s, as during a change of leader, can now refuse a reservation that its outcome would have covered.

**Tests.** `TestReservationDoesNotWaitForAnUnreachableParticipantOfItsHolder` failed before. `TestReservationWaitsForTheUnreachableHomeOfAReportedCredit` keeps the wait for a reported commit.
`TestUndecidedCreditOfAnyHomeDelaysOnlyReservationsThatItCovers` required the wait after 2 s of the outage, which was this bug. It now checks after 0.5 s.
