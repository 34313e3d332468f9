# Holding a request aborted contracts and changed keys

Found by an independent check of [the holds](uncertain-idempotency-keys.md), by a model. Each symptom showed in 10 of 10 contracts.

| Symptom | Cause | Fix |
|---|---|---|
| Freight contracts with a quote timeout aborted after a restore. | Every unnamed request with a timeout was held, and its timer ran. The example and the promise check had been given request IDs, which hid that. | A timeout alone makes no key uncertain. Both programs are unnamed again. `resume` requires a decision once a key is uncertain. |
| `send` paid twice. | The held request timed out, and its retry took the next key. | A timer that fires during a hold only stops. The leader's claim ends the hold and restarts the timer, so a decision does no work per request in its entry. |
| A migration after the restore aborted every contract under `unknown`. | It made all further keys uncertain. | In `running` it does so only if the transaction may be behind the source, and then returns the group to `hold`. |
| `send` paid twice after a second restore, or a repeated deployment. | The restore guessed the source's key derivation. | Starts by clients and by programs have separate flags. The operator states a raise with `--repeat-upgrade`. |
| A named retry after a 402 paid twice. | Only a timeout kept the key. | None. Keeping the key was [undone](overdue-held-requests.md). |
| A transaction of version 3 that branched on `tx.Now()` paid twice. | Readings did not make its keys uncertain. | They do in `timers_held`, where the source's work is repeated. |

**What remains.** `--endpoint-requests` holds all requests to an endpoint, and avoids each of these. The default does not.

- One source does nothing after its backup. Another gets a 402, and pays with a retry. Both have the same backup and lead to the same
  first request, which must be sent for the first and not for the second. The retry cannot keep its key: a service that stores the 402 would
  refuse an unchanged program forever. A retry with another body cannot be distinguished from the next payee's request. The removed hold covered
  that case after a timeout. See `TestKnownIssueRetryInTheSourceIsPaidAgain`.
- An earlier SDK issues the same operations for a program that always reads a map before it pays, and for one that reads it only when late. Holding
  both in `running` would stop ordinary contracts whose proofs arrive for the first time. [A later change](restore-requires-decisions.md) holds both.
- A transaction's deadline, and the timers of its other branches, still run during a hold.

**Wrong guesses.** The random test showed that `send` is unsafe for a transaction of version 3 that depends on the time, even if all writes are repeated in
order. The manual now lists that condition. The first version of that test passed without the hold of later requests, because its source always finished and so
had used every key.

**Cost.** One claim in the log per held request, and a few bytes of state per fetch with a timeout. No time was measured.

**Tests.** `TestRandomRestoresPayNothingTwice` runs a source and a restored history with different orders, timeouts and faults against one mock bank, for
seven programs. It uses the engine and the SDK, with a model of the leader. The other tests are in `engine/held_requests_test.go` and `engine/uncertain_keys_test.go`.
