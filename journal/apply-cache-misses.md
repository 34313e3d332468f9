# The cache misses of Apply

## Problem

After [one-record-per-transaction.md](one-record-per-transaction.md), decoding and `Apply` took 16-20 µs per contract and replica in a busy
cluster of one group. The targets were 10 µs on one group and 13 on two. **Both are missed**: the gain is about a fifth.

## Method

A follower recorded its log at 30,000/s with a million suspended. Each variant replayed that log in its own process, with the real data
store and huge pages, and without garbage collection. The processes took turns on one core every few hundred contracts, and overwrote
16 MiB before each entry. A ratio is the median over the turns of the thread's CPU time. A checksum over the outcomes' timestamps and
the blocks' sizes was equal for all variants. The replay program is not in the repository.

The machine had a load average of 30 to 70. Two copies of one binary differed by up to 1% with turns of 250 contracts. The early
comparisons had longer turns, one run, and a spread of about 3%. They are marked with *.

## Results

In µs per contract, for one replica of every group together:

| Measure | Before | After |
|---|---|---|
| Replay, one group | 17.8, 17.2, 17.5 | 14.4, 13.8, 13.6 |
| Replay, two groups | 20.6, 20.9, 21.5 | 17.6, 17.5, 17.6 |
| Profile of a cluster at 30,000/s on 16 cores, one group (steal time 1.3 and 3.0 s) | 17.4 | 14.4 |
| The same, two groups (2.7 and 3.3 s) | 23.3 | 18.5 |
| `BenchmarkApply -suspended 1000000`, one group, alternating on an idle machine | 13.7, 11.3, 9.7 | 9.6, 10.0, 8.6 |
| The same, three groups | 18.3, 16.1, 15.7 | 14.6, 15.8, 12.8 |

The cluster's figures are single runs. They lack the last change below, and the leader changed between them. The benchmark's ranges overlap.

| Change | Gain on one group |
|---|---|
| Evict a record at the end of its command, and reuse messages and remote participations at once | 3%*, 7%* |
| Decode and hash the cases of a select once per command | 1%*, 6%* |
| Load the regions of a batch in one loop (`PrefetchQueue`) | 1-4% in six runs |
| Prefetch records while earlier commands run (`PrefetchStream`) | 3%* |
| A list per key instead of one B-tree for further waiters | 0%*, 3%* |
| Reuse the slots of ended cells, and prepare them in batches | 4-6% |
| Prefetch the indexes' directories | 2% |
| One call per field in `wire.Reader`; no shard hash on one group | 2.5%* |
| Interleave the searches for deadline buckets, and cache the first deadline | 1% |
| One probe less per waiter, and an unrolled parity | 0-2% |
| Clear and prefetch a record's storage only for its use | 0-4% in six runs |
| Decode an entry in one pass; encode and hash each outcome when it is recorded | 2.5-3% together, within the noise apart |
| Sweep only the decoded records; hash a request when it is issued; prefetch a topic's waiters; load accounts through the queue | each within the noise* |
| Search an account's prepares from the front | not known: the machine ran out of memory during the comparison |

The last two rows were not removed again. The sweep replaces a list and a flag.

Evicting after each command would let many short commands decode and encode one large record again and again. A record that was decoded
from more than 16 KiB therefore stays until it is idle.

## What the processor does

A probe read 32 random regions of a 1 GiB array. A miss without a prefetch cost 300 ns. With prefetches, a region of one line cost 22 ns,
and one of 21 lines, the size of a `Transaction`, 118 ns. So the size of a record matters little, and I kept the generated structs in it.

A burst of 672 prefetches left some lines unloaded. My first `PrefetchQueue` made `Apply` 10% slower, with the misses back in the
commands. It now reads each line after prefetching it, and most records go through the stream.

## What failed

| Attempt | Result |
|---|---|
| Derived waiter counts, so that only the first and the last waiter write a subscription | 0%, removed |
| No prefetch for a record that the same entry has used | 0% |
| Prefetching a commit's accounts only before its last command | 0%, and 1% on two groups |
| Batches of 16 and of 64 commands | 0%, and 4% slower |
| A Shell sort for the changes of a deadline bucket | 0% |
| Encoding a choice directly into the record, and no indirect call for a record's header | 1%, not used |
| Indexes at most 5/8 full instead of 3/4 | 2% for a fifth more index memory, not used |
| Profile-guided optimization | 0-3%, not used |

## What remains

The time of an entry is proportional to its commands, 1.7 µs each, and overwriting the cache between entries adds only 6%. The remaining
cost is spread over the code of seven commands per contract. Accounts take about 12%, prefetching 15%, and index probes 9%.

I did not run a step directly after its message or reply, since that changes the order of sequence numbers against version 2. I did not
change the protocol between groups, which adds about 4 µs on two groups. The leader's second decoding of chunks costs only 0.6 µs per
contract on one replica. Decoding an entry (0.8 µs) and hashing executions for replays (0.4 µs) need no state, and could leave the state loop.
