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

No rule of a node can fix that. Let the subject be revoked at 12:00, and a token with the issue time 13:00 be first used at 14:00. It was created either at 11:00 by a clock that was
2 hours fast, and must be refused, or at 13:00 as the replacement, and must work. The signer has the same files and the same clock reading in both executions, and the nodes get the same requests.
Only another interface separates them: a revocation that bans the subject forever, or a `token create` that asks the cluster. The first breaks the replacement of a
leaked token. The second fails when the cluster is down or not yet started. A counter in the credentials directory would miss every revocation that is made without that directory.
