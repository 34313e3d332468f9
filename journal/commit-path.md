# The serial rounds of a contract

## Problem

A contract across groups waited for 13 round trips and 8 fsyncs, and a loaded group cost 3.8 cores at any rate (earlier probes). Each output took three round trips and two fsyncs:
the entry's commit, a follower's hash, and a confirmation entry. The targets were a p99 of 80 ms with `--round-trip 2ms --fsync-delay 1ms` at 6,000/s ("zones"), 65 ms at 30,000/s, 60,000/s within 100 ms, and 1.9 cores.

## Method

`freight bench` ran on 32 cores with 200,000-300,000 suspended contracts for 5-6 s, not with the standard profile. About half of the runs had 20-100 s of steal time, which then
determined their latency: one build had a p99 of 69, 174 and 589 ms at 0.5, 36 and 39 s. Cells give p50/p99 in ms, and steal time in parentheses. Every run passed the result check.
`TestSerialRoundsOfAContractUnderLoad` derives the rounds from the simulator. It counts an fsync of 10 ms up to twice, because an entry also waits for the one in progress.

## What each change gained

| Change | Round trips + fsyncs, one and two groups | 30,000/s before | After | Zones before | After |
|---|---|---|---|---|---|
| 1. The next entry carries the hash | 7 + 7, 12 + 12 | 59/119 (5), 89/153 (24), 119/234 (33) | 43/69 (0.5), 104/174 (36), 109/589 (39) | 77/109 (0.6) | 71/106 (0.4), on another machine |
| 2. Followers apply before the commit | 6 + 5.7, 9 + 7.4 | 48/82 (3), 46/79 (6), 128/549 (33) | 41/67 (0.4), 41/85 (1), 226/1,216 (65) | 67/99 (1), 69/101 (2), 128/206 (53) | 54/78 (2), 65/102 (24), 96/167 (49) |

All five replicas attested 98.3-100% of the commits before, and 98.6-100% after.

**1** has three further parts, which were not measured apart. Outputs leave at the commit of the entry with the hash, not after its `Apply`. A request waits only for its own entry, and a read-only one only for the
peer's hash. Outcome streams get their blocks on the scheduling stage, where they had passed the state stage three times.

**2** also changed the pacing, which no longer doubles the interval for entries that only wait for the network. That costs 14% more CPU across zones, for more entries.

Three alternating runs each at 30,000/s, with at most 4 s of steal time, and with every commit attested by all five:

| Build | p99 | CPU per contract, µs |
|---|---|---|
| Changes 1 and 2 | 75, 60, 68 | 537, 511, 512 |
| **3. Followers learn of a commit from the next append**, except the one that attests fetches. An entry takes 9.2 instead of 12.1 Raft messages. | 65, 63, 85 | 502, 503, 508 |
| And a timer slack of 1 µs (8bfe8000, removed again). It shortened a hand-off between busy goroutines from 165 to 102 µs in a microbenchmark, and nothing here. | 67, 62, 67 | 513, 506, 514 |

The last build, which also has other work on `Apply`, gave these in three runs:

| Case | Result | Target |
|---|---|---|
| Zones | p50 51, p99 72-73 | 80: met |
| 30,000/s | p99 62-67 | 65: missed in two runs |
| 45,000/s | p99 110-133 at 405-409 µs, attested by all 99.3-100% | 60,000/s within 100: missed |
| One group at 2,000/s | 3.6-3.7 cores, of which about 0.5 depend on the rate | 1.9: missed |

## Who applies early

An earlier probe applied entries on all replicas when they were appended. A replica cannot undo an entry, so a truncation means a reload. Nearly every deposed leader has an uncommitted tail,
and would also have lost the results of its attempts in flight. The leader therefore applies only committed entries.

Its hash would then come one fsync later than the followers'. So it logs a hash on which three followers agree, and releases the outputs once it has had that hash too. Two would be as much evidence as the leader and one peer,
but two followers with the same defect, as during a rolling update, would stop the other three. The planted bug `log-hash-of-two-followers` shows that.

A logged hash had also proved that its leader had revoked the requests which the entry ends. It no longer does, so each confirmation names the leader's applied index.

**Cost.** A follower that is cut off together with its leader reloads its state once the partition ends. Entries with a deployment, a configuration, a full audit or any unlisted field still wait for their commit.

Two exhaustive tests run the production code through every order of events: `TestOutputGateFollowsItsModelInEveryOrderOfEvents` and `TestEarlyEntriesKeepTheCommittedStateInEveryOrderOfEvents`.

## Wrong guesses

- I expected change 1 to remove a third of the fixed cost, since it halves the entries. One group at 2,000/s used 4.9 cores before and after, on different machines, and 30,000/s fell only from 539-571 to 525-529 µs per contract.
  Under load the two kinds of entries had mostly shared their fsync: 561 per second for 438 ordinary entries. In a profile at 2,000/s, the log's writes were 9% of all samples and the peer sockets' 7%. The Go scheduler had 19%, and the leader as much as its four followers.
- After change 2, two planted bugs that release outputs too early went unnoticed, because the hash was now synced together with its entry. Their schedule now delays the followers' hashes.

## Not kept or not built

| Idea | Result |
|---|---|
| `batch_interval = "4ms"` by default | 3.2 instead of 4.9 cores at 2,000/s, and 472-505 instead of 471-529 µs at 30,000/s. A contract waits for seven entries, and no latency target has that much slack. |
| 12-16 threads per node, four times the collector's headroom, no doubling of the interval | Inconclusive: in 18 runs with 13-107 s of steal time, latency followed the steal time. CPU per contract differed by less than its spread. |
| Overlapping log writes | Not built. An fsync took 0.6-0.8 ms, and 1.8 ms across zones, which is below the interval. It would save up to three fsyncs on slower disks. Two concurrent syncs of one descriptor can report a write error to only one caller, so it needs a descriptor for each. |
| No allowance for a responsive follower that replays slowly | It fixes `TestKnownIssueSlowResponsiveFollowerDelaysEveryCommit`, but `TestEquallyLoadedReplicasAreAllAwaited` then commits with three attesters. |

## What limits the rate

`Apply` is three quarters of the leader's state stage, which saturates at 22,000-25,000 contracts per second and group. More groups cost more messages: three at 45,000/s used 438 µs per contract, and 88 µs in the feed and the player.
60,000/s would need all 32 cores at that cost.
