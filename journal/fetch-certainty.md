# Reporting a failed fetch only if the failure is certain

## The problem

Every status other than 2xx that was not retried became `ErrFetchFailed`, and so did an oversized 200. A program that retries on that error
pays twice. One 401, one 429 or a wrong public key ended a transaction for good. On commit 12928a9, 17 of the 22 cases of
`TestFetchReportsAFailureOnlyIfItIsCertain` that were run there returned the wrong value. The other five need a timeout or `key_retention`.

## The rule

The leader tracks one fact per fetch: the time of the first attempt that the service may have processed. Only an unsent request, a 401, a 429
and a final 4xx leave it unset. `ErrFetchFailed` requires it to be unset.

| Question | Options | Choice |
|---|---|---|
| A final 4xx after an attempt that may have been processed | An idempotent service would repeat its first reply, so the 4xx could count as certain. But a gateway answers 403 or 404 without knowing the key. | `ErrOutcomeUnknown`, with the `StatusError`. The price: a genuine 404 right after a change of leader is unknown too. |
| 409 | Always retry, or only after such an attempt. | The latter: for a first attempt it is an answer of the service. The bound, six timeouts and at least 30 s, was chosen, not measured. |
| Default of `key_retention` | 24 hours was the first design. It would have ended every fetch of a transaction from a backup older than a day, also from a price feed. | No limit, which is what `idempotent` has always declared. |
| Scope of `Retry-After` | The endpoint, or the request. | The request: a limit on one account must not stop the others. |
| An invalid signature from an idempotent endpoint | Only keep the reply, or also ask again. | Also ask again, every 2.5 to 5 s. If the service's key is the wrong one, no change of `public_keys` verifies the kept reply. |

## What is replicated

A timeout fires in `Apply`, so `Apply` must know whether any leader can have sent the request. A claim before every attempt would tell it, but
adds a log round to each freight contract. Instead `Apply` treats a request to an endpoint that the replicated configuration declares idempotent
as sent from the moment it is issued. A leader that is certain of the opposite logs a release, and claims again before the next attempt.
It always does that for an endpoint that is not idempotent, so that a change of leader during a 429 loses nothing. For an idempotent one it does so only
if the fetch has a timeout or has used a quarter of `key_retention`, so that an outage does not fill the log.

The first reply with an invalid signature and the end of `Retry-After` are replicated in the same way. Under format version 2 all of this stays
in the leader's memory, and a change of leader gives `ErrOutcomeUnknown`.

## Empty bodies

A new SDK must refuse an empty 200, and must still replay a record in which an old one took it for the zero value. The choice therefore carries
`strict_body`. `Apply` sets it, not the leader, because a migration can precede the reply in the log.
