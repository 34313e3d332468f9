# One ReadExport stopped a group for good

**Found by** an independent test, by a model. An administrator's `ReadExport` with the timestamp 2^63-1 made the next prepare overflow, and `Apply` panicked at every replay.

**Cause:** the caller's timestamp was logged as the group's clock, without a bound.

**Fix:** a timestamp above the group's clock may be at most a day ahead of the leader's wall clock. A bound relative to the group's clock would let repeated calls raise it without limit.
Other fields of administrators' calls were not fuzzed here.

**Test:** `TestTimestampOfAnExportCannotOverflowTheClock`.
