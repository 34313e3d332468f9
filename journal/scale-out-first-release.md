# Scale-out of the first release

On 240 machines, 48 groups settle 30,000 contracts/s with 3 million suspended and every answer right, also while a leader and
a follower die in 12 groups. **The p99 of 100 ms is missed:** outside the election it is 106 to 113 ms.
The highest measured rate is 100,000/s, and 100 million suspended contracts were not tried.

All figures are from development commits of the first release, with its defaults unless stated, and have not been measured again. That release
pipelined its requests to the feed, which the present one does not.

## Hardware

Each node has its own virtual machine with 4 cores and 16 GiB (AMD EPYC). The feed and each player have one with 8 cores.
Traffic goes through tunnels that use the machines' own cores, so it is slower than on a real network: a round trip takes
1.2 to 4.2 ms. The hosts are shared. At any moment, several machines lose 0.5 to 1 core or more to steal time, processors
differ in speed, and clocks differ by tens of milliseconds. In a network of 242 machines, each also spends about 0.1 s of CPU time
every 2 s, all in the same second, even one that runs no node and gets no request.

## 48 groups with failures

```sh
freight feed --listen 0.0.0.0:7600 --key KEY
reprise node --topology topology.toml --group G --slot S --data-dir data --allow-insecure-network   # after node init
freight generate --prefix load- --duration 0s --suspended 2990000 --load-rate 150000 --seed 2 > load.jsonl
freight generate --prefix RUN- --rate 30000 --duration 30s --suspended 10000 --load-rate 150000 --seed SEED > trace.jsonl
freight play TRACE --cluster HOST:7400 --feed FEED:7600 --drain 10s --out results
```

These runs did not use the [standard profile](../docs/freight.md#the-standard-profile): each had 11,000 accounts, and about 99% of the proofs went to new contracts.
The load is played once, and then each run with its own accounts and its own check. The loaded contracts stay suspended, and passed their check after the last run.
The measured player generated these traces in its own process, as [`freight bench`](../docs/freight.md#bench) does, instead of reading the files.

After 10 s of the steady phase, the leader and a follower of every fourth group get SIGKILL. They restart 10 s later.
The election covers the contracts that became ready from 0.2 s before the kill until 0.5 s after the longest gap.
Latencies are from proof to commit, computed from the trace and `outcomes.jsonl`. These are all runs of commit 0631f2c with failures, in their order.

| `batch_interval` | 6 ms (then the default) | 6 ms | 6 ms | 4 ms | 4 ms | 4 ms |
|---|---|---|---|---|---|---|
| Seed | 11 | 12 | 13 | 17 | 18 | 19 |
| Check | passed | passed | passed | passed | passed | passed |
| Settled per second; the other 1.4% abort as the trace intends | 29,595 | 29,570 | 29,602 | 29,602 | 29,599 | 29,602 |
| p50 outside the election, ms | 56 | 56 | 57 | 53 | 52 | 52 |
| **p99 outside the election, ms** | **106.3** | **112.6** | **112.7** | **114.4** | **99.0** | **108.5** |
| p99 before the kill | 101 | 108 | 102 | 118 | 91 | 99 |
| p99 while 12 groups have three nodes | 107 | 121 | 114 | 106 | 103 | 116 |
| p99 after the restart | 109 | 109 | 126 | 118 | 103 | 111 |
| p99 in the election | 1,161 | 1,142 | 1,189 | 1,160 | 1,137 | 1,329 |
| Gap between commits in the 12 groups, s | 1.00-1.21 | 1.03-1.18 | 0.98-1.25 | 0.98-1.16 | 0.96-1.19 | 0.96-1.47 |
| CPU of nodes and workers per contract before the kill, µs | 3,613 | 3,655 | 3,690 | 4,387 | 4,287 | 4,309 |

With the defaults, a leader uses 0.87 cores and a follower 0.35, or 1.7 and 0.5 with the tunnel and the kernel. A node and its workers have 220 MB
resident in the first run, and 300 MB in the third. A leader holds about 350 sockets and a follower 200.
[`reprise cluster status`](../docs/monitoring.md#cluster-status) takes 0.11 s and prints 51 lines, or 0.17 s and 75 lines with 24 nodes down.

The median is a chain of four log entries, six messages between machines and the feed's 5 ms. The tail has these sources:

| Source | Evidence from the six runs |
|---|---|
| The machines' periodic CPU use | The median p99 of the seconds with it is 105 to 118 ms, and that of the others 87 to 101 ms. |
| The 2% of proofs that precede their contract, and so also wait for its reservation | Their p50 is 81 to 89 ms, and their p99 139 to 172 ms. |
| Steal time | 1.5% of a group's contracts exceed 100 ms while its leader has less than 2% of steal time, 4.3% at 10 to 20%, and 6.2% around a change of leader. |
| The restart of 24 nodes | The worse of the next two seconds has a p99 of 117 to 260 ms. |

A group of three needs all of its nodes, so one slow machine then delays it.

## Rate and cost by group count

The same commands without faults and suspended contracts, for 10 s. Ranges cover two runs of commit 626740b, with the three
small clusters side by side.
The rows for 48 groups are the default runs above before the kill, one run at 60,000/s on that cluster with its 3 million suspended contracts,
and one at 100,000/s with three players and 400,000 suspended contracts, a few commits before 626740b.

| Groups | Contracts/s | p50, ms | p99, ms | CPU per contract, µs |
|---|---|---|---|---|
| 1 | 625 | 38-43 | 55-60 | 2,887-3,070 |
| 4 | 2,500 | 45-48 | 73-77 | 3,331-3,515 |
| 12 | 7,500 | 49 | 82-105 | 3,658-3,743 |
| 48 | 30,000 | 54-57 | 101-108 | 3,613-3,690 |
| 48 | 60,000 | 64 | 121 | 2,059 |
| 1 | 2,500 | 44-45 | 60-64 | 919-956 |
| 4 | 10,000 | 51-54 | 82-89 | 1,066-1,119 |
| 12 | 30,000 | 56-57 | 100-105 | 1,169-1,186 |
| 48 | 100,000 | 74 | 156 | 1,389 |
| 1 | 5,000 | 46-50 | 68-74 | 592-607 |
| 4 | 20,000 | 61-67 | 126-181 | 683 |
| 12 | 60,000 | 67-68 | 123-128 | 720-724 |

The rows for 4 groups include three runs that failed the check with deadlines a few milliseconds early (`journal/scale-out.md`).

Cost follows the rate per group, and hardly the number of groups: a group costs about 1.7 cores for its log entries, however small
they are. So use the fewest groups that carry the load. At 100,000/s the feed's machine used 4.5 of its 8 cores, so one such feed cannot serve 300,000/s.

## At 500 groups

These are estimates, in the order in which they would be reached.

1. **The leader of the hottest account.** It exchanges a frame with every other leader for each entry: 83,000 frames/s each way, against
   7,800 at 48 groups. At 300,000/s the top carrier alone also sends it 60,000 prepares/s. More groups spread neither. It needs paced
   frames (journal/scale-out.md) or relays, and split accounts.
2. **The tail.** With 2,500 machines, some group always has a slow majority or an election, and a contract involves three groups.
3. **Clients.** A busy client makes up to about 500 calls per second and group, and each outcome stream comes from every group. One player
   uses 2.3 to 2.8 cores and about 800 sockets at 48 groups. Gateways would have to be partitioned by group.
4. **Connections.** A new leader probes all 2,495 nodes of other groups, so each node holds at least 500 connections. The cluster registry adds
   one request per node and second to a random node of another group, whose connection stays open for a minute.
5. **Deployment.** One client uploads the executable to each group: 7 GB for 14 MB.
6. **Placement.** 4,096 shards give each group 8 or 9, an imbalance of 12%, and the group count cannot change.
