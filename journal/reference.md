# Reference on the standard profile

The reference for later speed work is commit `778edc4486e7ae73f0cba474380fb709b0d73874`. On the [standard profile](standard-profile.md), in trials
of 10 s, its median passing rate is 10,000 contracts/s on one group and 20,700/s on four. Four groups miss the p99 of 100 ms at 30,000/s.
No trial lasted ten minutes. The [baseline](baseline.md) used an easier workload, so its figures are not comparable.

## Method

One virtual machine with 32 vCPUs (AMD EPYC) and 125 GiB ran all nodes, workers, the feed and the player, and nothing else. Its host had other
tenants. The two searches ran alternately, three times each, built with Go 1.26.8, with the default seed and no warm-up:

```sh
make build
bin/freight bench --groups 1 --start-rate 8000 --duration 10s --precision-percent 15
bin/freight bench --groups 4 --start-rate 30000 --duration 10s --precision-percent 15
```

A search took 267-291 s on one group and 161-178 s on four. The trials are shorter and the search is coarser than the defaults (20 s, 5%), so compare
only with runs that use the same flags. CPU covers the nodes and workers of all five replicas. Steal time is summed over the 32 vCPUs.
Every trial passed its check, and none is omitted.

## Highest passing rate

| Groups | Run | Rate (/s) | p50 (ms) | p99 (ms) | CPU per contract (µs) | Bytes per suspended | Peak memory (GB) | Attested by all (%) | Steal (s) |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 9,000 | 61.4 | 95.3 | 653.6 | 553.2 | 12.2 | 100 | 0.09 |
| 1 | 2 | 10,000 | 58.7 | 89.6 | 561.8 | 578.1 | 12.1 | 100 | 0.08 |
| 1 | 3 | 11,000 | 65.1 | 99.4 | 538.4 | 512.8 | 12.2 | 100 | 0.06 |
| 4 | 1 | 13,200 | 44.6 | 67.6 | 1,154.7 | 363.3 | 20.6 | 100 | 6.88 |
| 4 | 2 | 24,400 | 53.8 | 93.2 | 766.7 | 407.3 | 19.1 | 100 | 0.84 |
| 4 | 3 | 20,700 | 47.4 | 76.2 | 808.4 | 377.3 | 19.6 | 100 | 1.05 |

The first search on four groups was limited by its trial at 15,000/s, which had 33 s of steal time and missed the limit by 3 ms. The other two
passed that rate with 66 and 69 ms. With this spread, a later comparison needs alternating runs of both commits on one machine.

## All trials

They are in the order of each search. This p50 covers only proofs; the p99 also covers arrivals.

| Groups | Run | Rate (/s) | Settled (/s) | p50 (ms) | p99 (ms) | CPU per contract (µs) | Attested by all (%) | Steal (s) |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 8,000 | 7,896 | 52.6 | 80.3 | 658 | 100 | 0.09 |
| 1 | 1 | 16,000 | 11,048 | 2,026.9 | 7,572.0 | 596 | 99.93 | 1.73 |
| 1 | 1 | 12,000 | 11,873 | 85.8 | 147.3 | 550 | 100 | 0.17 |
| 1 | 1 | 10,000 | 9,812 | 67.4 | 104.8 | 664 | 100 | 0.28 |
| 1 | 1 | 9,000 | 8,913 | 60.9 | 95.3 | 654 | 100 | 0.09 |
| 1 | 2 | 8,000 | 7,908 | 49.4 | 94.1 | 594 | 100 | 0.09 |
| 1 | 2 | 16,000 | 13,639 | 661.6 | 1,725.8 | 477 | 100 | 0.13 |
| 1 | 2 | 12,000 | 11,871 | 75.8 | 169.3 | 522 | 100 | 0.07 |
| 1 | 2 | 10,000 | 9,840 | 58.2 | 89.6 | 562 | 100 | 0.08 |
| 1 | 2 | 11,000 | 10,860 | 92.8 | 161.6 | 604 | 100 | 0.19 |
| 1 | 3 | 8,000 | 7,908 | 48.4 | 69.3 | 615 | 100 | 0.05 |
| 1 | 3 | 16,000 | 11,521 | 1,829.4 | 7,275.4 | 562 | 100 | 0.21 |
| 1 | 3 | 12,000 | 11,919 | 82.3 | 143.9 | 530 | 100 | 0.10 |
| 1 | 3 | 10,000 | 9,853 | 64.6 | 97.0 | 604 | 100 | 0.11 |
| 1 | 3 | 11,000 | 10,827 | 64.6 | 99.4 | 538 | 100 | 0.06 |
| 4 | 1 | 30,000 | 22,274 | 1,152.1 | 5,404.1 | 882 | 100 | 21.44 |
| 4 | 1 | 15,000 | 14,745 | 52.2 | 103.3 | 1,078 | 100 | 33.38 |
| 4 | 1 | 7,500 | 7,390 | 41.7 | 63.3 | 1,710 | 100 | 21.93 |
| 4 | 1 | 11,300 | 11,146 | 46.8 | 86.4 | 1,384 | 100 | 18.66 |
| 4 | 1 | 13,200 | 13,039 | 44.2 | 67.6 | 1,155 | 100 | 6.88 |
| 4 | 2 | 30,000 | 29,635 | 127.6 | 372.7 | 643 | 100 | 5.86 |
| 4 | 2 | 15,000 | 14,792 | 43.4 | 66.0 | 971 | 100 | 2.22 |
| 4 | 2 | 22,500 | 22,197 | 53.2 | 91.9 | 787 | 100 | 1.93 |
| 4 | 2 | 26,300 | 25,904 | 65.6 | 152.1 | 726 | 100 | 1.22 |
| 4 | 2 | 24,400 | 24,029 | 53.2 | 93.2 | 767 | 100 | 0.84 |
| 4 | 3 | 30,000 | 29,619 | 114.7 | 253.9 | 647 | 100 | 3.50 |
| 4 | 3 | 15,000 | 14,802 | 42.6 | 69.2 | 941 | 100 | 0.67 |
| 4 | 3 | 22,500 | 22,140 | 59.3 | 115.4 | 820 | 99.80 | 4.34 |
| 4 | 3 | 18,800 | 18,542 | 46.9 | 75.7 | 883 | 100 | 2.30 |
| 4 | 3 | 20,700 | 20,392 | 47.0 | 76.2 | 808 | 100 | 1.05 |

## Two minutes

One run each, on another virtual machine of the same size. The rates were chosen below the medians, and no others were tried.

```sh
bin/freight bench --groups 1 --rate 8000 --duration 2m
bin/freight bench --groups 4 --rate 18000 --duration 2m
```

| Groups | Rate (/s) | Settled (/s) | p50 (ms) | p99 (ms) | Maximum (ms) | CPU per contract (µs) | Bytes per suspended | Attested by all (%) | Steal (s) |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 8,000 | 7,892 | 52.4 | 76.5 | 146.9 | 661.2 | 551.1 | 100 | 0.77 |
| 4 | 18,000 | 17,757 | 48.8 | 85.7 | 197.7 | 949.3 | 391.5 | 99.97 | 55.08 |
