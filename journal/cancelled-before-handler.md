# A call at a shutdown was answered with `canceled`

**Found by** `TestShutdownEndsLongPolls`, which failed once on a busy machine.

**Symptom.** A `Wait` that arrived while its node stopped got Connect's code `canceled`, which the API does not define, instead of `unavailable`.

**Cause.** Connect checks the context before it calls a unary handler, and returns its error. Only the handlers converted such errors.

**Fix.** An interceptor converts that error like the handlers do. It also reports a revocation that ended the context.

**Test.** `TestCallThatIsCancelledBeforeItsHandlerIsUnavailable` makes the race deterministic.
