# An extension succeeded, but the old deadline aborted

**Found by** an independent test, by a model.

**Symptom.** Three nodes restarted, one with a clock that was 2 h fast. Deadlines of 5 s were extended by an hour with success, and 20 of 20 transactions aborted after 5 s.

**Cause.** Such a deadline has a margin of 2 h, and a monotonic timer ends it. The extension was compared only with the time that includes the margin.

**Fix.** It is compared with the earlier timer, and moves the monotonic one. The ordinary one stays, because a lagging log time could otherwise jump beyond the new deadline before the old one.

**Wrong guess.** The first fix deleted the monotonic timer. A second independent test then committed 10 of 10 transactions 20 s after their extended deadline.

**Not changed.** By reading, an `Until` within the margin of an `After` still replaces it, so that timeout is late.

**Test.** `TestExtensionWithinTheMarginOutlastsTheMonotonicTimer`.
