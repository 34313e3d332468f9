# A stale `failed` followed a processed retry

**Found by** a model that read the [fix of repeated resolutions](repeated-resolution.md), and then reproduced on real processes. An operator finds no trace of a request at an idempotent service.
An automatic retry is then processed and loses its reply. `tx resolve --failed` was accepted, so the program got `ErrFetchFailed` for a payment.

**Cause.** Retries shared the ID of their attempt, because the service processes at most one. But a statement of no effect is about the past only.

**Fix.** `failed` and `send` apply to a request with automatic retries only once it is held, and only under the ID that it has since then. A `failed` before that holds the request and is refused.
Answers that stay true, such as a reply, accept both IDs. No state was added.

**Rejected.** A new ID for each retry: a request is repeated every 5 s, so an operator could never answer it.

**Cost.** Failing such a request takes two calls, with a look-up between them, and always `--attempt`.

**Test.** `TestStatementOfNoEffectCoversNoLaterRetry`.
