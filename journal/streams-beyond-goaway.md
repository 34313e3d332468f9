# A server that processes a stream beyond its GOAWAY

**Found by** a test of the HTTP/2 session against Node.js 20, which passed streams above its last stream ID to its handler after `session.goaway()`
([multiplexed fetches](multiplexed-fetches.md)). RFC 9113, section 8.7, lets a client repeat those, so a request that is not idempotent ran twice.
For an idempotent endpoint, a 4xx to the repetition became `ErrFetchFailed` although the first attempt had paid.

**Cause.** The session trusted the frame. A client cannot tell a correct server from this one: until it must decide, both have sent the same bytes.
An earlier version of this entry concluded that no fix exists. An independent review, by a model, rejected that, because nothing had been measured.

## Fix

- A written request with effects may have been processed, unless the server answers that request: with `REFUSED_STREAM`, or a status such as 429.
  An idempotent one is repeated at once with that knowledge. Any other waits for its reply until the connection ends. Read-only requests still move to another connection.
- The client ends a connection before the server does. It uses 100 requests, then 1,000, which are nginx's defaults, or the number that the last GOAWAY has accepted.
  A connection that reaches its quota without a GOAWAY shows that the last one had another cause, and the quota grows again.

## Options

The fetch client against nginx 1.22 behind a proxy with a round trip of 20 ms: 5,000 requests that are not idempotent at 500/s, without TLS, one run each.
The cells count the requests that would be held, and in parentheses the connections.

| nginx | Holding alone | **Holding, with the quota** | HTTP/1.1, a connection per request |
|---|---|---|---|
| `keepalive_requests 1000`, the default | 41 (5) | 0 (6) | |
| `keepalive_requests 100` | 462 (46) | 0 (50) | |
| `keepalive_requests 300` | 161 (17) | 10, all at the first GOAWAY (18) | |
| The default, and four reloads | 59 (6) | 44 (12) | 0 (5,000) |

The median was 21-22 ms and the p99 42-52 ms in every cell. The proxy did not delay TCP's handshake.

- **HTTP/1.1** holds nothing, but each payment needs a TCP and a TLS handshake, which is two more round trips, and a port.
- **The headers first, and the body after a PING** would hold nothing either. It was not built: a handler that acts on the path alone would still run twice.

## Cost

A restart of the service that sends a single GOAWAY leaves the requests of one round trip unresolved: 11 per reload above. So does the first GOAWAY that a node gets from a server with an unusual limit.
A server that first announces the end with the highest stream ID, as RFC 9113 recommends, causes none. A server without a limit gets one more handshake per 1,000 requests, for which requests wait.

**Tests.** `TestRequestBeyondAGoAwayMayHaveBeenProcessed` on real processes; `TestSessionWithNginx` and `TestNoRequestCrossesASecondGoAwayOfNginx` for the quota.
The echo tests against servers that send GOAWAY at arbitrary times now use a read-only endpoint, because only that still moves its streams.
