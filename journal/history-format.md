# The history as columnar pages

This replaces the databases of [history-layout.md](history-layout.md). Its index stays, in a smaller form.

## Problem

Ten minutes at 100,000 contracts/s on five replicas fit into 60 GB only below about 170 bytes per contract and replica,
with the index. The CPU budget was 2 µs per replica, plus 1.5 µs for the leader's two look-ups. Retention also rewrote
every block, and the number of files grew with time.

Figures marked "local" come from cores that other work shared, at a load average of 20 to 40 on 16 cores. The same build
varied there by up to 70%.

## What a contract contains

80,000 contracts of a `freight bench` run on the standard profile had 524 bytes each in their encoded blocks. Their
entropy, calculated from the fields and the generator:

| Field | Bytes |
|---|---|
| The quote's signature | 64 |
| Three operation digests | 24 |
| Transaction ID; proof ID | 16; 16 |
| The receipt's digest (0.98 per contract) | 15.7 |
| Amounts, price, accounts, lane, voyage and start time | about 17 |
| **Total** | **about 153** |

**The goal of 120 bytes is below that.** The digests are functions of other fields, but those of operations can only be
recomputed by running the program, and a receipt is written to an earlier block than the audit with its message ID.
Reaching 120 means dropping the signature, or both kinds of digest, from what an audit proves.

## Options

On those blocks, without the index (local):

| Format | Bytes | µs |
|---|---|---|
| S2 over 16 / 256 KiB | 300 / 286 | 0.9 / 0.7 |
| Zstandard, fastest level, over 16 / 256 KiB | 247 / 234 | 3.9 / 2.8 |
| Zstandard, best level, over 256 KiB | 228 | 47 |
| Shapes and columns, every row parsed (commit fbf8a1f) | 155.3 | 1.4, 1.5 |
| The same, rows matched against templates by interpreting their instructions | 155.3 | 1.3, 1.4 |
| **Templates whose literals and ends are fused into steps** | **155.3** | **1.1, 1.2** |

The last three rows ran at the same time on one core, twice, and include the checksum, the hash chain and the hashes for
the index. The 155.3 bytes are audits 120.2, tombstones 16.5, receipts 15.9 and results 2.6.

A general compressor pays for a match at each of some 25 boundaries between constant and random bytes, and one Huffman
table has to cover both hexadecimal digits and signatures. Fixed-width columns also let a query decode one row alone.
S2 still compresses the shapes, the dictionary and payloads above 1 KiB.

I had expected templates to be three times as fast as parsing. An audit still has 79 instructions, a third of them for
nested lengths, and each costs about the same whether it is matched or emitted. What templates save is the hashing of
constant strings, and their columns. Templates with fixed lengths would be one masked comparison, but the digits of two
account numbers and the widths of the amounts make some 500 of them; that was not built.

## Storage

Tombstones, receipts, results and audits go to four append-only logs from the start. Pages as values in Pebble were not
measured, because that has none of these properties:

- Retention advances a cursor and deletes segments. Less than 32 bytes remain of a contract, including its ID.
- A segment may reach an eighth of its log, so files grow logarithmically.
- No stored byte changes, so a backup can copy only what is new, and a rebuilt node can fetch tombstones and receipts,
  21% of the pages, before the rest. **Neither is built yet**: backups and backfills still carry whole encoded blocks.

The price is that expired data stays on the disk, unreadable, for up to an eighth of the retention period.

A log keeps its end in memory until a sync has succeeded, so a failed sync loses nothing. It syncs every MiB. In a local
probe, five processes appended 40 MB/s each beside one that imitated the Raft log. The latter's p99 in three alternating
runs was 2.8-5.9 ms alone, 8.2-9.7 ms with syncs every 4 MiB, and 3.8-6.1 ms with syncs every MiB.

A store of the previous format is read in place, because converting it at the start would take hours for a large one.
Conversion starts in the background after the first new block. Before that, the previous release can still open it.

## The index

Entries had 16 bytes. They now keep 40 bits of the hash, without those that the bucket implies, and a sequence relative
to the run: 6.6 bytes with the filter, or 13.2 per contract instead of 35.2. A quotient filter would save about 3 more
by calculation, but needs an overflow scheme and a second bucket format beside that of old runs.

Each change by itself, from local profiles and runs:

| Change | Before | After |
|---|---|---|
| Prefetching the table's chains (removed) | 0.40 µs per contract | 0.38 µs |
| A 16-bit filter in each chain's head, stored twice against damage | 0.38 µs | 0.33 µs, in another benchmark; its own gain is not established |
| Binary search in a packed bucket instead of decoding it | 0.35 µs per contract at 10 million | 0.20 µs at 3 million, so not isolated; decoding had been 0.13 µs |
| Growing the table outside its mutex | 60 ms under the mutex in a node's first 10 s of load | none, by construction |
| Filters cached on followers too | p99 of 374 ms in a new leader's first 2 s, with 128 million entries | 3.9 ms |
| Merging when the newer runs are as large, not three times as large | 4.8-5.9 µs per contract during a merge of 128 million | 3.4-4.3 µs, but with 0.6 s of steal time instead of 31 s |
| Four queues for queries | 18 µs per random ID | 4.9 µs, together with formatting UUIDs by the word |

The cache costs every replica 3.2 bytes per contract, up to 256 MiB, and twice that during its largest merge. The delay
between merge steps was not measured alone; it keeps five replicas on one machine from taking five cores at once.

## Result

`go test ./internal/replica/history -run '^$' -bench 'Contract/.*-100$' -benchtime 5000000x`, with commit baa28f3 against
3cd1346 on an otherwise idle machine. Ranges are over three alternating runs, with at most 0.1 s of steal time each.

| Per contract | Before | After |
|---|---|---|
| Bytes stored | 319.6 | 168.3-168.5 |
| Bytes written; with retention running | 355-377; 617-635 | 195-203; 198-207 |
| A follower's process, µs | 3.1-4.1 | 2.8-3.1 |
| The same with retention running | 5.4-7.1 | 2.8-3.1 |
| A leader's process | 4.5-5.6 | 4.0-4.3 |
| Of that, the jobs that write, merge and scrub | | 2.2-2.5 |
| Of that, the look-up jobs | | 0.9-1.0 |
| Finding a random ID, elapsed µs (before: one call; after: eight) | 23-42 | 4.0-4.8 |
| Reading the stream from the disk, µs | | 0.3-0.6 |

The process's figures include collecting the garbage of the benchmark's generator. Local runs add the following:

- With 60 million contracts, each took 168.5 bytes, the store had about 75 files, writing cost 2.5 µs, look-ups 2.4 µs
  and a random ID 9 µs.
- Small blocks cost more. Real ones with 13 contracts, from two groups, had 156.7 bytes of pages per contract, which is
  about 171 with the index.
- At a paced 100,000 contracts/s in batches of 200, the look-ups' p99 was 1.3-1.7 ms throughout a merge of 128 million
  entries, when the runs are most numerous, and 0.9-1.0 ms after it, at 1.6-2.0 µs per contract.

**Both CPU budgets are missed**: writing by 10-25%, and look-ups in a large history by 60% on average. The profile of
writing is flat, with the matcher at 0.7 µs. Half of a look-up's time is cache misses on one filter per run. These
benchmarks have no huge pages, unlike a node.
