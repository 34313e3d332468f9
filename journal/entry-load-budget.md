# An entry loaded every row and value that it named

**Found by** independent tests, by models, and by reading each loop of `Apply` that loads something.

**Symptom.** One step that reads 2,000 values of 60 kB raised the peak memory of each node by 270 to 300 MiB, and a step may name 10,000. A chunk of short answers loaded each
row of up to 1 MiB that it answered. A restart replays the entry, so it could end all five nodes again.

**Cause.** The budgets counted items and copied bytes. Only wake-ups counted what they loaded.

**Fix.** The tables charge each record above 2 KiB to a meter, once per entry and by its content, and so do values above 1 KiB. Each phase of an entry has 8 MiB.

| What loaded without a bound | Beyond the budget |
|---|---|
| The messages of a chunk | They wait in a replicated inbox, with the later chunks of their stream. The leader acknowledges only handled chunks, so the sender's window bounds it. |
| The reads, locks and selects of a step | They become waiters with the tasks that existed already. |
| The first waiter of each message, of each released lock, and of each committed address | The same |
| Timers and tasks, other than wake-ups | They wait for the next entry. |
| The messages that an abort returns | It returns them in turns. A hold no longer copies a message above 1 KiB into its own row. |
| The value of each awaited or written map entry, which also went into each snapshot | Beyond 16 MiB in all, it stays in the data store. |
| The values of deferred answers | They are rows, which move to disk. |
| The values that the replica pins before an entry | At most 4 MiB. The cache now evicts in proportion to the size of a new value. |
| Steps, decisions, claims, replies and updates | The leader seals the entry at 8 MiB of rows. |
| `ExtendDeadlines` and `ResolveRequests` | The leader proposes one part after another. |
| The rows that a move preloads, and those of several queries | They stop at the budget, or trim the cache. |

**Rejected.**

- Voiding a step beyond the budget: it repeats executions, and can starve a small transaction behind large ones.
- Aborting a step whose answers exceed the record: it may reject messages, and stay within the limit.
- A half-applied chunk that the leader proposes again: backups and the archive compare stream positions, which would no longer be exact.

**Wrong guesses.** At first no account kept a large value. The simulator showed that a plain commit then read the disk in `Apply`, which it forbids.
Eight records per budget were expected to let each task advance. With a limit of eight records and colliding address hashes, three random
states never settled: a turn spent its budget on skipping waiters, and began there again. The first item of a turn is now exempt (`MayLoad`).

**Cost.** Beyond these budgets, `Apply` itself reads the values that are not cached. An export of maps fails if one entry replaces more than 16 MiB of
large values under its prefix, because the entry no longer keeps them all.

**Still long, in bounded memory.** A commit is atomic, so its entry reads each value that it replaces, for the state hash. Deleting 8,000 values of 60 kB in one transaction held up a group
for 5.7 s on an overloaded machine.

**Still unbounded.** A move exports a shard in one entry, and the resumption of a restore converts all new cutoffs in one. Refusing a large shard was considered: it would block the resize
instead, and measure that shard at each retry. The README lists both.

**Tests.** `TestStepThatReadsManyLargeValuesNeedsLittleMemory` on real processes, where the peak now grows by under 20 MiB. `load_budget_test.go` and `resumed_bytes_test.go` in the engine. The random steps and
the reference model of waits also run with a budget of eight records, and 250 seeds of the simulator passed once with it.
`TestShortCommandsReachManyLargeRows` takes the inbox and the parts of a call through real processes, but does not measure their memory.
