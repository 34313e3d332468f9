# Playing and checking 60 million contracts

## Problem

Ten minutes at 100,000 contracts/s are 63 million contracts with the suspended ones. The player shares its machine with the
cluster, so its budget was 15 µs per contract; it used 47 µs at 11,000/s. The check wrote every observation to JSON files, even
without `--out`, added them on one goroutine, and ran about ten comparison sorts over all contracts in sequence.

All figures are single runs on a shared virtual machine, unless a row says otherwise.

## Before and after a run

- Lines go from the queries straight to the checker, which accepts them concurrently. Files are a second consumer, only with `--out`.
  `freight check` feeds the same methods from files, so there is one checker.
- Sorts are radix sorts that skip the digits in which no key differs. Contracts, accounts and percentile lists are checked in parallel.
- The generator runs ahead of its consumer on another goroutine. The index finds the contracts of 65,536 proofs at a time on all CPUs.
- `bench` indexes its first trial while the cluster is loaded. A trial no longer reads every balance before it starts: the previous
  trace has just checked them, and a change in between fails this trace's final balances.
- Reads are stored in flat arrays, because 5,000 per second for ten minutes were 3 million records with pointers.

These changes were timed together, and the old code was not run at this size. `go test ./internal/freight/summary -run '^$' -bench Offline
-benchtime 60000000x`, on 16 CPUs that other builds kept busy:

| New contracts | Load average | Index | Add lines | Check | Summary | Peak memory, GOGC=100 |
|---|---|---|---|---|---|---|
| 10 million | about 15 | 23 s | 0.5 s | 2.8 s | 1.2 s | |
| 60 million | 37 | 161 s | 8 s | 21 s | 8 s | 33 GiB |

The index is what remains. Its generator and its builder each take about 1.5 µs per contract, mostly in cache misses. Everything
else in the set-up is the cluster's time: with a million accounts and 1.5 million suspended contracts on one group, 9.7 s for the
deposits, 14.3 s for the load, 3.4 s for its queries and check, and 1.0 s until the trial's time 0 (55 s of steal time).

## During a run

`go test ./internal/freight/player -run '^$' -bench Play/groups=2 -benchtime 400000x` plays 100,000/s with 3 million suspended through
the real client, against servers that store nothing and answer in 2 to 4 ms. It keeps the rate, with a p99 from proof to outcome of
9 to 14 ms in most runs. **It misses the budget: 21 to 25 µs per contract.** A profile with 16 threads, in µs per contract:

| Part | µs |
|---|---|
| Sender: validating and queueing writes | 5.5 |
| Go scheduler | 4.2 |
| Encoding batches, decoding results, callbacks | 3.6 |
| Generator | 3.4 |
| Outcome streams and records | 3.4 |
| HTTP connections | 2.9 |
| Collector, stack growth, reads and the rest | 3.5 |

A cache miss costs about 0.3 µs on this machine, and a request over 100 µs with its wake-ups. These servers answer so fast that the
client sends 1,100 batches per second; a loaded cluster answers later and gets fewer. On a real group at 25,000/s the player used 28 µs.

| Change | µs per contract before, after | Steal time | Kept |
|---|---|---|---|
| 4 threads instead of 16 | 26.8, 21.3; 26.2, 21.0 | 18 s, 16 s | Yes: a sixth of the CPUs and at least 4, beside a local cluster. 5 threads gave 23.5. |
| Find a batch's contracts one step at a time, so that the misses overlap | The look-up in the profile: 2.5, 0.6. The total: 25.4, 25.3 | 13 s | Yes: it halves the work of each group's one stream goroutine |
| Huge pages for the heap | 24.8, 22.3 | 13 s | No: the p99 rose from 9 to 20 ms, probably through first touches |
| Encode each write when it is queued, instead of per batch | 25.8, 26.2; 25.6, 25.1 | 16 s, 5 s | No |
| Load the strings of the next 64 events into the cache | The profile's total: 24.1, 23.6 | 5 s | No |
| Generate on the sender's goroutine | 26.2, 25.5 | 16 s | No: that goroutine would be busy for two thirds of the time |
| Do not wake the client's scheduler for a batch's first write | 25.3, 24.8 | 13 s | No |

I expected the copies and allocations per write to dominate. Removing them moved the misses elsewhere, and gained little.
