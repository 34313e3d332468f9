# An invalid value aborted a transaction that had paid

**Found by** an independent test, by a model.

**Symptom.** After the bank had paid, the SDK refused a result that was not UTF-8, the input of `Continue`, or an empty key. The abort freed the
reservation, and the bank paid 600 from an account of 300.

**Cause.** `Step.GetFailure` listed the codes that hold: `panic` and `limit_exceeded`. A deadlock of branches and an undecodable rejection aborted too.

**Fix.** The list names what aborts. A code cannot tell that, because a program may return `invalid_argument` itself, and the SDK reports a deadlock as
`program_error`. So the step says whether the program has returned the error. That flag is outside the completion, whose bytes and hash stay the same.

**Cost.** Executables of earlier SDKs lack the flag. Their `invalid_argument` now holds even if the program has returned it. Their deadlock is recognized by its message.

**Tests.** `TestOnlyAReturnedErrorAbortsAfterAPayment`, `TestEveryErrorOfTheSDKExceptAMismatchIsAFailure`.
