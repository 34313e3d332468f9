# A cancelled transaction was still open

Found by independent checks of the clients and of recorded histories, by a model.

**Symptom.** After a successful `Cancel`, `Lookup` returned `open`, and a replacement that needed the same funds in another group could abort.

**Cause.** The leader answered when the home had applied the cancellation, before the participants had released.

**Fix.** A cancellation, also a duplicate, is answered once the outcome is recorded. After 5 s without one it fails with `outcome_unknown`.

**Cost.** A round trip to the participants. If one is unreachable, the answer, and that of the other writes in its batch, takes the 3 s until `release_pending`.
`TestCancellationOvertakesAnswerToReservation` relied on the early answer. It now waits until the cancellation is applied, and checks the answer later.

**Test.** `TestCancellationIsAnsweredWithItsOutcome`.
