# An extension beside the start was acknowledged without an effect

**Found by** an independent test, by a model: 27 of 890 acknowledged extensions aborted at the original deadline.

**Cause:** `Apply` ignores the extension of an unknown ID. The answer was computed from a later state, in which the transaction was open, so it counted as extended.

**Fix:** the answer checks the deadline itself. If the extension would still change it, the call is repeated. That rule existed for moves only.

**Test:** `TestOperatorsCallHasTheEffectThatItReports`.
