# The cost of Apply

[one-record-per-transaction.md](one-record-per-transaction.md) has since replaced this layout of the state and its benchmark.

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

## Views instead of generated structs

After those steps the profile was flat, and a contract still made 49 allocations per replica. I recorded the log of a real run (one group at
15,000/s, and one group of three) and replayed it with the real data store, reading 16 MiB between entries to empty the caches. The chain
of state hashes had to stay the same, which made the rewrite safe: it matched on the first run.

- Steps, operations, effects, group messages and participations are views of their encoding, read by `wire.Reader`. Effects and select cases pass
  through encoded. `TestViewsMatchGeneratedCode` fills every field of the schema at random, so a new field without a view fails it.
- A transaction and a participation hold their usual lists inside the record.
- Tentative amounts have a direct-mapped write-back cache with an exact hash correction, and the data store has an index that can be prefetched.

Three runs of each, side by side on a loaded machine. I did not separate the three parts.

| Log | Before: µs, allocations, bytes | After |
|---|---|---|
| One group | 24.1-25.2, 48.6, 4,490 | 15.1-18.5, 5.8, 1,830 |
| One group of three | 27.4-29.2, 50.2, 4,950 | 19.5-22.8, 5.1, 1,920 |

I had expected half, and a quarter of the cluster's CPU. **The cluster gained only about 7%.** Three alternating runs against 200e6a8, which also
include block allocation on the leader and the preparation of requests off its loop:

| Load | Before: p50, p99, CPU | After |
|---|---|---|
| One group, 18,000/s | 75-83 ms, 115-125 ms, 282-303 µs | 62-71 ms, 94-110 ms, 265-282 µs |
| Four groups, 38,000/s | 57-82 ms, 97-231 ms, 421-516 µs | 52-71 ms, 84-140 ms, 396-475 µs |

In a cluster the same `Apply` takes 21-23 µs instead of 15, and the host's other tenants move every figure by more than the gain.

The simulator caught one mistake. I stopped flushing the counter cache for the full hash, which left the reported usage stale, and its leak check failed.
The correction now covers the byte count too.

Tried afterwards and dropped, because three side-by-side replays showed no difference (16.3-19.9 against 16.2-19.2 µs): reusing evicted records in the
next entry, prefetching the slots of the record cache, and B-tree nodes of half the size. `GOMAXPROCS` of 4 or 6 made no clear difference either.

## Where the time goes at 15,000/s

Means on the leader of one group, in ms: a write waits up to 5 in the client, 13 for its entry and commit, 10.8 for the quote, 2.6 for the step,
8.5 for that entry, 6.7 for the attestations, and 8.5 for the verdict's entry. The loop is 70% busy.

The attestations were late because followers learned the commit index only with the next append. For entries above 32 KiB they now learn it at once.
The collector also gets two seconds of allocation as headroom, up to 384 MiB. Three runs each, in rotation:

| Variant | Four groups, 38,000/s: p50, CPU | One group, 18,000/s: p50, p99 |
|---|---|---|
| Neither | 52, 54, 71 ms; 396-475 µs | 62-71 ms, 94-110 ms |
| Commit index at once | 50, 75, 96 ms; 416-475 µs | |
| Headroom | 51, 56, 69 ms; 392-429 µs | |
| Both | 49, 54, 86 ms; 414-444 µs | 51-56 ms, 78-91 ms |

Only the last cell is outside the noise; one of the three rounds lost 100 CPU-seconds to the host. Small entries keep the deferral, which gained on 48
groups (`scale-out.md`).

## What remains

No function has more than 6% of the loops' time. The leader's loop needs about 50 µs per contract, half for `Apply` and half for some twenty small duties, so one
group ends near 20,000/s. Reaching 30,000/s needs `Apply` and the leader's logic on two threads. The leader reads the state at every step, so that is a
redesign, and it was not attempted.
