# The error of a transfer depended on the order of a loop

Found by an independent tester, a model.

**Symptom.** Transfers of 60 and 50 from a reservation of 100, in a loop over a Go map, aborted 86 to 94 of 200 transactions with
`replay_mismatch` instead of `reservation_exceeded`, and raised `dissent`.

**Cause.** The error named the requested and the remaining amount, and replicas attest the message.

**Fix.** It names the reserved amount instead. The errors for a negative amount and for the empty key name no amount. The cost is a less detailed message.
The test is `TestErrorOfTransfersDoesNotDependOnTheirOrder`.

**Still open.** If two entries fail for different reasons, the first decides the error (`TestKnownIssueDifferentErrorsOfTransfersDependOnTheirOrder`).
The SDK cannot fix that. With the amounts -1 and 101, a replica that visits -1 first returns at once, so it makes the same calls as for a map with only -1,
which must give `ErrNegativeAmount`. The other order makes the same calls as a map with only 101, which must give `ErrReservationExceeded`.
Either order aborts, so only the code and the count of mismatches are wrong. The remaining options were rejected: one error for both causes breaks `errors.Is` and old records,
accepting different errors in the attestation weakens the replay check, and a rule in `reprise vet` would refuse every such loop that the SDK's manual permits.
