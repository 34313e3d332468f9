# Review of the remaining limits and of the checks

A language model that had written none of this code reviewed it against the third release (`28262a5a`). It read the arguments, the tests and the manual.
No person has checked these verdicts.

## Known issues that became limits

Each argument holds, and a test asserts the value, unless the last column says otherwise. Tests marked B exist only in the bridge's commit. CI ran none of them before the review.

| Former issue | Test, without its prefix | Manual | Remark |
|---|---|---|---|
| A retry beside awaited work during `Cancel` | `FailedRequestIsRetriedBesideAwaitedWork` | api | |
| A long wait hides a refusal | `RetryOfLongCancellationGetsRefusal` | api | |
| A delayed lock request behind a later holder | `DelayedRequestTimesOutBehindALaterHolder` | guarantees | |
| A delayed wait misses an expired message | `DelayedWaitReceivesAMessageOnlyIfItArrivesWithinTheTTL` | guarantees | Impossible only for unbounded delays. Short ones worked, so this is a trade-off, as the changelog says. |
| A late withdrawal or a rejection hides a message | `LateWithdrawalReachesOnlyTheRemainingWaits`, `RejectedMessageIsAvailableFromItsReturn` | guarantees | It holds only for waits that began before the return. A later `Until` missed the message too, which is fixed. |
| A long search ignores a withdrawable grant | `LongSearchWaitsForAWithdrawableGrant` | | Fixed instead |
| A cancelled wait reorders its message | `MessageOfACancelledWaitFollowsLaterOnes` | sdk | |
| A sender's home is unreachable | `UnreachableHomeOfASenderDelaysMatchingReceivers` | guarantees | |
| The default TTL waits for a group | `DefaultTTLWaitsForAnUnreachableGroup` | inspection | |
| A full buffer refuses a subscribed publication | `FullBufferRefusesASubscribedPublicationUntilItHasSpace` | configuration | It asserts the admission. `PublicationRefusedByFullBufferReachesRemoteWaiterAfterRetry` asserts the delivery. |
| One message per round trip | `CompetingSelectsAcrossGroupsReceiveInOrder` | sdk | |
| A payment of a restore's source has no record | `StartThatIsRepeatedAfterTheReleaseIsHeldByItsID` | backup | It asserts the case with a record. |
| An unconfirmed refusal | `GenuineRefusalKeepsAFailureCertain` | | Gone: requests with effects reuse no HTTP/1.1 connection. |
| A signed reply without its ignored body | `SignedReplyWithoutItsIgnoredBodyStaysUnverified` | operations | The review added the limit to the manual. |
| `node init` on a whole lost cluster | An expected failure | known-issues | Open until an archive exists |
| IDs without a digest | `ExpiredIDWithoutDigestIsRefused`, `MessageIDWithoutDigestIsRefused` | api | |
| Values that format 3 destroyed | `LostValuesOfFormat3GiveNoWrongResult` | upgrade | |
| Logs of format 3 with misreads | `UnprovenLogIsRefused` (B) | upgrade | |
| The TTL of a message of format 2 | `ExportExtendsUnclearTTLOfVersion2` (B) | upgrade | Impossible only without its history row |
| The time of a message of format 2 | **None found** | upgrade | The same |
| Changed types in worker protocol 1 | `Protocol1NeedsADeclarationOfUnchangedTypes` | releases | |
| The order of releases in format 3 | `RollbackOrdersDeploymentsByFirstActivation` | releases | The review added the limit to the manual. |

## Loosened checks

The review read the changes to both checkers, the changed numbers in the surviving fault tests, and the names of the deleted tests, of which it opened seven.
It found no added skip, no changed seed and no raised time limit, except that restored deadlines get the half of their remaining time that the new rule gives them.
The deleted tests concern deleted mechanisms, or have successors. These checks accepted more than their rules require, and all but the last are corrected:

| Check | Accepted | Now requires |
|---|---|---|
| Promise check, `checkStateHashes` | Any hashes during a conversion | One hash per index and format |
| Simulator, `checkCommit` and `checkDeadlines` | A passed deadline after any claim with effects | That such a request was unresolved or possibly processed at the deadline. The transaction then stays open only for an answer, while it can advance as under `Cancel`, or if it forbids aborts and has the default deadline. |
| Simulator, `checkAbort` | A panic without an attested completion after any such claim | That a request was unresolved at the panic's step, or that the transaction was protected |
| Simulator, `mayHaveDisabledCancellation` | The refusal of a `Cancel` of any finished script that contains the instruction | That a replay of its record reaches it, and that a logged step or migration has reported it |
| Simulator, `listTimedReceives` | Any order after a restore for a wait that has rejected a message | The order of other waits, by the timeout of its first request |
| `TestValuesMeanWhatEncodingJSONSays` | 10 valid inputs of 60, instead of 10 of 40 | Justified: `null` for a number is now invalid. |

The review had first demanded an unresolved request at the deadline. That is stricter than the manual, by which a program also runs on if the reply has just preceded the deadline.
The corrected checks found no violation in seeds 1,300,001 to 1,300,400. Of those, 14 had a deadline after a request, 2 a restored wait with a rejection, and none an abort after a held panic;
scripted schedules reach all three. The checks of overdue transactions and of panics each have a new planted bug. Those of commits, refusals and restored waits have none for their new conditions.

The promise check releases endpoints with empty lists, so it does not test the booking of a source's payments. `TestRestoreBooksEachPaymentOnce` does.

## What the models missed

Random client programs on real processes found three wrong answers, none of which needs a crash:

- `Cancel` overtook an acknowledged message in about a quarter of the runs if `After(0)` followed on a key of the same other group.
- After 60 s of downtime, `Until` fired 29 s late, because its time was compared with the lagging timer clock. Each owner now converts it.
  Converting it in the home group would end waits early if that group hears of the resumption late.
- `Until` missed a timely message that an abort had returned before the wait. The reference model had the same rule, so the comparison passed.

Restore drills showed that a backup cannot reveal the source's later aborts. Repeating them as cancellations is not enough, because a booked payment makes those fail.
`restore release --book-only` therefore stops between booking and sending, where `Terminate` can end such a transaction. Two related known issues remain.
