# Loading values before Apply

## Problem

`Apply` must not wait for the disk, whatever the size of the cache. An entry names some of the keys that it needs, in
operations and effects. It does not name those of a commit, of an abort by deadline, or of a lock that passes to a waiter,
and a restart or a snapshot must not lose track of them.

## Options

None of the rejected ones was built.

| Option | Assessment |
|---|---|
| Derive the other keys from the state before each entry | It repeats the logic of `Apply`, including timers and cascades, and cannot start before the previous entry is applied. |
| Apply unnamed changes as deltas, with a hash that is linear in the amounts | It needs no read for commits and releases, but loses their assertions, and does not cover overflow checks or maps. |
| Keep in memory whatever an entry can need without naming it | Chosen. |

## Decision

- A counter's reserved amount is stored behind its amount, and the data store never evicts a counter that has one. Loading a
  checkpoint finds them again. Their number is that of the records in the former table of tentative amounts, but they are in no memory dump.
- A key with a waiter, a prepare or an undecided effect is *in use*. `engine.accountTable` holds its value, and that is replicated state.
- `State.AppendAddresses` lists the remaining keys from the encoded entry. `valueLoader` pins them when the entry is appended, and
  holds `Apply` back until they are loaded. A cache that has every value needs none of this.

The same table gives one look-up per use, and one write and hash per entry and account. A list per account replaces the
B-tree of prepares: timestamps ascend, so insertion appends and removal is a binary search.

A miss in `Apply` still reads the disk, so an omission costs time and no result. The simulator fails on such a read, and gives the
replicas of each group caches of 1 byte, 512 bytes and 48 MiB.

## Measurement

One local run on 16 cores had a million uniform accounts and `data_cache_bytes=20000000`, which holds a third of them. One
group at 8,000/s had a p99 of 46 ms and took 825 µs per contract, with 4 s of steal time. An earlier probe of the first release had 645 ms.
The run includes the other changes to the data path, so it is not the gain of the loading alone.

## What failed

- The first list of addresses lacked the first steps inside starts, where every contract reserves.
- The first table was a Go map by address. In a running cluster its cache misses cost 1.4 µs per contract and replica. It is now a
  `memory.PointerMap`, which can be prefetched, and an address is hashed once for both tables.
- `endEntry` prefetched only the accounts of earlier entries, but the entry itself had displaced the others from the processor's cache.
  With prefetches in batches of 32, `endEntry` fell from 13.8% to 10.8% of `Apply`. These are single local profiles, of 1 and 10 million uniform accounts.

The aim was 1 µs of account work per contract and replica, and it is missed. Local profiles of running clusters show 2.5 µs
with 100,000 skewed accounts on two groups, and 4-5 µs with uniform accounts on one, where `Apply` took 21-23 µs.
