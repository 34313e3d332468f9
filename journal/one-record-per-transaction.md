# One record per transaction

## Problem

On the standard profile `Apply` took about 41 µs per contract and replica in a cluster, more than a third of all CPU. A
contract lived in seven containers, sent seven group messages to its own group, and made nine B-tree operations.

The old `BenchmarkApply` hid that: it had one shipper, sequential IDs and format version 2, and resumed only recent contracts.
The new one follows the standard profile with 250 contracts per round. It overwrites 4 MiB before each entry to empty the
processor's cache, and times decoding, `Apply` and the attested hash. About 1.5 µs of it is its stand-in for the data store.

## Decision

- A transaction is one checksummed cell with its local holds, its waiter, and a message of which it is the only consumer.
  What a transaction of another group holds is a cell with the same encoding. A cell has no pointer and no slot number.
- The home role calls the participant role directly, and does not prepare ([home-commit.md](home-commit.md)). Answers wait
  for the end of the command, because one can abort its transaction in the middle of a queue of waiters.
- The indexes by number, ID, deadline, waiter and message are derived. Snapshots omit them and `Load` rebuilds them. Their entries
  have a parity byte that each probe checks, so damage stops the replica instead of hiding an ID. All but the first two are also in
  the attested hash, and `Load` thereby verifies the rebuild.
- Deadlines are in buckets of up to 2,048 that split by count. A write appends to its bucket, and 128 changes are merged at once.
  The firing order is exact, as before.
- A record stays decoded while its transaction is in flight. A contract is encoded once and decoded once.

These were compared on paper:

| Option | Objection |
|---|---|
| Slots that all indexes lead to | Steps name a transaction by number, so that index is touched anyway. A slot table adds a cache line. |
| Encode after every entry, so that every hash is complete | It costs what a full audit in every entry costs: 4-5 µs below. |
| Deadline buckets of a fixed duration | Equal deadlines make one bucket unbounded, and scattered ones need a bucket each. |
| Replicated indexes, copied on write for a snapshot | Random writes would copy about 100 MB within the first few entries. |

## Why full audits cost 31 µs

A repeated start needed a full audit, so under load nearly every entry had one. Each visited all cached records, encoded
those in flight, and entered them into a B-tree of the leader's work. A flush now visits only the changed records, and a repeated
start has its own ID audited (`Entry.audited_ids`).

## Results

`BenchmarkApply -suspended 1000000`, 100,000 contracts, huge pages, three alternating runs on an otherwise idle 32-core machine whose
cores waited at most 0.02 s per run. The figures are µs per contract for one replica of every group together. They include the table
of accounts, which came in the same commit. I did not separate the parts of that commit.

| Case | Before | After |
|---|---|---|
| One group | 22.9, 24.9, 19.9 | 12.6, 10.5, 11.7 |
| One group, a full audit in every entry | 33.1, 29.9, 28.6 | 19.0, 14.2, 16.1 |
| Three groups | 28.1, 28.0, 24.7 | 19.4, 16.5, 17.4 |
| Three groups, a full audit in every entry | 42.5, 38.6, 40.4 | 24.6, 20.5, 22.7 |
| Allocated bytes, one group | 3,660 | 1,370 |

A cluster has moved from the second row's left column to the first row's right one.

The remaining figures are from a shared machine with a load average of 25 to 60. In a cluster of one group at 25,000/s, with 20 s of steal time,
decoding and `Apply` took 16 µs. With 3 million suspended, the benchmark took 15.7 µs, of which prefetch instructions were 2.7.
A cell has 315 bytes, and 101 in a compressed dump. In `BenchmarkSnapshot` the pause takes 0.8-0.9 ms, writing 1.2 s, and loading 4.5-4.6 s
(5.2-5.6 s without prefetching for the rebuild). Prefetching during the pause gained nothing and was removed.

Later steps, two runs each side by side, 300,000 suspended, 6 s of steal time:

| Variant | One group | Three groups | Bytes |
|---|---|---|---|
| First version | 15.3, 15.4 | 20.8, 21.4 | 1,600 |
| A map of decoded records that can be prefetched; no index entry for a decoded record | 14.2, 14.9 | 19.5, 20.3 | 1,600 |
| Also reusing the entry's nested structs, and prefetching the accounts of commits | 14.0, 14.6 | 20.3, 21.2 | 1,290 |

The last row gains only garbage, which this benchmark does not charge.

## The target of 8 µs is missed

I had expected cache misses to be nearly all of the cost. But with 1,000 suspended, small entries and no eviction, the benchmark still took 12.5 µs on the
shared machine. The profile is flat: apart from the prefetch instructions, no function has more than 6%. Three groups cost half as much again, since
a remote reservation and two remote prepares are up to eight messages and two more records.

These gained no more than the spread of two side-by-side runs, and are not used. The baseline was 12.7 and 12.9 on one group, and 18.7 and 19.1 on three.

| Attempt | One group | Three groups |
|---|---|---|
| Zeroing and prefetching only the used parts of a record, no shard hash on one group, and prefetching before eviction | 11.8, 12.4 | 17.3, 18.8 |
| Profile-guided optimization | 12.2, 12.7 | 18.7, 19.5 |
