# A restore changed idempotency keys

Found by an independent check of backups, by a model.

**Symptom.** After a documented restore, 20 of 20 payments ran twice, and 40 of 40 branches got another request's reply.

**Cause.** The key was a hash of the operation number. That counts all operations of all branches, so it depends on the order of the
choices that the restore has discarded.

| Key from | Assessment |
|---|---|
| The body, as the report suggested | Pays twice if the body contains `tx.Now()`. |
| The last message that the branch received | Pays twice if a timeout fired in the source, or if two awaited messages change their order. |
| The call site | Changes with each rebuild. |
| The branch's number among all children of its parent | Changes if any earlier `tx.Go` depends on a timeout. The chosen key has that flaw only since the last `tx.Wait`. |
| **The endpoint, the branch's position, and its earlier fetches from that endpoint** | Chosen. Positions restart at each `tx.Wait`, and batches of branches that do not call the endpoint are not counted. |

**Fix.** The SDK derives a fetch ID so. The engine stores it in the pending operation and in the choice, where an audit finds it. Repeating an
equal request that timed out unprocessed reuses its ID, because the first attempt may succeed after a restore.

A transaction's first step decides whether it uses fetch IDs. Deciding per fetch would have extended the fix to migrated transactions. But a
backup, a migration, a payment and a restore would then pay twice even in a program without branches. A migration that would change a recorded
or pending fetch ID is refused, since a later fetch could otherwise get that key. The transaction also keeps the IDs of its cancelled fetches for that (`TestMigrationKeepsTheIDOfACancelledFetch`).

The worker protocol stays 2. Nodes of the previous release ignore the new fields, so a rebuilt program runs during a rolling upgrade.

**What no derivation solves.** Reordered messages, a conditional `tx.Go`, a retry with another body and a release still change keys.
See [uncertain-idempotency-keys.md](uncertain-idempotency-keys.md).

**Mistakes in the first version.** An independent check, by a model, found these.

| Mistake | Correction |
|---|---|
| Only the next fetch of the same branch reused an unprocessed ID. Retries from a queue, in a new round of branches, or with a new timestamp paid twice. | All unprocessed IDs are kept, pass to the parent at `tx.Wait`, and also match with the time masked. Giving one to *any* next request would exchange the keys of two payees. |
| A migration to an earlier SDK returned to operation numbers. | It is refused. |
| An attestation took a migrated request with invalid UTF-8 for a new one, and aborted after a payment. | Its task states how many operations were issued. |
| This file claimed that the default never makes more payments than the source. | The conditional branch disproves that. |

**Cost.** 9 bytes per fetch in the step and in the record. The fix needs a rebuilt program and format version 4.

**Tests.** Those in `fetch_identity_test.go` and `fetch_retry_test.go`, and `TestRequestsKeepTheirKeysAndBodiesAcrossARebuildAndARestore`.
