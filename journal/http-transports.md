# HTTP transports, and which replies count

## Problem

A study of ordinary services reproduced wrong commits (a 202 with a job as the price 0; ISO-8859-1 credited to a key with U+FFFD)
and needless aborts (pooled connections to a failing server, a TLS 1.3 alert taken for a lost reply, 4xx with `Retry-After`, and
complete replies that fasthttp's parser refused). Each earlier fix of this kind had been another workaround around that parser.

## Transports

`BenchmarkFetch`, 30,000 signed requests/s, GOMAXPROCS=8, three alternating runs on a shared 32-core machine with a load average
of 18 to 22. CPU time of the client process per request, in µs:

| Client | HTTP | HTTPS | HTTP with GOGC=2000 |
|---|---|---|---|
| Pool on socket loops, fasthttp's parser (before) | 60, 49, 62 | 61, 59, 73 | 51, 53, 58 |
| **The same pool with `http.ReadResponse`** | 74, 62, 80 | 66, 67, 84 | 61, 54, 61 |
| `http.Transport` with keep-alive | 129, 113, 134 | 113, 129, 140 | 119, 109, 117 |

The benchmark's heap is tiny, so the first two columns overstate the cost of allocations; a node is nearer to the third.
The pool saves 47 to 62 µs of about 500 µs per contract, all of it in the leader's process, so it stays for signed read-only
endpoints. The standard parser costs 1 to 18 µs. The commit "Send signed read-only requests with http.Transport" has the alternative.

On a quiet machine, `freight bench --groups 2 --rate 30000 --duration 15s --suspended 500000` needed 638, 628 and 629 µs per contract with
`http.Transport` (60bf23cd), and 537, 548 and 545 µs with the pool (00cbc325), which is 13% less. The p99 was 135, 89 and 87 ms against
77, 104 and 79 ms. The second runs had 12 and 14 s of steal time.

Every other endpoint uses `net/http`, with HTTP/2. It uses `http.ClientConn` instead of the pool of `http.Transport`, which resends a
request with an `Idempotency-Key` when a reused connection closes. A `ClientConn` has no retry code, so a request without a body needs
no special case, and "connected, but not yet written" is an explicit state in which the lease is checked.

With HTTP/2, servers end connections routinely with GOAWAY. A stream above the last one that it names, or one reset with
REFUSED_STREAM, is unsent. `net/http` exports no type for the first, so the code compares its text, and a test sends the frame.

## Attribution

The study proposed counting a refusal on a reused HTTP/1.1 connection as possibly processed unless it echoes the key.
[That was tried before](reply-attribution.md), and made genuine refusals unknown; now it would hold each of them for an operator.
Instead, **a request with effects never shares an HTTP/1.1 connection**. A surplus refusal then cannot reach it, and a genuine one is
certain at once. For a read-only request, "possibly processed" has no consequence. The price is a connection per request for a signed
idempotent service with effects that lacks HTTP/2, as unsigned ones already paid.

## Replies

- The node converts a body to UTF-8, because pinned executables cannot learn to. The record keeps the signed bytes too if they differ.
- A body that has no exact conversion is recorded as a text that is not JSON, so every SDK returns `ErrUndecodableReply`.
- Some servers label UTF-8 as ISO-8859-1. Following the label, or ignoring it, would each misspell some names silently, so a body that is
  valid in both with different results is refused.
- A 202 is not final if it has `Location`, `Operation-Location` or `Retry-After`. Taking every other 202 for the result still settled at the price 0.
  Only the reply type tells them apart, so a worker checks that the body has its required fields. Requiring only one field would accept `{"state":"queued"}` for a type with a state.
  The check precedes the log, so recorded replies replay unchanged, and an idempotent request is repeated until it has the result.
