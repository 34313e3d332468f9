# The error of a transfer depended on the order of a loop

Found by an independent tester, a model.

**Symptom.** Transfers of 60 and 50 from a reservation of 100, in a loop over a Go map, aborted 86 to 94 of 200 transactions with
`replay_mismatch` instead of `reservation_exceeded`, and raised `dissent`.

**Cause.** The error named the requested and the remaining amount, and replicas attest the message.

**Fix.** It names the reserved amount instead. The errors for a negative amount and for the empty key name no amount. The cost is a less detailed message.
The test is `TestErrorOfTransfersDoesNotDependOnTheirOrder`.

**Still open.** If two entries fail for different reasons, the first decides the error. No text can hide that, so `reprise vet` would have to
refuse such loops. `TestKnownIssueDifferentErrorsOfTransfersDependOnTheirOrder` shows it.
