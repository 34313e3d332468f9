# Batches in the API: their clock, their encoding, and forwarded writes

[tail-latency.md](tail-latency.md) has since shortened the longest delay to 2 ms.

## Problem

Under load the Go client sent one batch per 5 ms ([client-batching.md](client-batching.md)), the first of three timers in a proof's
path. Client and server each built an API message per write. A node forwarded each single call in a request of its own.

A request costs each side over 100 µs with its wake-ups, and a write in it about 1 µs. So the number of requests matters most.

## The clock

A batch now leaves once it has half as many writes as are unanswered, and at the latest 5 ms after the previous one. A round trip then
has about three batches at any rate. The bound remains because one slow write, such as a cancellation, delays its whole batch's answer.

With servers that answer in 2 to 4 ms (`go test ./client -run '^$' -bench Contract`, GOMAXPROCS=4, single runs at a load average of 20):

| Groups, contracts/s | Writes per call: bucket, new | p50 ms | Server µs per contract |
|---|---|---|---|
| 1, 30,000 | 284, 152 | 7.5, 6.3 | 11.3, 12.3 |
| 4, 100,000 | 234, 124 | 8.1, 6.5 | 5.6, 9.5 |
| 48, 30,000 | 7.0, 4.2 | 15.6, 8.1 | 48, 77 |

So a fast cluster trades CPU for 1 to 2 ms. Waiting for as many writes as are unanswered, instead of half as many, saved 4.7 µs in the
player and 4.4 µs in the server at 100,000/s, and cost 0.75 ms of median latency (`BenchmarkPlay`, one run).

On one real group at 25,000/s with 200,000 suspended, three alternating runs of 6 s on 32 otherwise idle cores:

| | Start acknowledged, p50 ms | Ready to commit, p50 ms | p99 ms | Nodes and workers, µs | Steal time, s |
|---|---|---|---|---|---|
| Token bucket | 25.6, 19.0, 19.0 | 99, 65, 66 | 234, 147, 171 | 382, 338, 334 | 1.0, 0.1, 0.2 |
| Clocked by answers | 18.4, 17.6, 19.6 | 63, 60, 68 | 102, 107, 138 | 328, 324, 338 | 0.2, 0.3, 0.2 |

Medians and CPU are within the noise, as expected: with a round trip of 19 ms, both rules send every 5 ms. The p99 was lower in all
three runs, for which I know no cause. The rule is kept for round trips below 15 ms, and because forwarding uses it too.

## The encoding

`rpc.WriteBatch` has the wire form of `SubmitRequest`, and passes one write at a time through the generated code. Decoded writes alias
one copy of the body. Decoding a contract's start and proof takes 0.42-0.45 µs and no allocation of its own, instead of 1.0-1.2 µs and 11
(`go test ./internal/rpc -run '^$' -bench Decode`, three runs). The client allocates 470 bytes less per contract.

In a profile of one real group at 25,000/s, the nodes' HTTP goroutines took 7.4 µs per contract, of which 0.9 µs hash the writes for
the leader. The budget was 6 µs including garbage collection, which that figure leaves out.

## Forwarded writes

A node now merges the single starts and messages that it forwards to the same leader, by the same rule. Cancellations stay alone,
because their answers wait for other groups. The price is that a merged write is answered with the slowest of its batch.

256 callers of JSON `Start` with TLS and tokens on two groups (`-bench JSONCalls`), in the same alternating runs:

| | Calls/s | CPU of nodes and workers, µs per call | p99 ms |
|---|---|---|---|
| One request per write | 20,200, 24,700, 25,900 | 851, 715, 682 | 38, 28, 29 |
| Merged | 25,200, 26,800, 26,700 | 580, 560, 545 | 23, 22, 21 |

## Reads are not merged

With TLS, 5,000 reads/s cost the node about 150 µs each in HTTP/2 and the API. The Go client could merge concurrent reads into one
snapshot. But a denied key or an unavailable group would then fail other reads, and a benchmark with one client would no longer show
what many clients cause. It was not built.

## An idle cluster

Medians in ms of 60 calls, three alternating runs on 16 cores with 5 s of steal time in all (`-bench 'Idle|JSONCalls'`). The new
code includes the rebuilt state and the replica's stages. No difference exceeds the noise.

| | Commit 4b9c84e | New |
|---|---|---|
| Go client, one group: start | 3.6, 3.5, 3.1 | 3.5, 3.3, 2.8 |
| Proof to commit | 9.3, 9.0, 7.8 | 9.1, 8.3, 7.2 |
| Read | 1.7, 1.6, 1.5 | 1.6, 1.6, 1.3 |
| Go client, two groups: proof to commit | 10.8, 8.7, 7.6 | 9.4, 9.5, 7.8 |
| JSON, two groups: `Start` | 3.8, 2.7, 2.4 | 3.0, 2.8, 2.2 |
| `Send` | 3.4, 2.9, 2.1 | 2.0, 3.6, 2.3 |
| `Read` | 3.4, 2.3, 2.4 | 2.5, 3.0, 2.3 |
