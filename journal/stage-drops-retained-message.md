# A stage's commit deleted a message that a later stage needed

**Found by** an independent test, by a model, with a shifted clock.

**Symptom.** A message of day 0 was gone on day 10, after a stage had begun on day 8. The manual retained it.

**Cause.** Each stage counted as a new transaction in the retention, so that a nightly job would not retain every surplus message. A test of `reprisetest` expected that loss.

**Fix.** Retention dates from the first stage, and that test expects the message. Nothing tells a job that will never receive from a contract whose last stage will.

**Cost.** An endless job without a deadline retains the surplus messages of the channels and topics that its executable declares, as a loop in one stage does. The recipe says to serve it separately.

**Test.** `TestLaterStageGetsAMessageThatPrecededTheFirst`.
