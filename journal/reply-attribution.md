# Programs got truncated replies, other requests' replies, and false timeouts

**Found by** independent checks of fetches and of the journal's leads, by models.

| Symptom | Cause |
|---|---|
| One reply that a service wrote twice gave 45 of 50 transactions their predecessor's reply. | HTTP/1.1 matches by position. The check for unsolicited input sees only what has arrived, and a busy connection is reused before that. |
| A connection that ended early committed the price 135 instead of 135000. | The end of the connection counted as the end of the body. |
| 986 of 2,000 answered requests timed out. | A regular expression per secret took milliseconds per reply on the shared socket loop, and a read tested its deadline before its input. |
| A reply with 17 KiB of headers was requested until the deadline. | It counted as lost instead of by its status. |

## Fix

- A connection is shared only by an endpoint that is signed and idempotent. It is closed after an invalid signature or a refusal.
- Errors have no signature, so a surplus 400 made the next request fail with certainty although it was processed. The reports had missed this;
  the new test showed it. A final refusal on a shared connection is now retried on a new one. The failure is certain only if that gives the same status.
- A 2xx body without a length or a valid signature is lost if it is the beginning of a longer JSON value.
- The search for secrets compares directly at the bytes that can begin an occurrence. A socket returns input that has arrived, also after the deadline.
- The status line of oversized headers is parsed alone.

## First version

An independent check of the fix, by a model, found two regressions:

- Every body that was not complete JSON counted as lost. A webhook that answers with an empty body or `OK` and no length aborted 20 of 20 transactions.
- The client repeated a refused request within the same timeout, and reported anything but the same status as lost. A slow 402, or a 429 for the
  repetition, became `ErrOutcomeUnknown`. The leader now confirms the status with an ordinary retry.

A second such check found that this retry released the claim, so that a timeout reported a processed request as failed. The claim now stays. A timeout or a change
of leader before the confirmation therefore gives `ErrOutcomeUnknown`, also for a genuine refusal.

## A failed attempt: counting replies

A retry takes as long as the refusal did, so it cannot fit into every `WithTimeout`. The client therefore sent `OPTIONS *` on the same connection, and took
the refusal as final if exactly one more reply followed. An independent check, by a model, found that this crashed a Node service that parses every body as JSON.
Ten payments in flight then had unknown outcomes. The probe was removed: a service gets only requests that a program has made (`TestRefusalIsFollowedByNoOtherRequest`).

Without a further request, a genuine 4xx and a surplus one that precedes a slow real reply give the client the same bytes until the timeout. The first needs `ErrFetchFailed`,
and the second must not get it (`TestKnownIssueUnconfirmedRefusalIsUnknown`). Three other ways were rejected:

- If the client closes its half of the connection, a server may drop the real reply, and a processed payment would count as failed.
- A connection per request for signed idempotent endpoints would put the cost below on the freight feed.
- Signed refusals are a new protocol.

## A surplus 401 or 429 hides a processed request

An independent check of fetches, by a model, found that a 429 which a service wrote twice gave the next request of its pipeline `ErrFetchFailed` at its
`WithTimeout`, although that was processed (10 of 10). The 429 had released the claim.

Three attempts were undone after further independent checks, by models:

- Each fetch with a timeout got its own connection (608af04b). Over HTTPS at 4,000 starts/s on busy cores, 49,005 of 100,000 then got `ErrOutcomeUnknown`, and none before.
  The leader needed 2.5 to 4.2 times the CPU time.
- The leader remembered such a refusal, and counted it as possibly processed only after a 409 (6413590f). A release of the claim lost that, and any other 4xx still gave `ErrFetchFailed`.
- Each 401 or 429 on a shared connection counted as possibly processed, like a 5xx (ddf51a75). With a correct rate limiter, 37 of 318 timeouts and 7 of 120 declined requests
  then got `ErrOutcomeUnknown`, and none before. The refusal also started `key_retention`: with 1 minute and `Retry-After: 60`, 40 of 40 fetches without a timeout ended unprocessed
  (`TestGenuineTemporaryRefusalKeepsAFailureCertain`, `TestSharedRefusalDoesNotStartTheKeyRetention`).

A fourth attempt was not committed. It kept the claim after such a refusal, and reported a later 4xx as unknown, but did not start `key_retention`. That fixed all four cases of the
known issue, and avoided the second regression above. The first remained: all four cases of `TestGenuineTemporaryRefusalKeepsAFailureCertain` gave `ErrOutcomeUnknown`.
The two tests give the leader the same results, so no leader passes both. The manual promises `ErrFetchFailed` after refused attempts, and only a service that violates HTTP causes the other case.

Doubting a refusal only after another one in its pipeline was rejected without a trial: a correct service refuses whole pipelines, so those would keep the regression.
A genuine refusal and a surplus one give the same bytes, and no retry distinguishes them, because a rate limiter also refuses the retry of a processed request.

**Still open.** The leader trusts a 401 or 429 again, which is right for every service that answers each request once
(`TestKnownIssueSurplusTemporaryRefusalHidesAProcessedRequest`).

## Two more cut replies

The same check found both (`TestCutReplyIsLost`).

- A signed reply without a length that was cut before its body was kept as one with an invalid signature, which no key could verify. It now counts as lost.
- fasthttp drops `Transfer-Encoding` from an HTTP/1.0 reply, so a cut after the first chunk's size committed that size as the value. The client now looks at the raw
  headers of such a reply, and counts a chunked 2xx as lost.

Both rules at first lost complete replies, as the next check found (`reply_truncation_test.go`):

- A chunked HTTP/1.0 reply is now accepted with a valid signature, or from an unsigned endpoint with the reply type `struct{}`.
- A blank reply may be signed with a key that is not configured yet. It is kept if the reply type is `struct{}` and the endpoint is not idempotent. Without that key, it cannot be distinguished from
  a cut reply, which therefore still waits (`TestKnownIssueSignedReplyWithoutItsIgnoredBodyIsKept`). Counting it as lost was tried again, and discarded the complete reply of
  `TestBlankReplyWithAnUnknownKeyIsKeptUnlessItCanBeRetried`. An Ed25519 signature reveals neither its key nor its message, and the endpoint must not get a second request,
  so no client can separate the two. The program gets neither reply until a key verifies it.

That check also cut a signed reply before its trailing newline, which leaves valid JSON. It now counts as lost if a key verifies the body with LF or CRLF appended.

## Rejected

- Reporting a doubtful refusal as lost needs no repetition in the client. But the leader's retry would turn every ordinary 404 into `ErrOutcomeUnknown`.
- `Connection: close` would move the `TIME_WAIT` state to the service, but permits it to omit the length. The client sends FIN and then a reset instead.
- An echoed `Idempotency-Key` would make sharing safe without signatures, but is a new protocol.

## What remains

On a shared connection, a surplus 401, 429 or 5xx after a valid reply is taken for the next request's, which is then sent again with its key. The
body of an error without a length is passed on although it may be truncated; its status is certain.

A 2xx reply without a length that is cut before its first byte looks like an empty one. Its `Content-Type` does not tell them apart, because webhooks send that
with empty bodies too. Both give the client the same bytes and then the end of the connection, so no rule is right for both
(`TestKnownIssueReplyWithoutALengthCanLoseItsWholeBody`). Counting it as lost if the program decodes the body was tried and undone. An independent check, by a model, found that
an ordinary empty 202 was then requested 11 times in 10 s, and ended with `ErrOutcomeUnknown`. It gives `ErrUndecodableReply` again, which is true in both cases: the
request was processed, and there is no value (`TestEmptyReplyWithoutALengthIsNotRetried`).

No client can fix that for an unsigned endpoint. Let service A send headers H and close, and let service B send H and a body, with the connection ended after H.
The client reads H and the end of the stream in both runs, so it acts alike. Only another request could separate the runs. A non-idempotent endpoint must
not get one, and an idempotent one can be cut in the same way again. TLS adds nothing, because a proxy that ends the session closes it properly in both runs.

## Cost

Endpoints that are unsigned or not idempotent pay a TCP handshake, and any TLS handshake, per request, and unsigned ones lose pipelining. For 40,000
payments over HTTPS on three busy cores, the leader needed 34 s of CPU time instead of 7.7 s (two runs each). A signed idempotent service sees most refused requests twice. The freight feed is signed and idempotent. `BenchmarkSecretSearch`
fell from 4.6 ms to 0.13 ms per 60 kB, in one run each on a busy machine.

## Tests

`internal/node/fetch/attribution_test.go` and `TestRefusalFromASharedConnectionIsConfirmed`. The tests of reuse and pipelining now use a signed endpoint, so that they still reach shared
connections. `TestRepliesAreClassified` expected oversized headers to be lost, contrary to the manual.
