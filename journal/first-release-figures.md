# Figures of the first release

Everything below was measured on the first release, and has not been repeated on the standard profile. In that workload almost none of the loaded contracts
resumed, there were 11,000 accounts, IDs were sequential, and requests to the feed were pipelined, which saved the leader about 40 µs per contract.
**The commands below no longer select that workload**, so they do not reproduce these figures, which are not comparable with those of [the manual](../docs/performance.md).
The large history and the competing receivers are from commit `3f995cc` or shortly before it.
Unless stated, one virtual machine with 32 AMD EPYC vCPUs ran every process. CPU is that of nodes and workers, summed over five replicas. A figure without a range is one run.

## Against other systems

Back to back on the same 16 cores, three rounds of 5-6 s with nothing suspended. The other systems run the same contract in a separate harness, in a closed
loop without a latency limit. Reprise's rate includes its feed and player on those cores:

    taskset -c 0-15 freight bench --groups 2 --suspended 0 --duration 6s --start-rate 18000 --precision-percent 12

| System | Accounts | Contracts/s | CPU per contract | Reprise's median is |
|---|---|---|---|---|
| Reprise, five replicas | Zipf | 22,188-26,665 (median 26,622) | 323-369 µs | |
| Hand-written SQL on PostgreSQL 18, no replica | Zipf | 4,066-4,306 | 1,813-1,892 µs | 6.2 times |
| | uniform | 10,439-11,658 | 917-999 µs | 2.5 times |
| Restate 1.8, five nodes, one run | Zipf | 209 | 51 ms | 128 times |
| | uniform | 472 | 29 ms | 56 times |

Uniform SQL and Restate did best with the most clients that were tried, 256, so their peak may be higher.

## Bursts and faults

[Recovery at peak load](../docs/known-issues.md) was slower in later releases.

At 30,000 contracts/s on four groups, where the p99 is otherwise 70-89 ms. A range covers two or three runs.

    freight bench --groups 4 --rate 30000 --suspended 100000 --duration 14s FLAGS

| Case | Flags | Result |
|---|---|---|
| One arrival wakes 80,000 | `--wake 80000 --burst-at 4s` | All settled in 2.9-3.7 s; p99 of the others 132-146 ms. On three groups with 3 million suspended, 4.5-5.0 s and 116-138 ms. |
| The same, and a leader dies 0.5 s into it | `--wake 80000 --burst-at 4s --event 4500ms,kill,group=0,leader` | All settled in 5.2-5.3 s. Other contracts that involve that group have a p99 of 1.6 s, and the rest 210, 219 and **268** ms, against a target of 250. On three groups, 5.9-6.2 s and 136-169 ms. |
| 80,000 deadlines at once | `--deadline-burst 80000` | All aborted in 3.3 s; p99 of the others 94 ms |
| 3,000 reads/s, also of hot accounts | `--read-percent 10` | p99 90 ms; p99 of the reads 91 ms |
| The feed takes 500 ms for 3 s | `--event 2s,feed,latency_ms=500 --event 5s,feed,latency_ms=5` | Affected contracts wait up to 4.6 s. Later ones have a p99 of at most 92 ms. |
| The feed fails for 3 s | `--event 2s,feed,latency_ms=5,error_percent=100 --event 5s,feed,latency_ms=5,error_percent=0` | Affected contracts wait up to 13 s. Later ones have a p99 of 98-107 ms in the first second, and 72-104 ms in the following ones. |

On one group at 15,000/s with 3 million suspended, a follower is killed and restarted, and later another is erased:

    freight bench --groups 1 --rate 15000 --duration 100s --event 25s,kill,group=0,followers=1 --event 28s,recover \
      --event 55s,kill,group=0,followers=1,erase --event 57s,recover

| History | Restarted replica caught up | Empty replica caught up | p99 of the run | Seconds above 100 ms |
|---|---|---|---|---|
| None | 20.9 s | 20.2 s | 88 ms, or 91 with the contracts of arrivals | 5, up to 238 ms |
| 50 million deposits (`--history 50000000`) | 14.7 s | 17.3 s | 95 ms, or 97 | 14, up to 154 ms |

The time depends on the age of the latest snapshot. An empty replica votes before it has the history, which it copies at up to 64 MiB/s; with
50 million outcomes that was unfinished after 43 s.

80,000 receivers on one channel key all finish in 1.3 s, and in 2.1 s if the key's leader dies meanwhile (mean of three;
`go test ./tests/endtoend -run '^$' -bench CompetingReceivers -benchtime 3x`).

## TLS

TLS and tokens (`--secure`) on four groups at 30,000/s give a p99 of 70 ms at 527 µs per contract in a run of 14 s.

## Two hours with faults

[`make soak`](../docs/freight.md#soak) on 12 cores, while other work used the rest of the machine and its disk: two groups, 5,000 contracts/s, 96 faults, and a deployment that migrated
a million open transactions in 13.5 s. All 36 million contracts were right, and the million that were suspended at the start committed at the end.

| Median per node | First third | Middle third | Last third |
|---|---|---|---|
| p99 of a typical second | 54 ms | 53 ms | 56 ms |
| Resident memory | 672 MiB | 704 MiB | 740 MiB |
| The same, in the group that is never restarted | 675 MiB | 732 MiB | 799 MiB |
| Log | 714 MiB | 747 MiB | 737 MiB |
| History | 352 MiB | 590 MiB | 849 MiB |
| Open files | 137 | 176 | 205 |

Memory meets the run's limit of 10% growth narrowly, and was still rising slowly: 803-814 MiB in the last 16 minutes. The history grows without limit, because every ID keeps a tombstone.
The slowest contract took 1.8 s, and the longest recovery of a node, with its history, 55 s.

## Light load and single calls

At 10 contracts/s, the p50 from proof to commit is 11.8-12.8 ms on one group and 13.6-13.9 ms on two, of which 5 ms are the feed's.

Single JSON calls, sent to the ten nodes of two groups in turn (`go test ./tests/endtoend -run '^$' -bench JSONCalls`):

| Call | One caller: p50, p99 | 256 callers: calls/s, p99 |
|---|---|---|
| `Start` | 2.3-2.4, 3.3-3.5 ms | 25,900-26,100, 17-19 ms |
| `Send` | 1.8-2.0, 2.5-2.6 ms | 27,100-28,100, 17-18 ms |
| `Read` of two keys | 1.4-1.7, 2.7-3.2 ms | 38,800-40,600, 16-17 ms |
