# The HTTP client for fetches

[socket-loops.md](socket-loops.md) has since replaced the goroutine per connection.

## Problem

Each contract makes one request to a feed with 5 ms latency, 30,000 to 100,000 times a second. A request must
never be resent silently, "not sent" may be reported only when it is certain, and a connection that the server has
closed must not cost a request to an endpoint that is not idempotent. An earlier probe in the starting design found
16 µs per request for fasthttp and 42 µs for HTTP/2.

## Options

An event loop issued 30,000 unsigned requests/s in bursts 1 ms apart, to a feed in a second process on loopback.
CPU is the client process's, including the loop. Three alternating runs on a shared 32-core virtual machine with a
load average of 40-60:

| Client | CPU, GOMAXPROCS=4 | CPU, GOMAXPROCS=8 | p50 | p99 |
|---|---|---|---|---|
| HTTP/2, `net/http` at both ends | 97-110 µs | 134-145 µs | 27-128 ms | 80-215 ms |
| `fasthttp.HostClient`, a goroutine per request | 51-54 µs | 59-68 µs | 5.9-6.3 ms | 10-13 ms |
| **Own pool, a goroutine per connection, fasthttp's parser** | 48-49 µs | 56-64 µs | 6.0-6.3 ms | 11-18 ms |
| Lower bound: one sender, one epoll receiver; no parsing, timeouts or TLS | 28-31 µs | 30-31 µs | 5.8-6.3 ms | 9-14 ms |

HTTP/2's latency includes its server, and I did not separate the two. At a target of 100,000 requests/s it delivered
about a third of that. It is in commit eed60a0 and was removed in 3267d44.

A later series tried one sender goroutine with readers that stay blocked on idle connections, which saves a wake-up
per request. It cost 43-53 and 58-63 µs where the pool cost 50-58 and 68-71 µs. I did not adopt it: one slow write
would delay all requests, and a single sender limits a leader's rate.

## Decision

The own pool. It costs no more than `HostClient`, and gives the guarantees by construction:

- Each request is passed to one write call, and there is no retry code.
- A failure before that call, or a plain write of zero bytes, is "not sent". Anything later is "lost".
- Before reuse, one non-blocking read detects a close, a reset or an unsolicited 408.
- Connections are reused last in, first out and closed after 2-4 idle seconds, before most servers would.

## One request per connection misses the target

`BenchmarkFetch`, GOMAXPROCS=8, three runs, load average 20-30:

| Rate | Unsigned | Signed | p50, signed | p99, signed |
|---|---|---|---|---|
| 30,000/s | 72-74 µs | 76-89 µs | 7.0-7.4 ms | 10-13 ms |
| 100,000/s | 41-43 µs | 50-52 µs | 8.0-8.4 ms | 14-25 ms |

The target was 16 µs plus 14 µs for the signature. In a profile at 30,000/s, 46% of the time is in the `write`
system call, which on loopback also delivers the packet and wakes the server. Go's scheduler takes 19% and reads 9%.
The cost falls as the threads get busier: with GOMAXPROCS of 1 or 2 it was 29-30 µs, but the client then fell behind
30,000/s. Even the lower bound above is twice the earlier probe.

What remains is that design, at most 20-30 µs per request better, or pipelining, which would make one dropped
connection lose several requests and so suits only idempotent endpoints.

## Pipelining

A leader starts its fetches in bursts, once per log entry. With `pipeline_depth`, the requests of one turn of the loop
share a write, and their replies share a read, a signature batch and a callback. No timer is involved. The pool is the
same; a worker takes a list of requests instead of one. A poller would still pay one write per request, so it was
not built, and neither was HTTP/2 on a bare framer, which needs flow control and HPACK at both ends.

`BenchmarkFetch`, now with the real mock feed and bursts 4 ms apart; signed, GOMAXPROCS=8, three alternating runs, load average 25:

| Rate | Depth | CPU per fetch | p50 | p99 |
|---|---|---|---|---|
| 30,000/s | 1 | 65-78 µs | 7.7-8.5 ms | 10-18 ms |
| 30,000/s | **64** | 30-35 µs | 9.2-9.5 ms | 14-16 ms |
| 100,000/s | 1 | 50-55 µs | 8.8-114 ms | 23-140 ms |
| 100,000/s | **64** | 25-29 µs | 9.5-11.8 ms | 13-26 ms |

That meets the target of 30 µs at the higher rate. In a cluster's profile, verification is now 80% of the fetch goroutines' time.
The price is 1-2 ms, because one goroutine signs, and one verifies, up to 64 replies in a row.

On a cluster (`freight bench --groups 2 --rate 15000`, three alternating runs, load average 28-43) the feed fell from
76-93 to 34-45 µs per contract, about half of which is signing. Nodes and workers went from 653, 743 and 592 to 524, 585 and 750 µs,
which is mostly noise: batches grow, and cost less per contract, whenever the shared machine makes the cluster lag.

The gain needs a server that overlaps pipelined requests. Most do not, so the setting is off by default. The mock feed
does: it delays the write of its replies instead of sleeping in the handler, until the latency of the last request has passed.
`--fetch-pipeline-depth 1` measures the cost with an ordinary server.
