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
| The branch's number among all children of its parent | Changes if an earlier `tx.Go` depends on a timeout. |
| **The endpoint, the branch's position, and its earlier fetches from that endpoint** | Chosen. Positions restart at each `tx.Wait`, and batches of branches that do not call the endpoint are not counted. |

**Fix.** The SDK derives a fetch ID so. The engine stores it in the pending operation and in the choice, where an audit finds it. Repeating an
equal request that timed out unprocessed reuses its ID, because the first attempt may succeed after a restore.

A transaction's first step decides whether it uses fetch IDs. Deciding per fetch would have extended the fix to migrated transactions. But a
backup, a migration, a payment and a restore would then pay twice even in a program without branches. A migration that would change a recorded
or pending fetch ID is refused, since a later fetch could otherwise get that key. The ID of a cancelled fetch is not compared.

The worker protocol stays 2. Nodes of the previous release ignore the new fields, so a rebuilt program runs during a rolling upgrade.

**What remains.** One branch receives a message, sends a request that depends on it, and the messages return in another order. If the program pays
once, for whichever comes first, the key must not depend on the message. If it pays once per message, the key must. Both programs have done the same
up to their first fetch, so no derivation is right for both. The default never makes more payments than the source could.
`Endpoint.WithRequestID` lets the second program state its identity.
`TestKnownIssueReorderedMessagesOfOneBranchExchangeIdempotencyKeys` shows the default.

**Cost.** 9 bytes per fetch in the step and in the record. The fix needs a rebuilt program and format version 4.

**Tests.** Those in `fetch_identity_test.go`, and `TestRequestsKeepTheirKeysAndBodiesAcrossARebuildAndARestore`.
