# Python and TypeScript clients

**Problem.** In an earlier adoption probe, Python needed hand-written stream framing, and TypeScript had a file to copy. That file sent
one request per write, and reported a refused retry as a refusal although an earlier attempt may have taken effect.
The target of 5,000 contracts/s from one process leaves 200 µs of CPU for a start, a proof and an outcome.

**Decisions.** The alternatives were not built or measured.

| Choice | Alternative | Reason |
|---|---|---|
| JSON | Generated protobuf code | Payloads would also need CBOR and its rules for exact JSON. JSON fits the budget. |
| One address | Routing to leaders, as in Go | It works behind a load balancer, and needs no copy of the key hash. The cost: a batch mixes groups, so an unavailable group delays the others. |
| asyncio with aiohttp | Threads with `http.client` | Batching needs about a thousand concurrent calls. There is no synchronous interface. |
| Every write is a `Submit` | `Start` for a single write | Only `Submit` has the exact code and the cancellation's flags as plain JSON. A single call has them in a protobuf detail. |
| A batch that is refused as a whole with 400, 403 or 413 is halved | Validation in each client | One rule covers a proxy's size limit, malformed text in one write, and a denied ID in a look-up. |
| 32 long polls, then batched look-ups | Waiting on the stream | HTTP/1.1 needs a connection per wait, and the stream needs the scope `read` without limits. |
| A batch has the cursors of all groups | A cursor per batch, as in Go | A consumer stores one value. The first batch therefore waits for every group. |

**Measurement.** Each benchmark settled 20,000 contracts with 1,000 concurrent calls, three times in alternation, against one local group without TLS.
The client's CPU time per contract was 63, 64 and 65 µs in Python 3.11, and 49, 47 and 46 µs in Node.js 20. The load average was 119 to 172 on 32 cores,
so the runs establish no rate. The test's runs of 600 contracts, with TLS, a leader kill and a cold JIT compiler, took 203 to 283 µs and 633 to 673 µs.

**Wrong guess.** The test of a pending cancellation first sent two in one batch, and expected the answer within 1 s. Three of four runs took 15 s, as its timeout doubled to 8 s.
It now sends one, and allows for the 5 s in which a node repeats it.
