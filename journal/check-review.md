# Review of the changed checks, of recovery and of the caches

## Problem

Several fault tests had been changed by their own authors after a failure, and the claims in recovery and the engine's caches had had
no second reader. This review was made by someone who wrote none of them.

## Changed checks

| Change | Verdict |
|---|---|
| A deployment counts from its acknowledgment, and starts are ordered by activation | As strict as the promise. |
| The replay check exempts a node that holds leader state | As strict. What such a node executes has no effect unless it commits. |
| Fetches are counted per operation | Weaker: an alteration on any replica excused a second operation. Now only one on a leader does. |
| A migration's target is accepted as the final deployment | Weaker: the start's deployment and every proposed target stayed acceptable. Now a migration needs the right source and an unfinished program, and an open transaction is bound to one deployment after each entry. |
| Three minutes of lag after any slow clock | Much weaker, and blind to early deadlines. Replaced; see below. |
| `MessageBytes` includes the message index | As strict. The index was not counted before it became a table, and a stale item panics in the final probes. |
| A replica that has already stopped for its rebuild counts as having noticed | As strict. Its error must name the same cause. |
| One crash during a mass wake-up | Weaker. The leader and its successor now both crash in the middle of 2,400 waiters. |
| Promise check: duplicate answers | Weaker for cancellations: in an outage, "already ended" passed if the transaction had merely started before. It must now be able to have ended. Two kept records still pass this claim. |
| Promise check: a division instead of a product, and no demand within a fault of no duration | As strict, judged from the present code; the history has no earlier version. |

The simulator took the full state hash of every replica after every entry. That flushes the caches, so no simulated replica
ever kept an unwritten record across entries, which a real node always does. Two of five now compare the attested hash at every
entry and the full one at every 32nd.

The fixed seeds reach an exclusion in about 0.9% of schedules, so about one change in 30 left all 400 without one. There are now 600.

## Time

Lag is now allowed only to a leader that has restarted and applied no recent entry, and only up to the error of a clock that is slow by
less than the downtime plus 2 s. Apart from that, log time may gain at most 0.7 s on true time between any two entries. That
bounds how early anything ends; the workload's clocks of ±0.3 s explain 0.6 s.

Writing that condition showed that the guarantee was wrong. It excluded only an outage of the whole group. With three nodes down for 10 s,
one of them elected on its return, and one survivor 3 s slow, time lagged by 3.0 s. The guarantee now states the real condition.

The survivors could send their floor, which would close that case but not the one in which they are unreachable. It was not built.
A floor follows the monotonic clock, which a time daemon can slew by more than the 1% that the floor gives up. A peer's floor that ran
ahead would make a correct clock look slow, and select a fast one. From reading only: the same slewing can push a node's own floor ahead.

The exclusion has since been removed, and survivors now send a time that can only lower a margin: see [group-time.md](group-time.md).

## Recovery

I found no schedule that loses a commit or elects two leaders with two lost disks. Every half of every configuration has one ID per slot, so
all quorums intersect by slot. A claim repeats both rounds before it answers, an alias repeats only true statements, and a claimed vote is spent.
That is an argument, not a search.

| Finding | Fix |
|---|---|
| An old disk below its floor reported `follower`, which the guarantees define as recovered. An operator could then replace the two disks that hold the commits that it lacks. | It reports `learner`, like a node in a joint configuration. `getRole` decides both. |
| The leader and one more node crash while only some know that a swap has ended. None of 128 combinations stalls, but 11 took 2.05 s against the promised 2 s: learning the commit index restarted the election timeout. | The node campaigns without a second timeout. |

If not even the promoted node knows of the end, the group does wait for a crashed node. That node still reports `learner`, so these are three failures.

## Caches and reused memory

I traced every mutation of a record and every pointer into an arena, a table slot and the reused entry, and found no error. As a test, an
overlay compared each unmodified record with its stored bytes at every flush and eviction, swept every second entry, and zeroed recycled
records, arenas and reclaimed slots. The seeds 2,001 to 4,000 passed.

Two small errors were found by reading. `TestStoppedReplicaDoesNotFlushLeader` and `TestGetBlockIgnoresLostLeadership` cover them:

- `Flush` ran the leader's first flush on a stopped replica. After a failed read of the data store, its outbox can hold a wrong answer,
  and a frame of 1 MiB leaves without waiting for the end of the batch.
- `getBlock` decoded the nil block of a lost leadership as block 0, which follows the cursor 2^64-1.
