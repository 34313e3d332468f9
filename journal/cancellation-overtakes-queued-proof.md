# A cancellation overtook a proof that waited in the same client

Found by an independent test, by a model.

**Symptom.** After a partition of 15 s near capacity, 595 contracts were cancelled although the same Go client had been given their proofs 11 s before the cancellations.
With a paused group, that happened to 600 of 600. A cancellation that overtook its own start got `not_found`, and the transaction then paid.

**Was it a promise?** Not by the letter: unfinished writes took effect "in any order". But `Cancel` also promised to respect "the inputs that preceded the call", and the order decides who is paid.

**Cause.** Starts, messages and cancellations have [separate queues](cancellations-block-client.md), and the shortest drains first. The Python and TypeScript clients batch them separately too.

**Fix.** In all three clients, a cancellation waits for the earlier writes that name its transaction: the start, and messages with the ID in their key or as their recipient. Later ones wait until
the cancellation is durable, because a delayed cancellation would otherwise lose to them. `Terminate` does not wait.

| Rejected by argument | Why |
|---|---|
| Waiting for all earlier messages | A dead group would stop the cancellations of all others. A message on an unrelated key therefore stays unordered. |
| Searching the queues at each `Cancel` | It is quadratic in a backlog. |
| Not waiting for a message that a full buffer refuses | A proof is refused in that way while its start is late, which is the case to protect. |

**Cost.** One allocation and two map operations per write, under one mutex. In three alternating runs of `BenchmarkContract` on a busy machine, a saturated client took 8.4-10.6 µs per contract instead of 7.3-9.2,
and 13.5-16.5 instead of 13.0-14.4 at 30,000/s. A message behind a pending cancellation waits for its first answer, about 5 s.

**Tests.** `TestWritesQueuedInAnOutageKeepTheirOrderWithCancel` on real processes, `client/cancellation_order_test.go`, and one test in each of the other packages.
