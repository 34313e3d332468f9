# `Retry-After` was ignored in oversized headers

**Found by** an independent check of the clients, by a model.

**How it showed.** A service answered 429 with `Retry-After: 30` and 17,000 bytes of further headers. It got 8 attempts within 3 s.

**Cause.** Of headers above 16 KiB, only the status line was parsed.

**Fix.** The complete lines of `Retry-After` and `Date` in the buffer are parsed too.

**Test.** `TestRetryAfterIsReadFromOversizedHeaders`, which failed before the fix. Its first version wrongly expected that a NUL byte in the value leaves
the status valid. That is a protocol error, with and without the fix.

**Since then** the limit is 1 MiB. Beyond it only the status counts, as for an oversized body. Such a reply used to be lost, so an idempotent fetch was retried until its timeout.
On HTTP/2 that remains so if the library closes the connection for headers far beyond the limit.
