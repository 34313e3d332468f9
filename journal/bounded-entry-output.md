# One entry needed gigabytes on every replica

**Found by** independent checks of crashes and of transaction semantics, by models.

**Symptom.** Reads of a 60 kB value from another group, the release of a lock with 80,000 shared waiters, and one request with 2,500
cancellations each exhausted the memory of all five nodes, again after a restart.

**Cause.** The work budget counted items and no bytes. Lock grants, answers and the outcomes of other groups' transactions had no budget.

**Fix**, under format version 4:

- A grant and its delivery are separate. The grant takes effect as before, so no rule of order changes. An answer beyond the entry's
  bytes waits in a replicated queue that stores equal values once (`answerqueue.go`). The confirmation of a timeout queues behind it.
- The queue pauses while the outbox is full. The leader slows it down while its workers are behind (`Entry.pauses_answers`).
- A lock stores its release times, so a continuation can tell for which waiters it was free before their timeout. An earlier
  design had given up bounded grants for lack of that.
- Outcomes and retained publications are charged by bytes. A COMMIT or ABORT from another group is deferred like a local one.
- An entry has at most 64 cancellations.

**Rejected.** Stopping the answers to a transaction at `MaxRecordBytes`: the owner cannot know which answers are recorded, since a branch
may be cancelled. Refusing chunks while the outbox is full: two groups could block each other, and commits would wait too.

**Cost.** A large answer can wait for a backlog of other large answers. Answers of up to 256 bytes do not.
Together with the other changes of version 4, `BenchmarkApply` with 30,000 suspended contracts took 11.4 to 14.7 µs per contract instead of
10.7 to 12.1 on one group, and 17.3 to 19.8 instead of 17.0 to 18.3 on three (three alternating runs on a busy machine).

**Left unbounded** until [the load budget](entry-load-budget.md): an entry loaded each distinct stored value and decoded each record that its commands named.
That is at most one copy of existing data. An entry that version 3 has committed must keep its result, and so its size;
docs/recovery.md has the steps.

A fix for the values was considered and not attempted. The leader cannot split one step, which may name 10,000 values of 64 KiB. Deferring the
request does not help either, because a waiting or granted hold retains its value in memory. It needs holds without values, and entries that name the values to load for them.

**Tests.** `entrybound_test.go` in the engine: before the fix, entries had 36 to 120 MB of output. The simulator's check `entry-bound`, with
`TestShortCommandsHaveBoundedOutput` and the planted bugs `unbounded-answers` and `unbounded-history-block`.
