# Look-ups took gigabytes, and a flood of reads deposed leaders

**Found by** an independent test, by a model: 16 look-ups of 14 kB, each with one staged ID 2,000 times, took 2.5 to 3.7 GiB before their refusal.
That reads were bounded only by memory was [known](chunk-shares.md), but not its effect.

**Look-ups.** Only the history enforced the limit of 32 MiB. A look-up now counts open transactions too, decodes a repeated ID once, yields the stage after 1 MiB of rows, and
stops when its caller leaves. It polls only its reserved IDs, instead of all. Audits are hashed and decoded off the stage.

**Reads.** 200 callers that read 10,000 counters each, on five nodes of one group, delayed a commit by 5.8 s. With a timeout of 300 ms in the callers, the group went through 20 terms
and served nothing for minutes: the state stage had an unbounded queue of abandoned reads, and each refusal of the leader was retried.

- A node passes 20,000 keys at a time to its replica, and other reads wait in their goroutines. A read counts for at most 250 ms, so an unavailable group displaces no others.
- A leader samples during at most half of the stage's time. A count of addresses would not fit both cached counters and large values.
- A full leader answers `overloaded`, which is not retried.
- Reads and look-ups of up to 128 items have their own capacity at each of these points.

| The same flood, on 8 shared cores; single runs, with a third as the share | Median commit | Longest | Median read of one key |
|---|---|---|---|
| None | 7 ms | 20 ms | 1 ms |
| Reads | 18 ms | 150 ms | 2 ms |
| Abandoned reads | 129 ms | 226 ms | 27 ms |
| Look-ups of 10,000 IDs | 236 ms | 443 ms | 8 ms |

**The same kind.** No pool counted the pages of lists, of which 32 had taken 630 MiB in that test. A node now builds six full pages at a time (`TestConcurrentLargePagesAreBounded`).
It also runs only 16 searches for unknown names, each of which visits every shard; that has no test of its own.

Another independent test, by a model, found that one outcome which may be expired made a look-up load all its audits, and fail for their size. It now reads only the audits of such outcomes,
eight at a time, and keeps none (`TestLookupWithoutAuditsIsNotChargedForThem`).

**Cost.** A group that does nothing but large reads serves fewer of them. A node begins at most 20,000 keys of large reads per round trip to the leaders.

**Tests.** `TestLookupOfAStagedTransactionStaysWithinItsLimit` and `TestFloodOfReadsLetsTransactionsCommit` (12 large reads during ten commits; before, 480).
