# Baseline

[reference.md](reference.md) has the current reference. That for the first release's speed work was commit `d45f0e2f4b7b5ca1fc9d6ae015385b76b1114388` (tag `baseline`). With 3 million suspended
contracts and a p99 of at most 100 ms, its median passing rate is 6,250 contracts/s on one group and 11,300/s on two.

## Method

One virtual machine with 32 cores (`lscpu`: AMD EPYC) and 125 GiB ran all nodes, workers, the feed and the player, and nothing else.
Its host had other tenants. The two searches ran alternately, three times each, with the default seed and no warm-up:

```sh
make build
bin/freight bench --groups 1 --suspended 3000000 --duration 8s --precision-percent 15 --start-rate 10000
bin/freight bench --groups 2 --suspended 3000000 --duration 8s --precision-percent 15 --start-rate 15000
```

A trial passes if its check passes and its p99 from proof or arrival to commit is at most 100 ms. CPU covers the nodes and workers of
all five replicas. Bytes per suspended contract are the growth of resident memory in the load phase, per replica. Peak memory is the
sum of the high-water marks of nodes and workers. Load time includes the start of the cluster.

The trials are shorter and the search is coarser than the defaults (20 s, 5%), so compare only with runs that use the same flags.
An 8 s trial can miss a periodic stall.

## Highest passing rate

| Groups | Run | Rate (/s) | Settled (/s) | p50 (ms) | p99 (ms) | CPU per contract (µs) | Bytes per suspended | Peak memory (MiB) | Load (s) |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 6,250 | 6,199.1 | 48.4 | 78.1 | 896.0 | 535.5 | 9,134 | 76 |
| 1 | 2 | 6,250 | 6,170.5 | 49.9 | 74.3 | 900.5 | 523.7 | 8,931 | 64 |
| 1 | 3 | 6,250 | 6,191.5 | 47.2 | 71.9 | 888.9 | 526.7 | 8,940 | 64 |
| 2 | 1 | 11,300 | 11,141.7 | 51.3 | 86.1 | 962.3 | 552.2 | 10,188 | 40 |
| 2 | 2 | 11,300 | 11,144.2 | 47.2 | 79.7 | 903.1 | 563.3 | 10,215 | 38 |
| 2 | 3 | 13,200 | 13,061.3 | 58.5 | 94.1 | 810.8 | 557.8 | 10,294 | 39 |

In run 1 of one group, the virtual CPUs waited 16.4 s in total for the host; in the other runs, 0.5 to 3.0 s.

## All trials

The check passed in all 29 trials; each failure (bold) is a p99 above 100 ms. Values are for runs 1, 2 and 3.

| Groups | Rate (/s) | p99 (ms) | Settled (/s) | CPU per contract (µs) |
|---|---|---|---|---|
| 1 | 5,000 | 55.1 / 58.4 / 51.0 | 4,939 / 4,951 / 4,943 | 1,019 / 1,040 / 977 |
| 1 | 6,250 | 78.1 / 74.3 / 71.9 | 6,199 / 6,170 / 6,192 | 896 / 900 / 889 |
| 1 | 6,880 | **112.1** / **152.7** / **115.0** | 6,801 / 6,779 / 6,795 | 841 / 815 / 824 |
| 1 | 7,500 | **149.3** / **151.0** / **175.3** | 7,351 / 7,376 / 7,359 | 741 / 717 / 713 |
| 1 | 10,000 | **1,086.2** / **827.9** / **401.8** | 8,853 / 9,037 / 9,528 | 603 / 563 / 566 |
| 2 | 7,500 | 57.9 / 53.2 / 57.4 | 7,400 / 7,398 / 7,398 | 1,224 / 1,162 / 1,217 |
| 2 | 11,300 | 86.1 / 79.7 / 92.0 | 11,142 / 11,144 / 11,140 | 962 / 903 / 932 |
| 2 | 12,300 | **134.9** / **140.0** / not run | 12,139 / 12,151 / not run | 922 / 873 / not run |
| 2 | 13,200 | **115.2** / **184.4** / 94.1 | 13,042 / 12,942 / 13,061 | 827 / 797 / 811 |
| 2 | 15,000 | **151.8** / **171.6** / **272.6** | 14,749 / 14,752 / 14,656 | 701 / 694 / 678 |

- The start rates were guesses of the result. Both were too high and failed in every run.
- Total CPU is not the limit. Rate times CPU per contract is about 5.6 of 32 cores for one group and 10 to 11 for two, and it barely
  grows with the rate. CPU per contract therefore falls as the rate rises, and is comparable only at equal rates. No profile was taken.

## Two earlier runs, on a busy shared machine

These used a build from a few commits before the baseline and ran once each, so they are not comparable with the tables above.
Each is `freight play --groups 4` of a trace from `freight generate --rate 5000 --duration 60s --suspended 500000 --load-rate 20000`.
Seed 1 has no faults. Seed 2 adds:

```sh
--event 15s,kill,group=0-3,leader,followers=1 --event 25s,recover --event 40s,kill,group=0-3,followers=2 --event 48s,recover
```

| | Seed 1, no faults | Seed 2, with faults |
|---|---|---|
| Check of 800,000 contracts | passed | passed |
| Settled (/s) | 4,927 | 4,933 |
| Proof to commit, p50 / p99 / max (ms) | 80.8 / 275.1 / 789.6 | 37.0 / 797.4 / 1,433.4 |
| Longest gap between commits (ms) | 122.9 | 1,186.1 |
| CPU per contract (µs) | 1,714 | 2,268 |
| Bytes per suspended contract | 859 | 842 |
| Peak memory (MiB) | 6,022 | 5,846 |

## The release against the baseline

Commit 145da09 and the baseline ran alternately on one 32-core machine, with the flags above for two groups, and start rates of 26,000 and 11,300. Every check passed.

| Round | Baseline: rate, p99, CPU | Release: rate, p99, CPU | CPU-seconds lost to the host |
|---|---|---|---|
| 1 | 7,780/s, 63 ms, 1,212 µs | 17,900/s, 84 ms, 461 µs | 45 and 95 |
| 2 | 9,890/s, 70 ms, 1,020 µs | 22,800/s, 86 ms, 379 µs | 9 and 5 |
| 3 | 11,300/s, 96 ms, 933 µs | 22,800/s, 93 ms, 402 µs | 1 and 50 |

The median is 2.3 times the baseline's. A suspended contract takes 686-697 bytes instead of 549-554, probably because of the collector's headroom and huge pages (`apply-cost.md`).
The release failed 26,000/s with 104, 100.3 and 122 ms. The baseline does not pipeline its fetches.
