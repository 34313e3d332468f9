# Slow first steps delayed the same client's messages

**Found by** an independent check of the clients, by a model.

**Symptom.** Beside starts with slow or looping first steps, 21 of 30 calls of `Send` took 10.2 to 11.6 s. The receivers still committed within 1.6 s. From a second client, the calls took 28 to 59 ms.

**Cause.** Starts and messages shared their batches and the limit of 20 batches in flight. A batch is answered once all its starts have had their first step.

**Fix.** Sends and publications have their own batcher in each group, like cancellations. No order is lost: unfinished writes were already documented to take effect in any order.
Each batcher now uses only one of its two queues. The scheduler was left unchanged to keep the fix small.

On one group of real processes on 4 cores, 30 calls of `Send` beside 30 looping starts took a median of 10.1 s and at most 17.2 s before the fix,
and 0.2 s and 0.4 s after it, in one run each.

**Cost.** A mix of starts and messages takes up to twice as many requests. Each kind has its own send window, so up to twice as many bytes are in flight.
These are ranges of three alternating runs of `BenchmarkContract`, with client and servers on 4 cores of a busy machine. The last row saturates those cores.
The figures of `freight bench` were not measured again.

| Groups, contracts/s | Writes per call: before, after | Client µs per contract | Server µs per contract | p50 ms |
|---|---|---|---|---|
| 1, 30,000 | 111-112, 54-57 | 15.0-18.1, 19.0-22.5 | 13.2-15.5, 16.3-18.9 | 4.9-5.0, 4.8-5.5 |
| 4, 100,000 | 89-90, 44-45 | 10.1-11.1, 12.2-13.3 | 8.0-8.6, 9.3-10.2 | 5.0-5.1, 5.1-5.2 |
| 48, 30,000 | 3.6-4.5, 3.5-3.8 | 60-63, 68-70 | 58-60, 55-61 | 8-11, 24-27 |

**Not changed.** A node that forwards requests with a single write still merges them into batches that are answered together. Through a tunnel, a single message can therefore still wait for a slow start.

**Test.** `TestUnansweredStartsDoNotDelayMessages` covers the shared batch and the shared limit, for sends and publications, in virtual time. All four cases failed before the fix.
