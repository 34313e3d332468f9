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
The published peak rates and overload have not been measured again.
