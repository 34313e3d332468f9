# A snapshot encodes all marks on the state stage

An independent check of the hash table for the marks of undecided transactions, by a model, found a regression in latency. It is open, and no fix was attempted.

The B-tree froze by copy-on-write. `markTable.FreezeContent` encodes every counter before the next entry is applied, because it assumes few commits in progress.
The outage of a participant keeps finished transactions undecided, so their marks accumulate.

Two groups ran on four cores. One was stopped, and the other had 1,000 finished transactions with 500 local credits and one remote credit each.
`snapshot_log_bytes` was 4 MiB. One client then ran unrelated transactions.

| | B-tree | Hash table |
|---|---|---|
| Slowest unrelated commit, in two runs | 206 and 272 ms | 1,161 and 464 ms |
| `State.Freeze` alone, with 300,000 counters and 900,000 marks | 0.1 ms | 206 ms |
| `State.Freeze` alone, with 1 million counters and 3 million marks | 0.1 ms | 734 ms |

With 20 local credits each, the slowest commit took 60 ms with the hash table. The processes were not profiled, so the cause is inferred from the last two rows.

`TestKnownIssueSnapshotEncodesAllMarksOnTheStateStage` counts the allocations of `FreezeContent`. One shared buffer would shorten the pause and pass that test.
Only a copy-on-write view would remove the pause.

The hash table stays, because the lost catch-up at peak load was worse.
