# The client's writes collapsed on a slow link with a queue

**Found by** an independent check of the clients and connectors, by a model.

**How it showed.** On a link of 10 Mbit/s with 2 s of queue, at most 63 of 10,000 starts were acknowledged in 120 s.

**Cause.** The [first fix](slow-client-links.md) assumed that a batch fails at its own timeout of 10 s. Here the status probe queued behind the batches, and
cancelled them after 1.7 s. The window counted that as a fast batch, and grew.

**Fix.** Only an answer within 1 s enlarges the window. A batch that ends later without an answer reduces it.

**Cost.** A paused leader now also reduces the window, which doubles again with each round trip.

**Test.** `TestSendWindowShrinksWhenProbesTimeOut`, which failed before the fix.
