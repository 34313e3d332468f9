# One refusal stopped a client's messages for a second

**Found** by a model, in a log of the leaders' queues during a wake-up. After a refusal, a group got 500-900 proofs/s instead of 15,000 for a second, although its queue was empty and starts continued.

**Cause.** In the Go client, messages of all names share a queue until one name is refused. That name then gets its own queue, whose window is half of its writes in flight. The new queue had none, so the window began at its minimum of 4.

**Fix.** The first window counts the writes in flight of the shared queue.

**Test.** In `TestFirstRefusalOfAMessageOnlyHalvesTheWindow`, answers take 100 ms. The longest latency after one refused batch was 1,175 ms, and is 249 ms.
