# The rebuilt data path as a whole

The targets are 60,000 contracts/s on one machine and 35,000/s on one group for ten minutes, at most 300 µs per contract, and a p99 of 60 ms at
30,000/s. **60,000/s and 300 µs are missed.** Every trial below passed its check, and ran on an otherwise idle machine with 32 vCPUs.

## Against the reference

Standard profile, 15 s, three alternating runs:

| Commit | Groups | Rate (/s) | p99 (ms) | CPU per contract (µs) | Steal (s) |
|---|---|---|---|---|---|
| `778edc4` | 4 | 22,500 | 348, 111, 74 | 806, 801, 755 | 51.6, 7.9, 0.4 |
| `f6ee313` | 1 | 35,000 | 87, 72, 65 | 326, 312, 291 | 3.2, 0.2, 0.1 |
| `f6ee313` | 2 | 45,000 | 77, 83, 82 | 382, 387, 382 | 0.7, 2.3, 1.7 |
| `f6ee313` | 2 | 30,000 | 47, 50, 50 | 455, 472, 459 | 0.3, 0.4, 0.3 |

One trial of ten minutes on another machine, with one group at 35,000/s, had a p50 of 41 ms, a p99 of 80 ms and a maximum of 501 ms. It used 354 µs per
contract with 606 s of steal time. Five of its 120 intervals of 5 s had a p99 above 100 ms. The final check of its 24 million contracts took over two minutes.

## Why 60,000/s is missed

At 55,000/s, two groups use 348 µs per contract, the feed 60 and the player 22. That is 23.6 of 32 vCPUs, and the p99 was 145 ms in the quietest run.
With a tenth of the suspended contracts and a fifth of the accounts, they use 311 µs at 60,000/s, with a p99 of 95-127 ms. So a small state is no
substitute for the standard profile. I did not separate its cache misses from its snapshots.

One profile of two groups that were overloaded at 50,000/s, with 32 s of steal time and 300,000 suspended, gives the order of the costs. In µs per
offered contract: `Apply` 97, the rest of the loops 51, workers 42, fetches 34, signatures 15, the collector 13, history 11, peer sockets 10 and the WAL 9.

## Three small changes, measured only together

That profile and one of allocations showed:

- Records in flight were evicted after 32 entries, which is less than 100 ms under load. Eviction took 10 µs in the overloaded run. They now stay for 500 ms.
- The workers' monitor threads took 5.5 µs. Workers now inherit 2 ms of timer slack.
- The task queue kept one buffer for four overlapping batches, and allocated 1.7 kB per contract on the leader. It now keeps one for each.

Two groups, 10 s, 300,000 suspended and 200,000 accounts, three alternating runs:

| Case | Before: µs | p99 (ms) | Steal (s) | After: µs | p99 (ms) | Steal (s) |
|---|---|---|---|---|---|---|
| 60,000/s | 331, 318, 316 | 217, 201, 104 | 7.5, 17.1, 0.9 | 314, 312, 311 | 109, 127, 95 | 6.5, 1.5, 0.6 |
| 60,000/s, `batch_interval=4ms` | 298, 305, 303 | 110, 133, 108 | 1.5, 5.5, 0.4 | 309, 297, 295 | 142, 106, 100 | 8.5, 0.8, 0.4 |
| 30,000/s | 464, 463, 444 | 50, 48, 45 | 1.3, 0.5, 0.2 | 479, 447, 439 | 52, 61, 44 | 6.6, 0.3, 0.2 |

They save about 2% at 60,000/s, and nothing measurable at 30,000/s. The longer interval saves about 5% of the CPU, and does not lower the p99.

## More headroom for the collector: no gain

A leader allocates 16 kB per contract, and a follower 4.5 kB. I guessed that collections cause the tail, and allowed 2 GiB of garbage instead of
384 MiB. Standard profile, two groups, 55,000/s, 30 s, three alternating runs:

| Headroom | CPU per contract (µs) | p99 (ms) | Peak memory (GB) | Steal (s) |
|---|---|---|---|---|
| **384 MiB** | 354, 348, 350 | 1,005, 145, 223 | 19.0, 16.8, 16.7 | 54.6, 2.4, 7.4 |
| 2 GiB | 351, 353, 345 | 239, 132, 264 | 25.2, 25.4, 25.6 | 12.6, 4.1, 36.2 |
