# `verify` accepted a changed outcome, and refused genuine exports

**Found by** independent checks of the engine, of operations and of documented limits, by models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An abort that was edited into a commit "is verified". | The replicas attest the hash before the outcome exists. | `--outcome` takes the trusted outcome, and `--hash` requires it. Without it, the last line claims only the execution. | `TestOutcomeIsComparedWithTrustedOutcome` |
| An abort with `limit_exceeded` failed. | The limit depends on where the cluster's last step began. | Bisection finds that point. The completion must still match byte for byte. | `TestStepThatExceedsItsLimitAfterManyChoicesIsVerified` |
| A cancellation during a pause failed. | `verify` judged a step that never ran. | That step may fail, if each remaining choice answers a request that was made. | `TestStepThatNeverRanMayFail` |
| Thousands of branches took minutes. | One execution per choice | The stride doubles after each suspension. | `TestReplayNeedsFewTasks` |

Limiting the pending requests instead of a step's, as one report suggested, would not verify existing files.
