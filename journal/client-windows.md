# One window per refused scope

## Problem

A fast `overloaded` answer enlarged the Go client's send window, and any accepted write reset its backoff. An earlier probe counted 4 million
refusals in 10 s at twice the capacity. Refused writes went [to the end of the queue](refused-writes-block-the-queue.md), so a start could lose
to newer ones for as long as the overload lasted. `freight bench --case overload --scale 0.15` had a goodput of 43% (one run, busy machine).

## The rule

A refusal names a scope and a retry delay. The scope pauses, halves its writes in flight once per round trip, and sends the oldest first.
The limit ends with the scope's backlog. The byte window stays, because it answers timeouts on slow links and not refusals.

The client cannot tell which new write needs a congested destination, or shares the cause of a refusal without a scope. Only refused writes join those two
scopes, so each new write costs one refusal and can overtake. Writes refused without a scope take turns, at least 256 per round, because some are refused forever.

## Options

`TestOverloadKeepsGoodputAndOrder` offers 25,000 starts/s to a model that serves 10,000/s and refuses beyond a wait of 50 ms. Single runs in virtual time, scope `class`:

| Variant, each including the previous ones | Goodput, 1 client | Refusals per write, 1 client | 25 clients |
|---|---|---|---|
| Halve; grow by 128 per round trip, at most by 100% | 65.7% | 0.02 | 1.28 |
| A batch has at most a quarter of the window | 98.3% | 0.08 | 0.76 |
| Later writes pass those that wait for their retry delay | 99.7% | 0.08 | 0.76 |
| Growth of at most 50% | 99.9% | 0.08 | 0.27 |
| Growth of at most 25% | 99.8% | 0.07 | 0.08 |

I expected the first row to suffice. But after a pause the whole window left as one batch, which is answered as a whole, so the server idled once per round trip.
The third row needs a further state of a write and a timer per batch for 1.4 points, and was removed. Growth of 50% is kept: from the minimum of 4 it
reaches 256 in 10 round trips, against 19.

## A group that serves no write

In one run of the `partition` case, the healthy group was nearly idle from the fourth second of the fault on: the player sent it 1,000 to 3,000 starts/s instead of 12,000. A failure of the
group paused its class but had no window, so the client repeated the whole backlog after each pause of at most 100 ms. In virtual time, 20,000 writes caused 511,000 failed attempts in 3 s.
That this slowed the player is an inference; it was not profiled.

Such a group now gets one batch of 256 per pause, and everything again after its first answer. A limit on the writes in flight was rejected by argument: a probe of cancellations can wait for seconds.

In one later run at 12,000 contracts/s, half the earlier rate, the healthy group got its whole load throughout the partition, at a p99 of 40 to 51 ms. The whole case still had 480 ms: for eight seconds
after the return, both leaders applied about 50,000 messages/s, and their entries took 20 to 37 ms. Both runs had much steal time.

## Python and TypeScript

They cannot compute a write's group, so holding back new writes would let one full group stop all. They pace only refused writes, per `refusing_group`.
4,000 concurrent starts against a model with 200 slots caused 4,400 to 4,600 refusals, 3,900 of which are first attempts.

## Single JSON calls

In a profile of `overload-json`, connections took 31.3 s of 70 s. Of that, `net/http` outside the handler had 12.4 s, JSON decoding 2.6 s and routing 4.0 s.
A node that remembered refusals could therefore save about a fifth of a call, and that was not built. Instead a node delays the refusal by 250 ms, which costs no CPU and
limits a connection to four refusals per second. The price is that a caller with few connections delays its own other calls.

Two alternating pairs at a load average near 55 gave a goodput of 17,800 and 28,200 contracts/s without the delay, and 27,200 and 23,200 with it, which is within the noise.
The p99 of settlements fell from 7.9 and 5.4 s to 2.8 and 3.1 s. Other delays were not tried.

## The cost of a request

`net/http` sent the headers of each request in a system call of their own, because it does not know Connect's body type. Each batch also grew a new goroutine's stack.
`BenchmarkPlay` at 30,000/s with GOMAXPROCS=4, two alternating runs, in µs per contract:

| | Player | Server |
|---|---|---|
| Before | 43.0, 39.5 | 34.6, 32.7 |
| One system call per small request | 38.3, 38.2 | 29.7, 31.0 |
| Also reused goroutines | 34.9, 33.8 | 30.3, 29.9 |

Neither is visible at 150,000/s (26 to 27 µs). There the player's limit of five threads gave a p99 of 70 to 228 ms. With ten it was 13 ms, so the limit now follows the rate.

## Measuring capacity

Recovery and goodput are relative to the capacity, and a search for it takes minutes. The benchmark uses closed loops instead. A single loop directly after the load
gave goodputs of up to 142% with JSON, so it was too low; I suspect the cold cluster, but the machine was too noisy to tell. The best of three loops is used.
Loops with 1,024, 2,048 and 8,192 outstanding per group reached 30,700, 35,300 and 53,500 contracts/s with the Go client.

## Result

With the leader's new admission rule and `--scale 0.2`, at load averages of 50 to 70, the Go client's goodput was 64% and 70%, **which misses the 90%**.
The cause is not isolated. The second run had 25,000 refusals in 12 s for over 500,000 accepted writes, so it is no retry storm, and the best of three loops favors
a quiet moment of a shared machine. Single JSON calls reached 94% in one run.
