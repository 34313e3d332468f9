# Retired credentials kept working

Found by an independent check of suspected defects and a review of the documentation, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a replacement and a renewal, the previous `node.pem` deployed an executable. | Every verified certificate was trusted until its expiry. | Each node writes the time of its certificate into the registry. Earlier ones of its slot are refused in handshakes and on open API connections. | `TestRenewalRetiresThePreviousCertificate` |
| `token revoke FILE` reported success on another cluster. | The token's cluster ID was dropped. | The command compares it first. | `TestTokenOfAnotherClusterIsNotReportedAsRevoked` |
| A token from a fast clock survived the revocation of its subject. | Its issue time was later than the revocation. | A token is refused before its issue time, and a revocation has at least the cluster's time. So a token that has worked is covered. | `TestTokenIsRefusedBeforeItsIssueTime` |

`cluster replace` cannot retire the certificate by its own time: the new one may have been issued before it. Letting the node announce
its certificate needs no command, and also covers a new machine at the same address. A replacement that reuses the old `node.pem`
retires nothing, because both machines then have the same key.

Costs: after a renewal, the requests on a node's old connections are refused once with `unavailable`. A token from a clock that is more
than 2 s ahead does not work at once.

Still open: such a token becomes valid at its issue time although it was created before the revocation. Tokens are signed without a
node, so it is byte for byte what a correct clock would issue later (`TestKnownIssuePostdatedTokenOutlivesTheRevocationOfItsSubject`).
