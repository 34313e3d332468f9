# A cancellation overtook a message during an internal wait

Found by an independent check of clients and connectors, by a model.

**Symptom.** Without any fault, `Send` and then `Cancel` aborted a transaction that the message would have committed.

| After the message | Cancelled before (the check's figures) | After the fix |
|---|---|---|
| `Get` of a busy counter of the home group | 92 of 206 | 0 of 206 |
| `Reserve` that waits for other outcomes | 24 of 194 | 0 of 194 |
| A poll with `After(0)` | 11 of 400 | 0 of 400 |
| A signed endpoint answers 404 | 20 of 20 | 0 of 20 |

**Cause.** The gate assumed that the home group answers at once, and that every retry follows a failure of the endpoint.

**Fix.** Every kind of pending operation was examined. `AwaitsInternalAnswer` and `fetchRetry.hasInternalCause` add the missing waits, within the existing bound of 2 s.

| Operation and state | The gate waits |
|---|---|
| `Now`, `Random` | Never pending |
| Read or reservation behind a prepared or undecided transaction | Now also in the home group |
| Any answer that the home group has deferred for its budget | Now; found by reading |
| Select with a wake-up, a scan, a fence or a remote owner | As before |
| Select whose timer is due, or whose timeout awaits confirmation | Now, unless a restore holds the timers |
| Select or sleep whose time has not come | No |
| Free lock | As before |
| Contended lock, even with a due timeout | No: the waiter could get the lock of a cancelled holder |
| Fetch that confirms a final 4xx, or whose attempt was revoked | Now, if it follows a message and is not suspended |
| Failed, held or suspended fetch | No |

A confirming attempt does not count as queued work. Otherwise it would also leave for a transaction without a message, which is cancelled regardless.

**Cost.** Cancelling a reader that an unreachable group's prepare blocks takes 2 s. During the added waits, as during any other, another branch can get a contended lock or a later message.

**Tests.** These failed before: `TestCancellationFollowsMessageWithBlockedLocalOperation`, `TestCancellationFollowsMessageWithExpiredTimeouts` (local key), `TestCancellationWaitsForConfirmationOfTimeout`,
`TestCancellationFollowsDeferredLocalAnswer` and `TestCancellationWaitsForConfirmationOfRefusal`. The revoked attempt has no test of its own.
