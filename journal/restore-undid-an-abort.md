# A restore undid an abort that a client had seen

The timeout of 0.4 s [has been removed](abort-waits-for-its-own-log.md).

**Found by** the project's own records, which had accepted it as a limit.

**Symptom.** A client sees a payment abort, and starts a replacement. A restore returns to a cut before the abort, so both transactions pay. Even an exact restore did that, unless the client had called `WaitForArchive`.

## Aborts that the cut can have

An abort is now reported only once the cut has it, if the cluster has an archive and an endpoint with effects. The transaction stays in the phase in which it awaits its participants, so
every way of reporting waits, and no commit does. Its holds are released at once.

| Option | Result |
|---|---|
| A payment waits until all groups have reached its time | Rejected earlier for its cost. It is no fix either: clients repeat the replacement's start, even if the source never paid it. |
| The client libraries call `WaitForArchive` | It misses other processes, the JSON API and the SQL copy. |
| The nodes hold each answer with an abort | A batch of a stream would delay its commits too. |
| The abort waits for the cut, for up to 3 s | Built first. In at least 13 of the simulator's schedules with an archive, a deadline's outcome was over 500 ms late. |
| **The same, for up to 0.4 s** | All 190 schedules pass unchanged. |

**While the archive lags, no fix exists.** In run A the archive is unreachable from time t, a deadline passes, and the client replaces the transaction. In run B the cluster is lost at t. The archives are equal, and so are the repeated
writes if B's client has another job with the same input. The original must pay in B, and must not in A. Only withholding the outcome during the outage separates them, and that makes every deadline late without a bound.
So the window is a lag above 0.4 s. Above 10 s the restore is lossy, and clients cancel what they have replaced. `TestKnownIssueAbortDuringAnArchiveOutageIsUndone` shows it.

An independent test found none of 4,678 reported aborts undone under load. It also found that a follow-up can commit 23 ms after the abort, before the cut has it.
[Its first step now waits too](follow-up-precedes-archived-abort.md).

**Cost.** An abort is reported one or two epochs of 25 ms and an upload later: `Cancel` took 37-58 ms in 14 runs on a busy machine, with one group and a local directory. A group with frequent aborts uploads 40 segments per second.

## Aborts after the cut of a lossy restore

The earlier argument, that only clients know them, holds for a backup. An archive has the log after the cut, which `restore orphans` replays anyway. It now adds a dismissed line for each abort, so the release
holds all requests of that ID, in every group and for good. The operator terminates or resolves them.

That [covered only requests, and only lossy restores](archived-abort-was-undone.md). Aborts that no log has remain unknown, by [the argument for backups](limits-of-a-restore.md).

## A list that lacks a payment, and a held request in a follow-up

These two have no fix. After a backup, in run A the source pays and the service's list omits it; in run B the source never pays. The backup and the list are equal, and the request must leave only in B.
A start that is repeated after the release is the same case if no line names its ID. For an archive with its logs, `restore orphans` writes the list and the IDs, so only an unanswered request needs the service.

Likewise, a transaction that aborts with a held request has equal inputs whether or not the source has sent it. Its follow-up gets the request with its key and without a reply, which is the only true answer, and can ask the service.
Running `release --book-only` before a termination supplies every reply that the list has.

**Tests.** `TestRestoreUndoesNoReportedAbort`, `TestAbortWaitsForTheArchiveUnlessThatHasFailed`, `TestRestoreWithAnAddedWitnessHoldsWhatTheSourceHasAborted`, `TestFollowUpGetsAHeldRequestAsUnconfirmed`.
