# Writes of a hot map key without a lock

## Problem

A map's lock is held through the whole commit. An earlier probe measured 330 writes/s on one key, 164/s with two groups and 33/s across zones. The target was 10,000/s, and the goal 50,000/s.

## Options

Only the chosen one was built; the others were compared by reading the code.

| Option | Decision |
|---|---|
| The last commit to arrive wins | Rejected. Two keys in different groups could end with different writers, and neither a snapshot read nor the SQL copy could tell the order. |
| The owner's prepare order wins | Rejected for the same two reasons. |
| The program passes a version | Rejected. The version would be stored forever, a deletion would need a tombstone, and every consumer of map changes would have to compare versions. |
| A method of `Map` | Rejected. A locked read would no longer be current at the commit. |
| **A separate type; the highest commit timestamp wins, and then the highest transaction ID** | Chosen. It is an ordinary `WRITE` effect on an ordinary map address, so clients, audits and exports see nothing new. |

The first plan stored the timestamp with each value. That is unnecessary: a commit can precede an applied write only if it was already prepared then. The owner
keeps the position of a value only while the key has prepares. Upgrades and shard moves export settled state, which has no such row.

A read samples a value without its position. A write therefore repeats the change that has stored the present value, as long as a late one can follow.

**Timestamps alone were wrong.** A home with a fast clock reports a commit whose `COMMIT` is still in transit. A write that a client starts after that report could get a lower
timestamp at another home, and lose. A write now waits for a barrier to the other homes that have prepares on its key, as a credit does before it overflows. That costs one
round trip, which all waiting writes share. While such a home is unreachable, the key's writers [wait for its lease](failed-group-stops-unlocked-writes.md). The simulator did not catch the removal
of the barrier in a run of at most 200 seeds, so its planted bug uses the engine's random test.

## Measurements

`BenchmarkHotMapKey`: two groups, one Go client, 100,000 transactions with 4,000 in flight, and a check of the final value. The 32 cores had a load average of 65-117 from other work,
so these are lower bounds.

| Commits/s in three runs | One hot key | No effect |
|---|---|---|
| Loopback | 26,499, 12,693, 11,596 | 30,299, 15,361, 21,269 |
| 2 ms round trip, 1 ms more per fsync | 19,341, 7,989, 8,873 | 38,567, 22,025, 17,546 |

Loopback met the target in each run, the delayed network in one of three, and no run met the goal. The first benchmark waited for each open transaction in turn. It reached 2,700/s, and 8,400/s
even without an effect, so it measured the client.

Commit `782fa91a` ran on 32 cores without other work, though on a [contended host](peer-comparison.md), with `-benchtime 3x`. Transactions without an effect were not repeated.

| One hot key, three runs | Commits/s | p99 with 4,000 in flight |
|---|---|---|
| Loopback | 50,387, 65,751, 68,625 | 100-157 ms |
| 2 ms round trip, 1 ms more per fsync | 41,559, 43,380, 48,829 | 122-169 ms |

Every run met the target. Loopback met the goal in each run, and the delayed network in none.
