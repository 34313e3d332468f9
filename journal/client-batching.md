# When the client sends a batch

[api-batches.md](api-batches.md) has since replaced the token bucket.

## Problem

The starting design allows the server 7 µs of CPU per contract for its start, message and outcome, and an earlier
probe put one unary call at 108 µs. So writes must be batched, but an idle cluster must not get slower.

## Method

`GOMAXPROCS=4 go test ./client -run '^$' -bench Contract` runs the real client and, in a second process, real servers
over a backend that stores nothing and answers after 2 to 4 ms. CPU is each process's `getrusage` per contract; it
includes the backend's timers and the load loop. Latency is that of the start's acknowledgment. Ranges cover three
alternating runs of 2 to 3 s on a shared 32-core AMD EPYC virtual machine.

## Options

All send at once when nothing is in flight or 1,024 writes are queued, and allow eight batches in flight per group.
They differ in when a further batch leaves. With 4 groups at 100,000 contracts/s:

| A further batch leaves | Writes per call | Server µs | Client µs | p50 ms | p99 ms |
|---|---|---|---|---|---|
| Whenever fewer than eight are in flight | 26-28 | 13.3-15.3 | 16.9-19.0 | 4.6-5.0 | 8.4-9.4 |
| After a quarter of the average latency, 1 to 5 ms (commit 916cf20) | 73-75 | 11.3-12.6 | 14.8-15.8 | 5.3-5.4 | 7.1-7.2 |
| By a token bucket, one per 2 ms, burst 3 | 100 | 9.7-11.4 | 13.1-14.1 | 5.5-5.8 | 6.9-7.7 |
| **By a token bucket, one per 5 ms, burst 3** | 217-218 | 8.1-8.6 | 11.1-11.6 | 6.5 | 10.4-10.5 |

The chosen option under other loads, with the quarter-latency rule in parentheses:

| Groups, contracts/s | Writes per call | Server µs | p50 ms |
|---|---|---|---|
| 1, 100 | 2 (2) | 1,227-1,568 (1,459-1,663) | 4.4-5.1 (4.4-5.6) |
| 1, 30,000 | 282-291 (95-101) | 12.6-14.7 (20.1-27.1) | 7.2-7.8 (5.8-6.0) |
| 48, 30,000 | 5 (3) | 61-67 (99-108) | 6.0-6.3 (4.8-5.0) |
| 4, unlimited: 330,000-345,000 from one goroutine | 817-848 | 3.2-3.7 | 8.1-8.2 |

## Decision

The 5 ms bucket. It costs 1 to 2 ms of median latency under load, out of a budget of 100 ms, and saves about a third
of the server's CPU. The burst lets a start and a message that follow each other leave without waiting.

The work per write is half the roofline: 3.2-3.7 µs per contract with full batches. At 100,000 contracts/s the total is
still 15-25% above it, and the rest is cost per call. With 48 groups that cost is nearly everything. It is spread over 48
machines there, but the client pays it too (67-75 µs per contract), and only a longer interval or a persistent stream
in place of unary calls would cut it.

## Wrong guesses

- Spreading four batches over each round trip seemed adaptive. With a fast backend it sat at its 1 ms floor, and the
  moving average was code that bought nothing.
- The first benchmark had an almost empty heap, so the garbage collector ran far more often than in a node: 16.1-17.1 µs
  on the server, against 11.3-12.6 µs for the same code with 64 MiB of ballast.

## Related choices, not measured

- A write stores its context, and a sweep checks the unfinished ones every 50 ms. That avoids a goroutine, timer or
  registration per write, and delays the callback of an expired write by up to 50 ms.
- Starts have their own queue and backoff. With one queue, the starts that an overloaded group refuses would fill it and
  block the messages that the group needs to recover.
