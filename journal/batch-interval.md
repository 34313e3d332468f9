# The interval between log entries

[self-clocked-entries.md](self-clocked-entries.md) has since replaced the fixed interval.

## Problem

Two rates on four groups at 3 ms gave 1,092 µs per contract at 15,000/s and 638 µs at 30,000/s. That is a fixed cost of about 3.4 cores per group, or 10 ms per entry: five
fsyncs, a dozen messages, five worker exchanges, and the cold caches behind each wake-up. Fewer entries are cheaper, but a contract waits for about four of them.

## The value

One search each, idle 32-core machine, 200,000 suspended, 4 s trials, before the latency work in `apply-cost.md`.

| Groups | Rate | 4 ms: CPU, p99 | 7 ms: CPU, p99 |
|---|---|---|---|
| 1 | 7,500 | 532 µs, 49 ms | 456 µs, 65 ms |
| 1 | 15,000 | 390 µs, 133 ms | 342 µs, 116 ms |
| 3 | 26,700 | 542 µs, 123 ms | 430 µs, 96 ms |
| 5 | 40,000 | 526 µs, 254 ms | 469 µs, 104 ms |

The longer interval is worse at half load and better near the limit, which is what counts. The default is 6 ms.

## Fixed against adaptive

The adaptive pacer is a token bucket: 16 entries may leave at once, and an entry with fewer than eight commands costs a part of a token. Commit f9cca0f replaced it by
a fixed interval, and a4309ee restored it. Three alternating runs:

| | Fixed | Adaptive |
|---|---|---|
| p50 at 10 contracts/s, two groups, 5 ms feed | 23.4, 23.8, 23.5 ms | 13.6, 14.1, 13.9 ms |
| p50 at 15,000/s, one group | 54, 56, 54 ms | 50, 49, 51 ms |
| CPU per contract there | 367, 376, 362 µs | 379, 377, 390 µs |

The adaptive one costs 3% of CPU under load and saves 10 ms when idle. The partial token came later: a lone transaction with 1,000 suspensions emptied the bucket and then paid a
whole interval for each.
