# The cost of the corrections

`freight bench --groups 2 --rate 30000` on 32 AMD EPYC vCPUs, in three runs that alternate with commit `cfa96f1`. Every check of outcomes and
balances passed, and all five replicas attested every commit.

| Profile | Commit | p99 in ms | CPU per contract in µs | Steal time in s |
|---|---|---|---|---|
| 200,000 suspended, 10 s | `cfa96f1` | 60, 45, 45 | 493, 460, 453 | 1.5, 0.2, 0.4 |
| | `2c8a8d3` | 52, 53, 51 | 473, 482, 485 | 0.2, 0.4, 1.0 |
| 3 million suspended, 15 s | `cfa96f1` | 171, 63, 58 | 488, 493, 473 | 34, 10, 20 |
| | `f9b13d2` | 174, 116, 63 | 491, 514, 517 | 114, 64, 1.5 |

The median CPU time is about 5% higher in both. The second host withheld too much CPU time to compare latencies: three of its six runs missed 100 ms.

With `--wake 80000`, commit `06a5ded` finished the burst in 6.5, 9.4 and 12.1 s, and `cfa96f1` in 11.0, 8.3 and 4.2 s. The host withheld 102 to 206 s in each run. All
five replicas attested 97, 77 and 79% of the commits, against 81, 79 and 100%, so these runs do not show that loaded replicas are now awaited.
The published peak rates have not been measured again.

## With logged confirmations

The same profile with 3 million suspended, on a quiet host, after [each confirmed hash became a log entry](replay-check-missed-last-entries.md). Other fixes landed
in between, so the runs do not isolate that one. Every check of outcomes and balances passed.

| Commit | p50 in ms | p99 in ms | CPU per contract in µs | Commits with five attestations in % | Peak memory in GiB |
|---|---|---|---|---|---|
| `cfa96f1` | 34, 30, 30 | 55, 46, 47 | 493, 453, 462 | 100, 100, 100 | 15.3, 14.6, 14.2 |
| `92066f6` | 53, 52, 58 | 100, 95, 109 | 569, 593, 597 | 98.6, 99.5, 99.4 | 16.8, 17.9, 18.6 |
| `cfa96f1` | 33, 31, 30 | 52, 52, 46 | 474, 461, 444 | 100, 100, 100 | 14.2, 14.3, 14.2 |
| `ddb43fc1` | 57, 54, 51 | 135, 102, 90 | 616, 565, 565 | 99.25, 99.7, 99.7 | 17.9, 17.5, 16.6 |

The rate holds, but three of the six runs missed the benchmark's limit of 100 ms.

### The confirmations alone

Commit `77762fd5` with a trace of timeouts and long batches alternated with a copy that releases outputs without the log entry.

| Build | p50 in ms | p99 in ms | CPU per contract in µs | Commits with five attestations in % |
|---|---|---|---|---|
| Without the entries | 46, 41, 39 | 88, 85, 70 | 571, 572, 553 | 100, 100, 100 |
| With them | 54, 52, 50 | 105, 98, 99 | 563, 544, 569 | 98.85, 99.71, 99.9 |

The guess that they cause the whole cost was wrong. They add about 11 ms to the median, which is half of the increase, and no CPU time.
Each traced timeout concerned a replica that kept answering while its replay was 51 to 74 ms behind the majority's. Most fell in the unpaced load phase.
Two runs skipped a replica in the steady phase without a traced timeout, probably for its average lag. Why that happened only with the entries is not known.
