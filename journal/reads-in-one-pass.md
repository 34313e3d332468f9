# Reads in one pass

## Problem

On 48 groups at 30,000/s, the median read took 70-85 ms (an earlier probe; the limit is 8 ms). A read asked the homes for their clocks, chose its timestamp, and then waited a second time for their next chunks
([reads-of-hot-accounts.md](reads-of-hot-accounts.md)). Its read indexes were half of the frames within a group. And once a home may commit under an intent, an owner's prepares no longer tell it what to wait for.

## Design

The coordinator proposes the present time. The owners and the homes raise their logged clocks to it in parallel, and the homes answer with the chunks that the owner lacks. `go doc ./internal/replica/read` has the rules.
An earlier prototype of this handled only counters with equal clocks, and fell back to the old protocol. These cases needed decisions:

| Case | Options | Chosen |
|---|---|---|
| A commit from before the read is above its timestamp. | A new attempt at a later time can fail again for ever, because an owner keeps no versions and a hot key has moved on. Recent versions would cost every write, and would not tell whether the commit was reported. | The session stays open, and repeats its pass from the same sample. So a second request still exists, but only for skew and delay. It ends after that one. |
| Which commits precede the read? | Those that the leader has applied suffice for the documented promise, but the simulator requires every committed entry. A read index gives that, at the cost of the frames. | The log stage publishes its commit index in an atomic. The server follows the entries up to that index, and the entry that raises the clock proves the leadership. |
| How high are a home's earlier commits? | Its clock at the query's arrival is simple, but is above the timestamp after any small delay. | The highest commit in its chunks for this owner. The clock counts only if the answer omits one of them. |
| A commit has prepared, so its message has no effects. | Wait for the owner's log, as before. | The owner looks up the prepared effects. It waits only for map writes, moves, revoked prepares and backlogs above 8 KiB. |
| The confirmation of the owner's state | After the last answer it adds about 6 ms, because a busy state always has an unconfirmed entry. | The owner takes its view as soon as its clock has reached the timestamp. The confirmation then runs beside the queries. |
| An intent arrives during the read. | Ask its home afterwards, which doubles the time on keys of medium heat. | The answer to the intent has the read's timestamp. Only a late prepare costs a further query. |
| The coordinator's clock is ahead. | It would raise every logged clock, and give all other reads a second pass. | The coordinator uses its group's time, and an owner accepts at most 10 ms more than its own. |
| A read of one group, with no home to ask | An entry would make each such read an fsync. | It keeps the owner's clock as its timestamp, and a read index. |

The clock queries, the watermarks and the queues of waiting sessions are deleted. The package has grown all the same, by about 350 lines.

## Measurements

`go test ./internal/testing/simulator/schedules -run '^$' -bench StandardReads -benchtime 1x -load.duration 300ms -load.seed N`, for the seeds 1, 2 and 3. It simulates 48 groups at 30,000/s with round trips of 2 ms, syncs of 0.7 ms
and random pauses, and charges no CPU time. A read has the accounts of a contract, and half of them also the top carrier and the top shipper. Each run has 70-100 reads.

| Build | Read p50, ms | Read p90 | Contract p50 | A leader's frames per second within its group | To other groups |
|---|---|---|---|---|---|
| Two phases | 42.7, 39.6, 43.7 | 51, 47, 50 | 49 | 3,813, 3,325, 3,623 | 4,099, 3,901, 3,997 |
| One pass, with prepares | 25.4, 24.4, 26.0 | 29, 29, 32 | 49 | 1,851, 1,845, 1,856 | 4,346, 4,011, 4,120 |
| One pass, intents without reuse | 21.0, 20.6, 21.6 | 27, 26, 27 | 40 | 1,818, 1,832, 1,848 | 4,518, 4,209, 4,312 |
| **One pass, intents with reuse** | 21.8, 20.6, 23.0 | 27, 26, 28 | 40 | 1,804, 1,820, 1,851 | 4,684, 4,337, 4,465 |

With prepares, an owner cannot look up the effects of a commit that it has applied after its view. It then takes another view, which probably explains the 4 ms between the second and the third row.

A read of two rarely used accounts gains nothing. In `BenchmarkFreightLoad` with seed 1 it took 14.5 ms before, 13.6 ms with prepares and 15.8 ms with intents, because it needs one entry and its confirmation either way.

### Reads that stall while one group is down

The same runs end by isolating a group that owns none of the five largest carriers and shippers, and then send 1,000 reads of each kind. The figures are the percentage that gets no answer.

| Build | A contract's accounts | With the top accounts | Standard mix, mean |
|---|---|---|---|
| Two phases | 71, 66, 68 | 100 | 84 |
| One pass, with prepares | 69, 62, 68 | 100 | 83 |
| Intents without reuse | 59, 63, 68 | 100 | 82 |
| **Intents with reuse** | 74, 75, 77 | 100 | 88 |

The earlier probe on real machines saw about half of the reads stall, but its readers were stuck and sent fewer, so the two figures do not compare. Every group pays the top carrier about 120 times per second,
so it always has a prepare or an intent there, and no protocol that includes acknowledged commits can read that account without it.

Intents alone do not raise the share. Their reuse raises it by 6 points, and saves no latency for a contract or a read: the prediction already hides the wait for an intent.
Reuse stays because of the opposite failure. With it, payments to a hot account commit while its owner is down, and those were a quarter of all contracts. A stalled read can be repeated, and a stalled contract holds up a payment.

## What failed

The first version needed a second pass for 21 of 99 reads, with a p90 of 44 ms. The guess was that paused owners received their requests late. A trace showed that the cause was in the protocol.
A round of queries waited up to 4.7 ms for the previous one, which is longer than an entry takes to commit. Each query also carried the time of its round, to serve later passes, and so raised the homes' clocks above the timestamps of other reads.

| Change, seed 1 | Reads with a second pass, of 99 | p50, p90 in ms |
|---|---|---|
| None | 21 | 23.1, 44 |
| A burst allowance for rounds (not kept) | 11 | 22.3, 39 |
| Only the sessions' timestamps in a query, and a pause of 40% of the delay of an entry | 1 | 22.1, 28 |
| **And a timestamp that is 4 ms ahead instead of 2** | 0 | 21.9, 28 |

Starting a second pass before the first has ended was designed, and was then no longer worth its code.

## What remains

**The goal of 16 ms is missed in the simulator.** In a trace of reads of the top carrier, the median home answered 13.6 ms after the request had reached the owner: a round trip, 5 ms until its entry was applied, and 6 ms for
the logged confirmation. The slowest of the 47 answered after 21.5 ms, because of the pauses. The client's round trip and the coordinator's add 4 ms.

- A timestamp in the past would let entries that are already in flight close it, and save about 3 ms. It would leave no margin for skew and delay.
- An answer could leave at a peer's equal hash, without the logged confirmation. But a read would then report commits that no later replay is compared with.
- A lease would not help, because the clock has to be logged in any case.

These figures come from the simulator. For the two phases, real machines took about 1.8 times as long.

## Checks

`TestReadsRaceWithCommits` runs 720 reads beside commits, with clocks that jump by up to 100 ms, queries that overtake chunks and leaders that apply late. The simulator's checker compares each with the committed logs.
`cmd/plant/read_bugs.go` has one bug for each rule. Those that need a deferred chunk or commit, a trimmed outbox, a moved transaction or an export have tests in the package instead: the schedule did not catch the two of them that were tried.
