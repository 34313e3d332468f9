# Topic positions exhausted the limits of later stages

**Found by** an independent test, by a model.

**Symptom.** A job aborted with `limit_exceeded` after about 4,700 topic keys of 200 bytes, in any number of stages.

**Cause.** Each stage's record and effects had the positions of all earlier ones.

**Fix.** The engine keeps them beside the record. Above 64, each commit asks the owners about four positions per new one, and drops those whose publications have expired.
Dropping the oldest would repeat publications, and a common floor would skip unseen ones.

**Cost.** Positions in retained publications still need memory, so `MaxTopicPositionBytes` limits them to 4 MiB. The leader does not use them when it predicts the first wait of a stage, and may execute a step in vain.

**Tests.** `TestStagesActAsOneTransaction`, `TestOnlyPositionsWithRetainedPublicationsCountTowardsTheirLimit`.
