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

## The published rates, measured again

`freight bench --groups G --rate RATE --duration 15s` with 3 million suspended. The commits alternated on one host, and each turn ran the three rates.
These are all 18 runs, in their order within each cell. Every check of outcomes and balances passed.

| Groups, rate | Commit | Settled per second | p50 in ms | p99 in ms | CPU per contract in µs | Five attestations in % | Peak memory in GiB | Bytes per suspended contract | Steal time in s |
|---|---|---|---|---|---|---|---|---|---|
| 2, 30,000 | `cfa96f1` | 29,964; 29,451; 29,058 | 41, 38, 29 | 538, 89, 355 | 501, 508, 470 | 93.8, 100, 98.47 | 14.7, 14.3, 14.4 | 312, 390, 282 | 44, 0.9, 4.1 |
| | `92b6b33a` | 29,649; 29,677; 29,600 | 48, 44, 51 | 83, 83, 101 | 559, 537, 543 | 100, 99.88, 98.26 | 17.4, 17.6, 16.6 | 212, 419, 308 | 0.8, 0.1, 1.5 |
| 2, 45,000 | `cfa96f1` | 40,873; 44,477; 42,409 | 142, 39, 1112 | 1416, 66, 4056 | 418, 364, 430 | 88.38, 100, 78.05 | 15.8, 14.7, 17.3 | 325, 414, 284 | 40, 0.3, 37 |
| | `92b6b33a` | 44,407; 43,958; 44,449 | 113, 92, 108 | 329, 261, 311 | 444, 443, 442 | 95.79, 99, 99.67 | 18.6, 19.6, 20.5 | 256, 237, 224 | 1.5, 0.1, 0.5 |
| 1, 35,000 | `cfa96f1` | 34,567; 34,544; 34,583 | 46, 170, 40 | 620, 362, 68 | 316, 343, 276 | 93.43, 85.14, 100 | 10.5, 10.5, 10.1 | 346, 314, 310 | 8.4, 0.3, 0.1 |
| | `92b6b33a` | 34,675; 34,587; 34,599 | 85, 62, 93 | 145, 103, 188 | 337, 328, 330 | 95.81, 100, 97.58 | 16.5, 16.4, 15.8 | 344, 465, 434 | 0.2, 0.1, 0.3 |

`92b6b33a` missed 100 ms in seven of nine runs, although the host withheld at most 1.5 s. The baseline missed it in six. Five of those had 4 to 44 s of steal time,
so its worse p99 does not show a gain by the corrections. The sixth, 362 ms on one group with 0.3 s, is unexplained.

In the table's order, the median CPU time rose by 8, 6 and 4%, and the median peak memory by 20, 24 and 56%. The baseline's disturbed runs probably understate the cost in CPU time:
against its one passing run at each rate, that is 7, 22 and 19%. The [wake-up](faults-at-peak-load.md#the-wake-up-measured-again) takes 14% more.

These runs replace the figures that the second release published, from three trials each at `f6ee313`:

| Groups, rate | Duration | p50 in ms | p99 in ms | CPU per contract in µs | Five attestations in % | Steal time in s |
|---|---|---|---|---|---|---|
| 2, 30,000 | 15 s | 30-31 | 47-50 | 455-472 | 100 | 0.3-0.4 |
| 2, 45,000 | 15 s | 42-46 | 77-83 | 382-387 | 99.8-100 | 0.7-2.3 |
| 2, 55,000, not repeated | 30 s | 64-279 | 145-1,005 | 348-354 | 80-99.9 | 2.4-55 |
| 1, 35,000 | 15 s | 40-50 | 65-87 | 291-326 | 100 | 0.1-3.2 |
| 1, 35,000, one trial, not repeated | 10 min | 41 | 80 | 354 | 100 | 606 |

A suspended contract took 240-370 bytes per replica in the passing trials.
