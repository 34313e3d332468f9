# An extension succeeded, but the old deadline aborted

**Found by** an independent test, by a model.

**Symptom.** Three nodes restarted, one with a clock that was 2 h fast. Deadlines of 5 s were extended by an hour with success, and 20 of 20 transactions aborted after 5 s.

**Cause.** Such a deadline has a margin of 2 h, and a monotonic timer ends it. The extension was compared only with the time that includes the margin.

**Fix.** It is compared with the earlier timer, and deletes the monotonic one. The margin stays, because a lagging log time could otherwise jump beyond the new deadline before the old one.

**Cost.** The extended deadline can be late by the margin, as the guarantee permits. For the same reason, an `Until` within the margin of an `After` still replaces it.

**Test.** `TestExtensionWithinTheMarginOutlastsTheMonotonicTimer`.
