# One request, or one restart, exhausted the memory of all five nodes

**Found by** an independent test, by a model.

**Symptom.** With `GOMEMLIMIT=640MiB`, 2,000 cancellations of rows of 360 kB took every node above 1,280 MiB, again at each restart. So did the replay of
a log with 26,000 inputs of 60 kB.

| Cause | Fix |
|---|---|
| A large row stayed decoded for 500 ms, however many there were. Look-ups and predictions added to that. | Each table keeps at most 32 MiB decoded after an entry or a query. |
| The free list kept the content of evicted rows alive. | A large record is cleared, and not reused. |
| Only the leader's admission limited the rows and the history that wait for the disk. | `Apply` waits while they exceed an eighth of the memory, between 4 and 256 MiB. |
| A wake-up or a burst of timers counted rows, and not their bytes. | A resumed transaction is charged to the work budget by the size of its input and record, which no cache affects. |
| A message always reaches its first waiter in its own entry. | The leader seals an entry once its messages' receivers have 8 MiB. |

**Wrong guess.** The first three fixes were expected to suffice. With messages instead of cancellations, the leader still exceeded the limit in its prediction.

**Left unbounded** were a chunk from another group, which loaded every row that it answered, and `ExtendDeadlines`; see [the load budget](entry-load-budget.md).

**Cost.** While `Apply` waits for the disk, the whole group waits. With 1,000 such rows and `GOMEMLIMIT=320MiB` on an overloaded machine, no other transaction
committed for 15 s after the messages, and leadership moved twice. With 800 cancellations, that gap was 5.6 s. Each is one run.

**Tests.** `TestReplayOfTheLogWaitsForItsRowsToReachTheDisk` on real processes. `TestDecodedRowsAreBoundedInBytes`, `TestWakeUpOfLargeRowsContinuesInLaterEntries` and
`TestEntryIsSealedByTheRowsThatItsCommandsLoad` have no counterpart there, which would need hundreds of megabytes per node.
