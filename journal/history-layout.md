# The layout of the history

[history-format.md](history-format.md) has since replaced the databases, and packed the entries of the index.

## Problem

Every replica stores one outcome, one audit and one message receipt per contract, and the leader looks up one
absent transaction ID and one absent digest. Earlier probes in the starting design put this at 13 µs per
contract and replica, the largest row of the roofline. The goal was 5 µs, also at 50 million outcomes.

All figures are process CPU time per contract, including compactions and merges, with `CGO_ENABLED=0` on a
32-core AMD EPYC virtual machine that other work shared (load average 4 to 60). Ranges are over three runs;
single figures are one run. Runs of the same build differed by up to 40%, once by 85%, so small differences
mean nothing.

## The index

Blocks have sequential keys and are cheap to store. The two random keys per contract are the problem. The
benchmark for this table is in commit 3f93b57 and was removed afterwards. It favors Pebble: 8-byte keys,
5-byte values, no compression, Bloom filters on every level, sorted batches, sorted look-ups on one iterator.

| Index | Write, 3 M contracts | Look-up, 3 M | Write, 30 M | Look-up, 30 M |
|---|---|---|---|---|
| Pebble, 16 MiB memtables, 96 MiB cache | 9.0-10.3 µs | 5.3-7.3 µs | 14.8 µs | 60.7 µs |
| Pebble, 64 MiB memtables, level-0 threshold 16, 512 MiB cache | 6.1-6.4 µs | 13.9-18.7 µs | 10.1 µs | 28.1 µs |
| Pebble, ingested tables of 524,288 keys, 512 MiB cache | 2.7-3.2 µs | 2.8-4.3 µs | 4.7 µs | 5.3 µs |
| **`hashindex`, 40 MiB cache** | **0.30-0.37 µs** | **0.65-0.84 µs** | **0.66 µs** | **6.6 µs** |

Only ingestion comes close. It spends the whole budget on the index alone, was given a 512 MiB cache, and still
needs a table in memory for the keys that are not yet ingested, which the benchmark left out. Writes are paid
by five replicas and look-ups by one, so `hashindex` was chosen, at the price of about 800 lines.

It is cheap because entries have 16 bytes and are uniformly distributed: sorting is a radix sort, a merge
compares integers, and the position of a hash's Bloom filter is a multiplication. A run that is outside the
cache costs one 128-byte read per key, which explains the look-up figure at 30 million. Memory is therefore
bounded at any size. The index stores hashes only; a match is confirmed in the block, so a collision costs a
read and never gives a wrong answer.

Each change by itself, on the whole store (leader, 100 contracts per block, 3 million):

| Version | µs |
|---|---|
| First version | 5.2-7.3 |
| Radix sort instead of following hash chains when a run is written | 5.2-6.1; within the noise, although the profile had charged the chains 0.5 µs |
| Loading all filters of a batch before testing any, so that cache misses overlap | 4.5 |

## The blocks

The first version had one database, with a block's summary and audits under adjacent keys.

- **The manifest is a file, not a key.** A key that every batch updates would make every flushed table overlap
  its predecessor. Without it Pebble moves tables down without rewriting them: compactions took 0.04 µs.
- **Audits have their own database.** Write cost did not change measurably (4.5 against 4.2-5.0 µs), and the heap
  grew by about 20 MiB. Finding a random outcome fell from 34 to 16 µs at 10 contracts per block, and from 33-37
  to 27-36 µs at 100.
- **Retention in place failed.** Rewriting old summaries and deleting old audits put old and new keys in the same
  memtables, so flushed tables overlapped everything: 11.9 µs and 1,018 bytes written per contract at 12 million.
  Tombstones now go to a third database in key order, and the originals are dropped with Pebble's `Excise`:
  4.0 µs and 352 bytes. If receipts outlive the retention period, their expiry keys bring part of the overlap
  back, in the small database only: 7.2-7.7 µs. The defaults avoid that case.

Pebble's options (follower, 3 million; 100 contracts per block unless stated):

| Option | µs | Bytes written per contract |
|---|---|---|
| **MinLZ, 4 KiB blocks, one table per flush** | 2.6-4.8 | 305 |
| No compression | 2.1-2.9 | 541 |
| Snappy | 2.9-3.1 | 313-319 |
| Zstandard (pure Go) | 19.0-19.7 | 274-278 |
| Default table size and level-0 threshold | 2.7-2.9 | 297-303 |
| 10 per block: 4 / 16 / 32 KiB blocks | 3.2-4.1 / 3.3-3.7 / 3.2-3.4 | 331-334 / 311-317 / 307-310 |

Compression costs about 0.5 µs and saves 44% of the disk, so it stays. Larger blocks saved no measurable CPU and
slowed finding an outcome from 17-22 to 29-39 µs. The table size made no difference to CPU, contrary to the
guess; large tables stay because there are fewer files.

Pebble's default compaction scheduler wakes every 100 ms, which made an idle store of three databases use 4 ms of
CPU per second: one core for 240 nodes. Without the timer it is 2 µs per second. An idle store has 1.5 MiB of heap.

## Result

`go test ./internal/replica/history -run '^$' -bench Contract -benchtime 3000000x`, with audits of about 390 bytes:

| Role, contracts per block | Outcomes | µs per contract | Live heap, MiB |
|---|---|---|---|
| Follower, 10 | 3 M | 3.3-3.7 | 68-69 |
| Follower, 100 | 3 M | 2.7-2.9 | 69-71 |
| Follower, 300 | 3 M | 2.7-2.9 | 68-72 |
| Follower, 100, retention running | 12 M | 4.0 | 104 |
| Follower, 100 | 50 M | 3.2 | 87 |
| Leader, 10 | 3 M | 6.3-7.1 | 83-90 |
| Leader, 100 | 3 M | 4.1-4.3 | 83-88 |
| Leader, 100 | 50 M | 8.3 | 123 |

The mean over five replicas at 100 per block is 3.1 µs at 3 million and 4.2 µs at 50 million. The leader alone
misses 5 µs with small blocks, where each look-up wakes a goroutine, and with a large history. The 50-million
figures average the whole run from an empty store. The benchmark appends much faster than a group does, so it
understates the costs per second, of which the scrub's 2 MiB is the largest. The heap figures exclude the garbage
collector's headroom and the page cache.

`Append` takes 150 ns and `HashBlock` 15 ns per outcome. `FindOutcomes` takes 14-43 µs per random ID at 3 million
and 52-55 µs at 50 million, because it decompresses and scans one block per ID. That is the price of storing no
outcome in the index.
