# A cancellation overtook a message whose requests were all in flight

Found by an independent check of [the previous fix](cancellation-suspension-changes-outcome.md), by a model. It was a regression of that fix.

**Symptom.** The transaction ended with `cancelled` when a sent idempotent request timed out, lost a race, or was pending at `DisableCancellation`.

**Cause.** The leader judged a fetch by the record at its issue and by whether it was sent. `Apply` guessed from the present record.

**Fix.** Both read one replicated flag, `FetchState.is_exempt_from_suspension`. `Apply` sets it when a fetch is issued after a message, and for the fetches in flight,
which the leader logs with the cancellation request. The leader no longer tracks late messages.

**Cost.** A step that issues fetches decodes its record once (not measured). The retries of an exempt request continue while the cancellation waits.

**Tests.** `TestCancellationFollowsMessageWithRequestInFlight` and `TestRequestInFlightIsNotSuspended` failed before. The latter also fails if `Apply` ignores claims.
The simulator's checker no longer accepts a sent request as the cause of `cancelled`, and follows `KindDisableCancellation`.

## Still open: retries during the wait

An independent check of this fix, by a model, showed its cost: a payment in flight gets a 503, the service processes the retry, and the cancellation succeeds
(`TestKnownIssueFailedRequestIsRetriedDuringCancellation`). The outcome is the same as if the first attempt had been processed.

**Failed attempt.** The leader ended the exemption at a failed attempt. That stopped the retry, but `Apply` still treated the fetch as exempt, so a sleep won against it and the program failed.
`TestRetryOfRequestInFlightLosesNoRace` fails with that change.

**Not attempted.** A correct version needs a logged revocation of the flag. It would also expose these requests to
[the open issue of failing requests](unawaited-branch-lets-cancellation-overtake-message.md#still-open), trading a retry for a wrong abort.
