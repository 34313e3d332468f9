# A restore chose to send although nobody had decided

Five known issues from [earlier checks](held-request-timeouts.md), by models, paid twice after a restore with default settings. Two further leads came
from the same checks. One issue and both leads are fixed. For the other four no rule can be right, so `resume` now asks.

## Fixed

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A transaction from before version 4 paid twice. | Its key counts all operations, and only some new answers made it uncertain. Any answer can change that count, even a message that the program skips. | Every new answer does. The restore notes that such transactions exist, so `resume` requires `--uncertain-keys` before their deadlines run. | `TestKeyOfVersion3IsUncertainAfterAnyNewAnswer` |
| Under `send`, a program got `ErrFetchFailed` for a non-idempotent request that the source may have sent. | A timeout and a 4xx counted only this cluster's attempts. | Both give `ErrOutcomeUnknown`, as for an idempotent endpoint. | `TestPendingRequestOfABackupHasAnUnknownOutcomeAtItsTimeout`, `TestRefusalHasAnUnknownOutcomeIfTheSourceClusterMayHaveSentTheRequest` |
| `resume` printed "Held requests" for requests that it had just released. | The count was that of the leader's last tick. A cancelled request also counted until its next retry. | The status asks the scheduler, and a request stops counting when its operation ends. | `TestRestoreSendsNoRequestWithoutADecision` |

## Indistinguishable histories

In each row, both sources have the same backup, and the restored cluster gets the same commands and writes. So it acts alike in both.

| Sending is right if the source | Sending is wrong if the source | Test |
|---|---|---|
| got the proof and paid | got the proof and a 402, and paid with a retry | `TestKnownIssueRetryInTheSourceIsPaidAgain` |
| got message 2 first, as the restored cluster does | got message 1 first | `TestKnownIssueFirstRequestTakesTheKeyOfAnotherAfterARestore` |
| kept its program | migrated to one that names the request | `TestKnownIssueUnrepeatedProgramChangeChangesIdempotencyKeys` |
| never saw the start that arrives in `running` | ran it | `TestKnownIssueStartThatIsRepeatedAfterARestoreSendsItsRequestAgain` |

No key derivation helps. The source has used two keys where the restored cluster sends one request, or has run code or a start that the backup lacks.
Only the service's records or the clients can tell.

Repeating the release does not help either, as a later check by a model showed with 20 of 20 payments under `--uncertain-keys=send`. The source may have paid before or after its migration, and
the repeated commands are the same for both. The engine holds these requests, but the manual called `send` safe. It now says to hold the endpoint.

## Decision

- The first `resume` refuses until each idempotent endpoint has a decision. `--idempotent-requests=hold` holds all of them, and is the documented step.
  `send` is the former default. `--endpoint-requests=ENDPOINT=send` could not serve for that, because it also sends uncertain keys.
- If a policy withholds requests, the state `running` requires `--abort-overdue`, which states that the clients have repeated their writes.
- The manual compared only the *waiting* transactions with the service's records. A transaction that still sleeps can have been paid too, so it now starts from those records.

| Rejected | Reason |
|---|---|
| Hold by default, without refusing | An unchanged runbook would succeed, and its contracts would wait until their deadlines. |
| Apply `unknown` to starts in `running` for some period | Every new transaction with such a request would abort, and a repetition can come after any period. Holding them until the operator confirms is what `timers_held` does. |

**What remains without a decision.** The previous release's command, with `--non-idempotent-requests` and no later flag, still implies `send`, with a warning.
The reproductions of [the first bug](idempotency-key-after-restore.md) use it, and require the commits of the left column without a further command. So it must send in the
right column too; see `TestKnownIssueResumeOfThePreviousReleaseImpliesSend`. The other implied decisions [are fixed](implied-send-after-restore.md).

**A mistake.** The first version also required `--uncertain-keys` for a transaction that had ended without any operation. The promise check found that.

**Cost.** Runbooks need one more flag. After the restore of a version 3 backup, ordinary contracts also wait for `--uncertain-keys`. Under `send`, a real refusal of a restored request is
an unknown outcome. A restore reads each open transaction once more. No time was measured.
