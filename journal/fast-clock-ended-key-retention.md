# One fast clock disabled the retries of idempotent fetches

**Found by** an independent check of the core, by a model, on real processes.

**Symptom.** Three nodes restarted after an outage, one with a clock 2 h fast. With `key_retention = "1h"`, 5 of 5 fetches got `ErrOutcomeUnknown` after their first lost reply.

**Cause.** A key's age was the latest possible time, which includes that clock's error, minus a log time, which does not. That upper bound is right for refusing
another attempt, but it also decided the final outcome.

**Fix.** The leader bounds the age of its own attempts by its monotonic clock, and by the advance of its wall clock, which covers a suspended machine. It sends while the upper bound
is within the retention, and gives up only once the lower bound exceeds it.

**Cost.** An inherited fetch has only the bounds of the group's clocks. It waits until a fourth node returns, the clock is corrected or the retention has passed.

**Test.** `TestFastClockDoesNotEndTheKeyRetention`.
