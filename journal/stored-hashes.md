# Outputs after one round trip

**Built in 40f6975c, and [removed again](#removal), because it broke promises.**

## Problem

On [48 groups](time-at-full-size.md), a contract took 63 ms on its home leader. With R for a round trip, F for an fsync and P for the wait for the next entry, it passed:

| Phase | Logged confirmation | Stored hashes |
|---|---|---|
| The proof's entry, and a follower's replay of the fetch | P + 2R + F | the same |
| The reply's entry, until `PREPARE` leaves | 2P + 2R + F | P + R + F |
| The participant's entry, until `PREPARED` arrives | 2P + 3R + F | P + 2R + F |
| The decision's entry, until the outcome leaves | 2P + 2R + F | P + R + F |

Each of the three confirmations took 4 ms there. They exist only for [the replay check](replay-check-missed-last-entries.md): if all replicas restart and replay the last entries
differently, no leader may serve. That needs the hash on three disks, but not in the log.

## Options

Only the last was built. The others were compared by argument.

| Option | Saves | Objection |
|---|---|---|
| Outputs leave at a peer's hash, which is logged later | 3R + 3P | It opens the window of the replay check again. |
| Only chunks of prepares leave that early | R + P | Chunks are numbered, so a sender that replays differently needs a hash chain in each stream to notice. |
| The prepare leaves beside the reply's entry | 2P + 2R + F | An execution on an uncommitted choice would block reads, against promise 6. It also doubles the prepares. |
| The leader applies first and logs its own hash | 3R + 3P | Each deposed leader would reload its state. |
| The hash is in the follower's log record | 3R + 3P, an fsync and a packet | Every acknowledgment would wait for `Apply`, and the log needs a new format. |
| **Followers sync the hash in `confirmed_state`, beside the log's write** | 3R + 3P | A second fsync per entry on each follower |

## Decision

In that commit, `internal/replica/stored_hashes.go` has the rules. The logged confirmation remains, and releases an output if it comes first, as with two followers down or slow.

A stored hash has no second witness, so one that a replay contradicts may come from damaged memory. A new leader therefore counts: it waits only while the holders of another hash
and the replicas without an answer are a majority. One damaged follower thus stops a group only if the leader and a further node fail within the same few milliseconds, until one of them returns.

The check misses one case that the logged hash covered: all replicas replay those milliseconds differently, and one of the three holders has also returned with an old disk.
An empty disk is covered.

Followers store hashes from a round trip of 1.5 ms, and only if that is longer than an fsync. One machine is unaffected.

## Result

`TestSerialRoundsOfAContractUnderLoad` counts 5.1 and 5.9 round trips for one and two groups, instead of 6 and 9. On 12 groups, three alternating runs had a p50 of 42-46 instead of 49-55 ms,
and a confirmation took 0.3 instead of 3.3 ms. The p99 was 83-132 against 95-117 ms. On noisier machines a confirmation took a mean of 1.5-2.6 ms, because it needs the third fastest follower.

An independent test, by a model, ran 112 faults on real processes with round trips of 10 and 30 ms, and found no broken promise. Damaged state was tested only in the simulator, where 500 random
schedules also passed with the storing forced on. Five planted bugs show that the schedules of `stored_hashes_test.go` can fail.

## Wrong guesses

- I expected 3 ms more if the leader also synced its hash after `Apply`, as one of the three. In three alternating runs on 12 groups, the p50 was 53, 50 and 58 ms with that and 49, 54 and 48 ms without,
  and a start took 11.9-12.5 against 11.0-12.3 ms. The followers were fairly quiet then, and the feed was not. It costs the leader an fsync per entry, so it was not kept.
- I took the round trip from the statuses. They pass the state stage, so an overloaded machine measured 3-8 ms and added the fsyncs when it could least afford them. Heartbeats measured 0.3 ms.
- A contradicted replica waited for a logged confirmation. When all five had been damaged differently, none came.
- A rebuilt replica counted as a witness once it voted. The two remaining holders reloaded at the same moment, and the new leader heard no objection.
- One frame reported several entries, and an attestation could overtake it. The leader then took a stalling follower for a distant one, and waited for it at each stall.

## Removal

A second independent test, by a model, found that a group with a majority served nothing, without an alarm, until a crashed node returned. It takes a node that was once replaced and restarts with a damaged
`confirmed_state`, while the leader and one more are down. That stalled 10 times on real processes, also on one machine; ba00a250 served 12 of 12 times. A forged hash on one follower, with two nodes down, stalled 7 of 9 times.
By reading, a damaged file also opens the gap in the replay check. A narrower fix would have kept that gap, and no promise may be traded for speed. After the removal, the first trigger served 5 of 5 times.

The removal gives back the 7 ms. It also moved three simulator runs, which had been written or last run with the stored hashes:

| Run | Cause | Action |
|---|---|---|
| Outage seed 633 | A deadline stayed deferred after its last inherited fetch had ended. | Fixed, with a unit test |
| One slow log | The median rises by 5 ms in 1 of 8 seeds, and the limit is below 5 ms. | [Mostly chance](one-slow-log.md) |
| A returning group's backlog | Up to 6 of 1,034 starts are refused in 2 of 6 seeds. Halving the backlog's share of an entry did not help. | [Fixed](backlog-recognized-late.md) |
