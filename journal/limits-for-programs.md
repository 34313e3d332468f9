# Programs ignored the limits of the buffer, the outbox and the state

**Found by** an independent test, by a model.

**How it showed.** One job's messages reached five times the buffer's limit, and every other sender was refused. Publications for a failed group reached 128 times
`max_outbox_bytes`, and their healthy group refused all starts. Nothing bounded the starts of programs.

**Cause.** Only admission knew these limits, and a program's effects do not pass it. A step waited only for a congested group that it named.

**Fix.** `admission.StepGate` checks a step before it enters the log. A refused step is dropped, and executed again after 0.5 s. A client's start is refused for its first
step. A child opens without it (`Start.defers_step`), because its parent has committed. Each group announces how many bytes the others may add without asking.
Beyond that, the home group asks the owner for each step.

| Option | Why not |
|---|---|
| The owner withholds `PREPARED` | The other participants have prepared, so reads of their keys would wait for as long as the buffer is full. |
| The owner only announces that it is full | The home group knows no waiters, so a producer and its waiting consumer would deadlock. |
| A step that consumes at least what it sends never waits | A message to a waiter is always admitted, so contracts that forward their proofs to nobody would grow the buffer without bound. |
| Shares by sender, as for clients | Most programs name no sender, so one job would stop all. A program's share is per sender and channel. |
| Starts wait at the limit for clients | Clients refill every free slot, and contracts with stages that all wait to start a child would deadlock. |

A program that frees space gets higher limits; `go doc ./internal/replica/leader/admission` has them. Follow-ups need none, since each replaces its parent.
A publication stays in the buffer for its TTL, so a waiter no longer exempts a topic that has its share of a buffer at 1.5 times the limit.

Returned messages can lift a buffer above every limit, so other channels stop no step that frees more than it adds. At first, other senders did not either: an independent test, by a model,
then filled a buffer to five times its limit with forwarders that each named another sender. Large messages of receivers now have the share of their channel.
[Held messages](held-messages-counted-as-buffered.md) do not count (`TestHeldDocumentsDoNotCountAsBuffered`).

**Cost.** A step below 512 bytes is not decoded while no group is at a limit. At a limit, a step with effects in that group takes one more round trip, and
the leader repeats up to 800 refused steps, or 6 MB of them, per second.

**Limits.** A cancellation stays pending behind a refused step, since aborting would overtake the message that enabled the step. Programs that all wait for
each other's future receivers, or for their children's children, wait until a TTL, a deadline or an operator ends that.

**Tests.** `TestJobWaitsAtAFullBufferUntilAProgramDrainsIt`, `TestPublisherWaitsAtTheOutboxOfAFailedSubscriber`, `TestParentWaitsAtTheLimitOfOpenTransactions` and
`TestProgramMessagesStayWithinTheBufferLimit`.
