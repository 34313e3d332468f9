# A paused deployment's code still decided outcomes

**Found by** independent checks of operations and of fetches, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The repair by migration moved 0 of 20 contracts. | The faulty source replayed choices that no step had consumed, and crashed. | For a runnable transaction, bisection finds the longest prefix that the source replays. It must include all known operations. | `TestSourceMayCrashOnUnconsumedChoice` |
| Children aborted during a pause. | `Apply` accepted a failed first step. | Format version 4 discards it. | `TestFailedFirstStepOfPausedDeploymentIsDiscarded` |
| A new leader reported a false `replay_mismatch`. | A crash in the replay of a fetch counted as another request. | The search continues on a shorter prefix. | `TestFailedFetchReplayContinuesOnShorterPrefix` |
| A pause ended in some groups. | They had removed the deployment, and stored it again as a new one. | A paused deployment does not expire, and an upload extends a pause to all groups. | `TestPausedDeploymentDoesNotExpire`, `TestRollbackAbortsNoParent` |

The state does not record how many choices a step has consumed. Bisection needs no such field, so it also repairs the transactions of
earlier format versions. **Cost:** up to log2(choices) further worker crashes per migrated transaction.
