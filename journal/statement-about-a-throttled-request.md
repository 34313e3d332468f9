# A statement about a throttled request covered the retry that paid

**Found by** an independent test, by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An operator read the attempt of a throttled request, and found no payment. A retry then paid and lost its reply. `--failed` with that attempt was accepted, and the program paid again. | Only the hold of an idempotent request changed the attempt's ID. | Every request gets a new ID once it may have been processed and its retries have ended. Without an ID, the statement applies only to a single claim. | `TestStatementAboutAThrottledRequestCoversNoLaterAttempt` |
| After `--failed` had ended the retries of a request, it raised no alarm. After `--send`, 3 or 4 of 10 stayed in flight until the leader changed. | The leader did not learn of the hold, so its old job took a claim that the new one did not own. | The entry reports the request, which removes the job. | `TestEndedRetriesRaiseTheAlarmAndResumeAfterSend` |

Both tests run on real processes. **Cost.** `--failed` and `--send` need `--attempt` after a retry.
