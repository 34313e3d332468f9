# The cost of Apply

## Problem

The baseline passed 6,250 contracts/s on one group. A profile at 10,000/s had `Apply` at 37% of all CPU, about 45 µs per contract
and replica, against 3 µs in the starting design's estimate. The leader's loop was the limit.

I first measured the machine. A dependent load from 1 GiB took 470 ns with small pages and 302 ns with huge ones, a page fault 2.4 µs per
4 KiB (0.16 µs with huge pages), and an allocation of 128 bytes 96 ns. So the cost is the number of cold cache lines, not instructions.

## Steps

`BenchmarkApply` replays a recorded log of one group with 300,000 suspended. Runs alternated, three each, on a shared and loaded machine.

| Change | µs per contract | Allocations |
|---|---|---|
| Baseline | 28.5-36.7 | 114 |
| Decoded records stay cached across entries; waiters in a hash table instead of a B-tree | 18.9-27.9 | 86 |
| Arenas for messages and choices; table look-ups prefetched in batches | 14.2-17.6 (its parent: 20.6-24.0) | 52 |

The next steps showed only on a cluster. Each row is one group on an idle 32-core machine unless it says otherwise.

| Change | Effect |
|---|---|
| The two above | Highest passing rate 6,250/s to 8,750/s (one search; 300,000 suspended against 3 million) |
| Huge pages for the heap | 613 to 574 µs per contract and p99 120 to 97 ms at 10,000/s; no difference beyond noise with 2 and 4 groups (one run each) |
| Prefetching the pointer chains of cached records, and hashing the cached tables every 5 s instead of every 100 ms | At 12,000/s on the shared machine, p99 758 to 99 ms (one run each). I did not separate the two. |
| A map with locality for cached records | Removed the 10% of the leader's profile in Go's map; not visible in the noise of a run |
| Writing the network before applying, passing new blocks straight to the outcome stream, and flushing the leader first | At 15,000/s, p50 69-78 to 52-62 ms and p99 108-119 to 77-93 ms (three alternating runs) |

## What did not help

- **Locking the loop to a thread, or pinning it to a core.** `Apply` took 3,739, 3,769 and 3,887 samples. I had guessed that migration between cores
  emptied the cache. Sleeping does: a 3 ms sleep between entries raised the benchmark from 13.9 to 19.7 µs.
- **Profile-guided optimization.** 297-328 against 309-347 µs per contract on one group, and 500-518 against 466-534 on four. That is within the noise, and it
  doubles the build, so it is not used.
- **A smaller heap headroom** (`GOGC=10`): 19.9 against 13.9 µs.

## A trap

The write-back cache made the full state hash expensive, because hashing must write every cached record back. When the audit interval went from 500 to 100 ms for
another reason, and each status request also hashed, the flush took 14% of a follower and grew with the backlog, which turned mild overload into collapse.
Attestations, statuses and most audits now use a hash that leaves out the three cached tables.

## What remains

The profile is flat: allocation 13% of the loop, table look-ups 7%, nothing else above 5%. By my count from the structs, a contract still touches about 150 cache lines of decoded protobuf
structs per replica. The next real gain needs records that are read and changed in their encoded form, which is a rewrite of the engine's record access.
