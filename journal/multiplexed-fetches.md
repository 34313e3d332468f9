# An HTTP/2 session on the bare framer

## Problem

1. **A late write.** The HTTP/2 client of `net/http` assumes 100 streams until the server's settings arrive. With a lower limit, it blocked the surplus
   requests after their lease check, for up to 4 s, and up to 177 of 300 requests to a healthy service ended as lost.
2. **Cost.** At 30,000 contracts/s, the fetch path with its signatures and the mock feed each had 14% of the CPU samples of nodes and feed. About a third of that was in system calls,
   because each HTTP/1.1 request has its own packets. The avoidable parts were small: about 4 µs of parsing in the node, and 2 µs of JSON in the feed.

## Options

| Option | Result |
|---|---|
| Wait for the settings before `net/http` shares a connection | It exposes no such event, and still blocks behind a lowered limit or another request's write. |
| Check the lease in a trace hook | The hook cannot withdraw one request. Closing the connection would lose the replies of other payments. |
| **A session on the framer and HPACK of `golang.org/x/net`** | One goroutine checks each request, encodes all that are ready and writes them. GOAWAY is a frame instead of an error's text. The price is our own flow control and stream states. |

All HTTP/2 now uses the session, and `net/http` only connections with one HTTP/1.1 request. A signed read-only endpoint keeps [its pool](http-transports.md) unless it has `http2`.

## Measurements

All are from a shared machine, so **only the CPU times mean much**. One group, µs per contract; every run passed the check.

| Case | Nodes and workers | Feed | Settled per second |
|---|---|---|---|
| HTTPS, not idempotent, 14 cores, `net/http` at both ends; 15,000/s offered, load average 28 | 522 | 142 | 14,843, with a p99 of 147 ms |
| The same with the session, and other changes since; 20,000/s offered, load average 116-177 | 391, 326, 284 | 29, 29, 23 | 9,355, 15,124, 15,093 |
| Read-only feed with HTTP/1.1, at that rate and load | 360, 345, 306 | 57, 56, 55 | Fell behind |
| With `--feed-http2`, in alternation | 308, 348 | 28, 30 | Fell behind |

The nodes' gain is within that noise. In one profile each, `--feed-http2` lowered the fetch path from 14% to 9% of the samples, and the feed from 14% to 6%.
The standard profile keeps HTTP/1.1, so that its figures stay comparable.

## Other servers

The tests use `net/http`, nginx and Node.js. Their first version failed for two of them:

- nginx 1.22 closed connections with open streams when headers above 16 KiB followed its GOAWAY. Those requests count as lost.
- After `session.goaway()`, Node.js 20 passed streams above its last stream ID to the handler, which then saw them again on the next connection. It also crashed at times.
  With `session.close()` neither happened. A server that processes a stream which it has disowned can get a request twice, as from any HTTP/2 client.
