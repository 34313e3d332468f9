# Suspended transactions on disk

## Problem

Every input, record and buffered message was in memory. Each snapshot dumped all of them, and verified itself by loading a second copy.

## The store

6 million rows of 400 bytes on a shared machine, with the files dropped from the page cache every 200 ms. An operation reads a random row and replaces it. One run of 8 s each.
The file has no index and no sync, so its figures are an upper bound. Pebble had a 256 MiB cache, Bloom filters and no WAL.

| Store | Operations/s | CPU each |
|---|---|---|
| Pebble, 1 and 32 readers | 790 and 6,100 | 990 and 340 µs |
| File, 1 and 32 readers | 2,500 and 22,900 | 107 and 73 µs |
| File, one thread that starts 32 reads with `RWF_NOWAIT` | 24,700 | 19 µs |
| The same with `POSIX_FADV_WILLNEED` | 35,700 | 13 µs |

`RWF_NOWAIT` was chosen because a cached row then takes one system call. It uses the batches that the engine already announces for the processor's cache.

## Departures from the first design

- **No background loader pins rows.** One thread reached the rate of 32. The price is that the state stage waits for the disk once per batch.
- **Each replica writes its own segments**, whenever its rows in memory exceed `state_cache_bytes`. No entry names them, so the cache size can differ. The price is that a replica which needs a snapshot downloads all of it.
- **A restart rebuilds the indexes from the rows.** It skips inputs, records and payloads where they are more than half of a batch. Its time still grows with the number of rows.
- **Above 65,536 rows on disk, a snapshot's verification does not build the indexes.** It sums the stored hashes of the live rows.

A wrong guess: a counter of freezes was enough for snapshots, but overlapping spills would never have freed a slot. Slots are now freed up to the oldest freeze.

## Result

`freight bench --case capacity`, two groups with 3 million suspended on a quiet 32-core machine, three alternating runs. Steal time was at most 3 s.

| | Contracts/s | CPU per contract, µs | Bytes per suspended | Peak memory, GB |
|---|---|---|---|---|
| In memory | 44,900, 49,700, 51,200 | 459, 415, 385 | 488, 539, 588 | 18.5-20.4 |
| On disk | 42,800, 47,700, 44,100 | 539, 487, 445 | 191, 166, 169 | 12.3-12.9 |

**The rate misses the target of 5%**: the pairs lose 5%, 4% and 14%. The cause was not isolated. The suspects are the system call per read, which had 7% of `Apply` in one profile, more frequent snapshots, and fuller hash indexes.

A heap profile of one group had 123 bytes per contract: waiters 48, IDs 27, deadlines 18, shards 13, locations 12 and offsets 5. Delta-coded shard lists and fuller hash indexes then made that about 100, by calculation.
The benchmark's figure also includes fixed costs.

## The apparent regression of the memory per contract

One group with 1.5 million, one run each.

| Build | Bytes per suspended | Peak memory, GB |
|---|---|---|
| The third release | 75 | 7.4 |
| Before this change | 560 | 9.8 |
| The same without the snapshot after 4 s in `Apply` | 409 | 7.6 |
| This change | 147 | 5.3 |

The earlier snapshot, with its second copy of the state, explains 150 bytes and nearly all of the higher peak. The shard index had 13. The rest is probably the method: the figure is the growth of resident memory,
and 75 bytes are less than a row, so the third release reused memory that was resident before the load. Measuring only the second half of the load gave 0 to 16 bytes, which is as wrong, and was dropped.

The later [read-ahead](row-read-ahead.md) replaced the first departure in part.
