# A cancellation overtook a message whose requests were all in flight

Found by an independent check of [the previous fix](cancellation-suspension-changes-outcome.md), by a model. It was a regression of that fix.

**Symptom.** The transaction ended with `cancelled` when a sent idempotent request timed out, lost a race, or was pending at `DisableCancellation`.

**Cause.** The leader judged a fetch by the record at its issue and by whether it was sent. `Apply` guessed from the present record.

**Fix.** Both read one replicated flag, `FetchState.is_exempt_from_suspension`. `Apply` sets it when a fetch is issued after a message, and for the fetches in flight,
which the leader logs with the cancellation request. The leader no longer tracks late messages.

**Cost.** A step that issues fetches decodes its record once (not measured). The retries of an exempt request continue while the cancellation waits.

**Tests.** `TestCancellationFollowsMessageWithRequestInFlight` and `TestRequestInFlightIsNotSuspended` failed before. The latter also fails if `Apply` ignores claims.
The simulator's checker no longer accepts a sent request as the cause of `cancelled`, and follows `KindDisableCancellation`.

## Retries during the wait

An independent check of this fix, by a model, showed its cost: a payment in flight gets a 503, the service processes the retry, and the cancellation succeeds.

**Cause.** After a failure, a request stayed exempt although the cancellation no longer waited for it.

**Invariant.** Earlier fixes had traded these properties for each other. A change may now improve one only if it keeps the others:

1. A successful `Cancel` means that the transaction is aborted, and the wait is bounded.
2. A suspension causes no outcome but `cancelled`.
3. While a cancellation waits, a request leaves only if property 2 or 4 may need it.
4. A cancellation follows the work of an earlier message.

**Failed attempt.** The leader ended the exemption at a failed attempt. That stopped the retry, but `Apply` still treated the fetch as exempt, so a sleep won against it and the program failed.

**Fix.** From format version 4, the gate checks the transaction before each such retry, as it does for an attempt to cancel. If it waits for nothing else, the leader completes the cancellation
instead of the retry. A client's attempt at that moment has the same result, so no new outcome arises, and `Apply` is unchanged.

**Cost.** A retry that is still permitted waits for that check, which the next tick of 10 ms starts. A retry that used to succeed between two attempts to cancel no longer lets its transaction commit.

**Tests.** `TestFailedRequestIsNotRetriedDuringCancellation` failed before. `TestRetryOfRequestInFlightLosesNoRace` expected the retry and a commit. That case now expects `cancelled`
without a retry, which also excludes a win of the sleep. A new case expects the commit beside an awaited request.

**Still open.** The retry leaves while the cancellation waits for other work (`TestKnownIssueFailedRequestIsRetriedBesideAwaitedWork`).
Completing the cancellation at every retry was tried. It fixed that test, but broke property 4 in the new case above.
The two programs have the same operations and choices until the retry is answered. One then returns, so it needs the retry. The other issues a further payment, and is cancelled. No rule can tell them apart in time.
