# The API and an added endpoint implied `send` after a restore

Found by a model while it fixed [the command](restore-requires-decisions.md).

| Symptom | Cause | Fix |
|---|---|---|
| `Client.ResumeRestore` sent to idempotent endpoints without any decision. | Only the command checked. | A paused group refuses the call unless each idempotent endpoint has a policy, or `send_idempotent_requests` is set. |
| An endpoint that was added after the first `resume` got all requests, even under `--idempotent-requests=hold`. | The decision covered only the topology. | The leader adds `hold` for the endpoints that used deployments declare and the topology lacks. |

`Apply` and the log format are unchanged. An endpoint that only a repeated release declares needs no such hold, because that release makes the keys uncertain.

**Tests.** `TestRestoreDoesNotImplySend` failed in both ways. `TestRestoreWithoutEndpointsAbortsNothing` required the implied `send`, and timed out with the fix. It now
also requires the alarm, and releases the endpoint before it expects the commit.

**Rejected without being built.** Refusing the first `resume` while an endpoint is missing stops the restore of a cluster whose executable declares an endpoint that it never uses.

**Cost.** Callers of the API set one more field. An operator who adds a missing endpoint must also release it. Otherwise the restored transactions wait until their deadlines, with the alarm `restore`.

**An attempt that was not kept: refusing the previous release's command.** Without `hasOnlyVersion3Decision`, five reproductions of earlier bugs stopped at their first `resume`. They pass
only `--non-idempotent-requests`, and must keep passing unchanged. Four of them then require commits without a release of the endpoint, so `hold` cannot be implied either.
`TestKnownIssueResumeOfThePreviousReleaseImpliesSend` is thus open for compatibility, and not because a fix is impossible.
