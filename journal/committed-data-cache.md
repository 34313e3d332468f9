# The cache of committed data

## Problem

`Apply` reads and writes a few counters per contract on the loop, a fifth of them for one carrier. Earlier probes in
the starting design cost 83 µs per contract and replica with all state in Pebble. A checkpoint must also contain
exactly the state at one log index while `Apply` continues.

## Decision

The store is a write-back cache. An open batch has one change per modified address, and is sealed when it reaches
half of the cache or at a checkpoint. Sealing passes a pointer, and sealed batches are written in order, so a
checkpoint needs no copy and no pause, and a hot account reaches Pebble once per batch. Unwritten items cannot be
evicted, so reads need no overlay.

The starting design wrote a batch per log entry and read through an overlay. That was not built: it writes a hot
account once per entry, although nothing but a checkpoint is ever read after a restart.

## Measurements

`go test ./internal/replica/datastore -run '^$' -bench Counter`: Zipf accounts with exponent 1.1, the default cache of
48 MiB, three runs on a shared 32-core AMD EPYC virtual machine under load. Background writes are included.

| Accounts | `Get` | `Get` and `Put` |
|---|---|---|
| 1,000 | 28-30 ns | 110-115 ns |
| 100,000 | 91-124 ns | 194-314 ns |
| 1,000,000, of which about 300,000 are cached | 0.7-1.3 µs | 0.7-0.9 µs |

`Put` allocates its copy of the value, because results of `Get` must stay valid. A cache miss reads Pebble on the
loop. `Config.CacheBytes` sets the size, but no setting of the topology exposes it.
