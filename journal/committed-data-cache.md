# The cache of committed data

## Problem

`Apply` reads and writes a few counters per contract on the loop, a fifth of them for one carrier. Earlier probes in
the starting design cost 83 µs per contract and replica with all state in Pebble. A checkpoint must also contain
exactly the state at one log index while `Apply` continues.

The first cache was a Go map of pointers, fixed at 48 MiB or about 300,000 counters, with an allocation per write. A miss
read Pebble on the loop. With a million accounts, an earlier probe had a p99 of 645 ms on one group at 8,000/s.

## Decision

The store is a write-back cache in pointer-free slots (`memory.MutableTable`), each with a checksum.

- A value changes in place, and the open batch lists its slot once. Sealing a batch copies no item: its slots become
  immutable, and an item that changes again moves. Finishing a batch raises one number, so the loop never visits its items.
- The job sorts a batch by shard and then by address, and writes tables that Pebble ingests. No memtable is involved.
- `Load` reads all data anyway to verify the hash, and fills the cache meanwhile. Until the first eviction, an address that
  is not cached is known to be absent, so new accounts need no read either.
- The default size is 1/64 of the machine's or the cgroup's memory, allocated on demand. That holds 10 million counters
  from about 45 GiB on, and the full caches of 20 nodes take less than a third of a machine.

The starting design wrote a batch per log entry and read through an overlay. That was not built: it writes a hot
account once per entry, although nothing but a checkpoint is ever read after a restart.

## Measurements

All are local, on 16 cores of an AMD EPYC virtual machine.

**The cache alone**, at 2 GiB and under the previous engine: `freight bench --groups 1 --rate 8000 --duration 6s
--suspended 20000 --uniform-accounts`, with a million accounts, alternating.

| | p99 | Steal time |
|---|---|---|
| Before (b32019c) | No result: both runs were stopped after 50 s, which includes the creation and the check of the accounts | |
| After | 58 and 87 ms | 0.5 and 0.3 s |

**The store alone**: `go test ./internal/replica/datastore -run '^$' -bench UniformCounters`, with 10 million counters
and a checkpoint every 1.8 million changes. These are single runs on cores that were shared with builds, without huge pages.
The heap has 584 MiB, or 61 bytes per counter. The map was accounted at about 165.

| Per change | On the loop | Whole process |
|---|---|---|
| Pebble's previous options, 6 checkpoints | 450 ns | 2.5 µs |
| Compaction after 8 writes, one level up to 1 GiB, no compression; 9 checkpoints | 420 ns | 1.7 µs |

The options were not measured separately, nor was ingestion against writes through the memtable. Of the 1.7 µs, writing the
batch takes about 0.7 (sorting 0.17, Pebble's table writer 0.25) and compaction 0.4.

**Ten million accounts**: `freight bench --groups 1 --rate 20000 --duration 25s --suspended 300000`, one run each, with
the whole new data path. Both checks passed. The highest rates were not searched.

| Accounts | p50 | p99 | µs per contract | Peak memory of the cluster | Steal time |
|---|---|---|---|---|---|
| Standard profile | 33 ms | 58 ms | 344 | 7.0 GB | 2.3 s |
| `--uniform-accounts --shippers 9000000 --carriers 1000000` | 34 ms | 71 ms | 368 | 10.3 GB | 0.7 s |

An earlier run at 25,000/s kept up for 40 s, but the host withheld 128 s of CPU time in 200 s, and the p99 of its 5 s intervals was
150-320 ms. It was stopped during its final check. In a profile of 12 s without a checkpoint, account work was about a fifth of `Apply`.

## What remains

The work on the loop is mostly memory latency: an uncached account costs a miss in the index and one in its slot.
Keeping the slot's handle in the engine's account would save a quarter of those misses, by estimate less than 1% of a cluster's CPU. It was not built.
