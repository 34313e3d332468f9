# A restored cluster sent requests whose keys had changed

Found by two independent checks of [the first fix](idempotency-key-after-restore.md), by models.

[A later check](held-request-timeouts.md) changed the rules for timeouts, migrations and backups of version 3 that this entry describes.

**Symptom.** Payments ran twice after a restore if messages came in another order, a `tx.Go` depended on a timeout, a retry had another body, or
the source had raised its format version after the backup.

**Cause.** The first fix looked for a key that is equal in every execution. None exists. A program that pays once, for whichever message comes first,
needs a key that ignores the message. One that pays for each message needs a key that depends on it. Both have done the same up to their first fetch.
Likewise a request after a failure is a retry in one program, and the next payee's in another.

| Option | Assessment |
|---|---|
| Operation numbers until the first `tx.Go` or timed wait | Needs no care at the upgrade. But a loop that skips an invalid message then pays twice after every restore, and nothing shows it. |
| The next request takes an unprocessed ID | Two payees exchange their keys. |
| Hold every request after a restore | Safe, but the operator would have to send them all, including the few that are unsafe. |
| Use `--non-idempotent-requests` | Its default aborts transactions by a choice that nobody made, and sending a quote would also send the payments without keys. |
| **Hold the requests whose key may differ, for a decision of their own** | Chosen. |

**Fix.** The SDK states with each fetch how much of the record its ID depends on, and whether it can time out unnamed. The engine knows where the
backup's record ends, and which migrations and deployments have followed the restore. The leader holds the marked requests until
`resume --uncertain-keys`. The comparison of a retry's body now masks every result of `tx.Now()`. It only makes `send` safer, and no longer decides
whether the default pays twice.

**What remains.**

- The first request of a branch that both executions have counts as the same request. By the argument above, holding it would hold every contract that
  waits for a proof and pays. With another body, it can get the source's reply from an unsigned service that does not compare bodies. If the source
  sent it from another branch, or as a later request, it runs twice. See `TestKnownIssueFirstRequestTakesTheKeyOfAnotherAfterARestore`.
- A backup is the same whether or not a changed program was deployed after it. See `TestKnownIssueUnrepeatedProgramChangeChangesIdempotencyKeys`.
- A transaction of the backup without fetch IDs has a key that counts all operations. It is not held after untimed waits alone, although the source may have
  made more of them.

**A mistake.** The first version held such a transaction after every wait with a timeout, which stopped the contracts of the compatibility fixtures.
A timeout that cannot have passed yet cannot have fired in the source.

**Cost.** Restored transactions with such requests wait for the operator, or get an unknown outcome at their timeout, also where the key is in fact
unchanged. A few bytes per fetch in the step. No time was measured.

**Tests.** Those in `engine/uncertain_keys_test.go`, `TestRetryWithTwoTimesKeepsItsFetchID` and `TestRequestWithAnUncertainKeyWaitsForTheOperator`.
