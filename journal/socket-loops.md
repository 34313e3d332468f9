# Socket loops for fetches and the feed

## Problem

Without pipelining, each request has its own connection, write and read at both ends. With a goroutine per connection,
the client cost 59-88 µs per signed request and the feed 54-75 µs. The budgets were 24 and 25 µs. **Both are missed.**

## Roofline

From a profile of `BenchmarkFetch` at 60,000/s on a shared virtual machine, in µs per request. Each connection is used
once in 6 ms, and its kernel state was last written by the peer's core, so most of this is cache misses.

| | Node | Feed |
|---|---|---|
| `sendto`, which on loopback also delivers the packet, without waking the peer | 8 | 10 |
| `recvfrom`, the check of an idle connection, `epoll_wait` without sleeping | 4 | 3 |
| Signature, in large batches | 13 | 8 |
| fasthttp, JSON and the ledger | 4 | 10 |
| Sum | 29 | 31 |

The kernel and the signature alone use the node's budget. Only sharing packets gets below it: with `pipeline_depth = 64`
the same benchmark cost 19-25 µs in the node and 15-22 µs in the feed. Above the sum, the cost is thread wake-ups.

## Options

`BenchmarkFetch`, bursts 1 ms apart, 16 cores of an idle machine, three runs each, steal time 0.1 s per run. The node's
figure includes the benchmark's event loop. The two new designs verified with [tables](signature-verification.md) at the time.

| Design | Rate | Node, µs | Feed, µs | p50, ms |
|---|---|---|---|---|
| A goroutine per connection | 30,000/s | 86-89 | 71-75 | 7.0-7.1 |
| | 100,000/s | 59-60 | 54-55 | 7.0-7.1 |
| **Coroutines, each fixed to one of four epoll loops** | 30,000/s | 51-58 | 39-46 | 5.7 |
| | 100,000/s | 38 | 33-34 | 6.2-7.1 |
| Coroutines in one queue, with threads added when it falls behind | 30,000/s | 48-54 | 41-47 | 6.5-6.6 |
| | 100,000/s | 50-54 | 47-50 | 7.5-7.7 |

I expected the shared queue to win, because it wakes the fewest threads. It lost 14 µs at the high rate, probably because
connections move between cores, and it needs a queue, so latency, before it adds a thread. It was not committed.

HTTP/2 over TLS with `net/http` at both ends, on four connections and without signatures, cost 159-165 µs in the client and
156-160 µs in the server at 30,000/s, with a p50 of 11-18 ms. HTTP/1.1 over TLS on the loops, with signatures, cost 85-88 and
92-96 µs in alternation with it (two runs, shared machine, steal time 0.7 s). The library gives each stream goroutines and
each frame a write. A client on a bare framer could approach pipelining, but would be an HTTP implementation of our own.

## Decision

`socketloop` gives each connection a coroutine and a `net.Conn` that yields. `crypto/tls` and fasthttp run on it unchanged, and
so does the code that decides between "not sent" and "lost". Dialing and handshakes run on goroutines.

In a cluster (one group, 30,000/s for 4 s, 50,000 suspended, idle machine, three alternating runs, steal time below 0.1 s):

| | Nodes and workers, µs | Feed, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| Goroutines | 319, 280, 282 | 63, 62, 62 | 71, 56, 58 | 256, 144, 91 |
| **Loops: 4 in the node, 6 in the feed** | 286, 265, 268 | 53, 49, 50 | 60, 51, 53 | 137, 97, 96 |
| 2 and 3 loops | 276, 251, 262 | 49, 43, 45 | 61, 52, 54 | 162, 186, 154 |
| 4 and 6 loops, rounds at least 500 and 250 µs apart | 283, 257, 259 | 53, 48, 49 | 58, 52, 50 | 151, 88, 94 |

Fewer loops are cheaper, but two saturated at 50,000/s. The counts are sized for 100,000/s with TLS: four and seven.
The pause between rounds was not adopted: it adds up to 1 ms to a round trip, and makes the feed's latency inexact.
A number of loops that follows the load would gain the 10 µs of the third row. It needs tasks that migrate, and was not built.

With those counts, and verification off the loops, the gain is smaller than in the first table. One run each on 16 cores of a
shared machine, steal time 5 s in all:

| | Rate | Node, µs | Feed, µs | p50, ms |
|---|---|---|---|---|
| Goroutines | 60,000/s; 100,000/s | 82; 63 | 66; 53 | 7.1; 7.4 |
| Loops | | 60; 52 | 59; 52 | 6.4; 7.1 |
| Loops with TLS | | 68; 54 | 73; 60 | 6.8; 167, so it fell behind |

## Opening many connections

- Linux doubles a process's table of descriptors at 256, 512 and so on, and a probe measured 30-34 ms for each. The pool now grows the table at its start.
- With TLS, a step to 30,000/s opened all 2,048 connections at once, where plain HTTP needed about 800. Handshakes are now
  500 µs apart after the first 128, and a waiting request takes the first free connection.

One group at 30,000/s for 3 s, two alternating runs on 16 cores, steal time at most 0.4 s. The host's speed changed between runs.

| | p99, ms | Nodes and workers, µs | Feed, µs |
|---|---|---|---|
| `--secure`, unpaced | 233, 114 | 283, 317 | 81, 71 |
| `--secure`, paced | 75, 109 | 265, 334 | 63, 69 |
| Plain | 100, 136 | 314, 311 | 58, 61 |
