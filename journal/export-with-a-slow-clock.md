# A leader's slow clock failed exports

**Found by** an independent test, by a model. With one leader 48 hours behind, 17 of 20 exports of a counter got `invalid_argument`.

**Cause.** The bound of an export's timestamp was 24 hours after the leader's own clock.

**Fix.** It counts from the log's time if that is later. Counting from the logical clock was rejected, because each call could then raise it by another day.

**Test.** `TestExportAcceptsTheTimeOfItsGroupDespiteASlowClock`.

`ExtendDeadlines` had the same mistake, by reading: a node that was ten years slow refused every deadline as too distant. The leader now checks that bound in the same way (`TestBoundOfAnExtensionIgnoresASlowClock`).
