# Where the time goes at full size

## Questions that one machine cannot answer

1. On 48 groups of 5 at 30,000/s, which phases make up a contract's 110 ms, and what does each wait for? The earlier probe had means of four metrics, and no samples of the feed or the player.
2. Which machines are last, and why?
3. Do this round's changes shorten those phases on a real network? Twelve groups at the same rate per group answer that, and 48 confirm it.
4. At which rate does the cluster fail, and at which component?

## Method

48 groups on 240 shared virtual machines with four cores, three feeds and one player with eight. Traffic passes tunnels that use the machines' cores, and a round trip takes at least 2 ms.
`freight bench --cluster` played the standard profile with default settings and no TLS. A script sampled `/proc` and the metrics of every machine each 5 s.
A temporary patch timed one contract in 32 at each hop on its home leader. Triples are the median machine, the one at 90%, and the last.

## Before the changes, at ba00a250

Two trials of 25 s at 30,000/s with 3 million suspended. Every answer was right, and all five replicas attested 90.7% and 91.5% of the commits. The tables show the first trial.

| | Typical | Slowest 1% | Limit |
|---|---|---|---|
| Proof to commit, at the player | 82 and 81 ms | 258 and 245 ms | 22 ms |
| Read | 176 and 172 ms | 451 and 406 ms | 8 ms |

The contract's limit is the earlier probe's estimate: 7 round trips of 2 ms, 4 fsyncs of 0.7 ms, and the feed's 5 ms. A read's is 4 round trips: the client's, two to the owners, and the proof of their leadership.

| Phase, ms | Waits for | Limit | Typical | p99 | Mean in the slowest 1% | Typical, by leader |
|---|---|---|---|---|---|---|
| Admission | The look-up and a worker | 0 | 0.9 | 13 | 13 | |
| The proof's entry | The batch interval, a majority's fsync, `Apply` | 2.7 | 5.4 | 28 | 44 | 5.2 / 8.9 / 36 |
| Attestation of the fetch | One follower's replay, a free slot | 0 | 2.3 | 23 | 12 | 2.2 / 3.3 / 5.5 |
| Fetch | The feed | 7 | 10.2 | 56 | 59 | 10.7 / 17.7 / 33 |
| The reply's entry | As the proof's | 2.7 | 6.2 | 30 | 40 | 6.3 / 10.6 / 36 |
| Its confirmation | The followers' hashes, and the next entry | 0 | 3.9 | 18 | 22 | 3.8 / 5.2 / 17 |
| **Prepare and decision** | An entry and a confirmation in each of two groups, then an entry at home | 7.4 | **24.6** | 94 | 93 | 24 / 29 / 57 |
| Confirmation of the outcome | As above | 0 | 4.0 | 19 | 18 | 4.0 / 5.8 / 15 |
| On the home leader | | 20 | 63 | 216 | 300 | 64 / 89 / 254 |
| Client, server and outcome stream, as a difference of medians | The player's batches and its machine | 2 | 19 | | | |

The attestations run beside the prepare. A majority's take 2.6 ms, and the wait for the others 5.6 ms, with a p99 of 53 ms.

| Cores | Leaders, of 4 | Followers, of 4 | Feeds, of 8 | Player, of 8 |
|---|---|---|---|---|
| Computing: user mode, with workers | 0.69 | 0.28 | 0.39 | 2.70 |
| System calls | 0.38 | 0.20 | 0.34 | 0.65 |
| Sending: the tunnel's process and the remaining kernel time | 1.05 | 0.43 | 0.94 | 1.34 |
| Waiting for the disk | 0.11 | 0.21 | 0 | 0 |
| Withheld by the host | 0.06 / 0.28 / 1.14 | 0.64 / 1.68 / 2.37 | 1.9; worst 3.0 | 1.05 |
| Idle, which is waiting for the phases above | 1.51 | 2.17 | 4.08 | 2.15 |
| Threads that are runnable and have no core | 1.06 | 0.14 | 0.20 | |
| TCP segments sent per second, with the tunnel's | 40,000 | 6,200 | 28,000 | 110,000 |

Those are medians of the machines that kept their role, and do not add up. The 26 leaders among them are the ones that had no reason to hand over.

- **The machines mostly wait, for seven entries in series.** Each costs 4-6 ms against 2.7, and the prepare waits for the slower of two groups.
- **A leader's load is packets.** It logs 594 entries/s and gets 590 calls/s for 625 contracts/s. At 120,000/s it uses only 0.2 cores more.
- **The last ones are slower machines.** The slowest leader lost 2.0 cores and took 29 ms per entry, beside two followers that lost 0.2. Leadership moved 215 times in 3.5 minutes.
  In the slowest 1%, every phase that passes a leader or the feed is four to eight times longer.

| Other loads, one trial each | Result |
|---|---|
| 60,000/s | p50 91 ms, p99 195 ms |
| One arrival wakes 80,000 at 30,000/s | 1.07 s; p99 of the others 562 ms |
| 120,000/s for 10 s | 93,000/s settle, at a p99 of 7.4 s. One feed lost 4.6 cores and took 90 ms, at which a group's 85 slots of `max_concurrency` allow 950 requests/s. |
| 200,000/s for 10 s | The one player sends only 115,000/s. The home leaders take 105 ms, with a p99 of 521 ms. A time limit ended its check. |

## After the changes, at e8f063a6

**This build still had the [stored hashes](stored-hashes.md), which gained 7 ms on 12 groups and were then removed.** A run of the final code failed through an error in my start script, and there was no time for another.

Three runs alternated with the fourth release on a new set of machines. The player and the feeds were the quietest of five each. The first run had three feeds, and the others one, because the fourth release's player supports only one.

| Build | p50, ms | p99, ms | Read, p50 | Attested by all five |
|---|---|---|---|---|
| e8f063a6 | 56, 68, 57 | 125, 208, 124 | 68, 75, 75 | 98.0-98.6% |
| 6d1d6744 | 72, 85, 75 | 262, 411, 325 | 193, 291, 222 | 87-92% |

A typical contract takes 2.6 times the limit of 22 ms. The required 60 ms held in two runs. **The p99 misses 100 ms, and is 0.48, 0.51 and 0.38 of the fourth release's, where 0.4 is required. A read is slower than a contract.**
The tables show the third run. In the second, the fetch took 14 ms, with a p99 of 116 ms.

| Phase, ms | Typical, before | Typical | p99 | Mean in the slowest 1% | Typical, by leader |
|---|---|---|---|---|---|
| Admission | 0.9 | 0.7 | 9 | 5 | |
| The proof's entry | 5.4 | 4.7 | 16 | 14 | 4.8 / 6.5 / 11 |
| Attestation of the fetch | 2.3 | 1.6 | 9 | 6 | 1.7 / 2.1 / 2.8 |
| Fetch | 10.2 | 9.1 | 22 | 18 | 9.1 / 10.0 / 14 |
| The reply's entry | 6.2 | 5.3 | 19 | 18 | 5.3 / 7.2 / 13 |
| Its confirmation | 3.9 | 1.9 | 8 | 4 | 2.1 / 2.6 / 4.1 |
| **Prepare and decision** | 24.6 | **20.3** | 54 | 55 | 20 / 23 / 30 |
| Confirmation of the outcome | 4.0 | 2.1 | 8 | 4 | 2.1 / 2.8 / 4.6 |
| On the home leader | 63 | 48 | 107 | 123 | 48 / 56 / 80 |
| Outside it | 19 | 9 | | | |

| Cores | Leaders | Followers | The feed | Player |
|---|---|---|---|---|
| Computing; system calls; sending | 0.66; 0.34; 1.09 | 0.26; 0.17; 0.37 | 0.91; 0.40; 1.56 | 2.31; 0.52; 1.65 |
| Waiting for the disk; idle | 0.10; 1.54 | 0.21; 2.68 | | 0; 3.25 |
| Withheld by the host | 0.15 / 0.25 / 0.35 | 0.27 / 1.19 / 2.21 | At most 0.38 | 0.08 |

These hosts withheld less than the first ones, so the columns "before" do not isolate the changes. Leadership moved 81-117 times in each run of about 100 s, so the handovers are no rarer than before.

| Other loads, one trial each | Result |
|---|---|
| A wake-up of 80,000, three feeds | 1.2 s; the others' p99 258 ms, against 125 without it |
| The same, one feed, two trials | 2.9 and 3.8 s; 692 and 1,091 ms. The fourth release took 2.1 s, with 1,758 ms. The feed lost up to 3 cores in both builds' trials. |
| 60,000/s to two carriers, 600,000 suspended | p50 70 ms, p99 184 ms |
| 30,000/s with 4 kB documents, 300,000 suspended | p50 72 ms, p99 165 ms |
| 150,000/s | p50 114-130 ms, p99 0.94-0.99 s; one feed lost 3.9 cores |
| 200,000/s; 12 leaders are killed, and stay down | p50 160-194 ms, p99 1.5 s; no commit in some group for 0.9 s |
| 300,000/s | 264,000/s settle, at a p99 of 8-13 s |

The last three had five players with accounts of their own, and `max_concurrency` 32,768. Their prefixes put the two largest carriers and the largest shipper of each player into the same groups, so those groups had their standard load.
Every check passed. One start failed before its load: the deployment was refused with "the executable was released". [A download causes that](download-stopped-a-deployment.md).

## What stands in the way

- **Four entries in series**, at about 5 ms each against 2.7. The prepare has two of them, in the slower of two groups. [Removing one trades a promise](entries-of-a-distant-group.md).
- **Packets.** A leader still sends 41,000 segments/s, and its threads wait for a core for 1.0 s per second. On 12 groups, intervals of 0.5, 2 and 4 ms gave the same median.
- **The tail** is now mostly the prepare: 55 of 123 ms in the slowest 1%, of which about half is the wait for the last attestation.
- **At 300,000/s**, a fetch took a mean of 65-167 ms, and the slowest contracts waited 6 s for a slot. The four feeds were not out of CPU, but retransmitted 500-4,200 segments/s.
  Whether the feeds or their tunnels are the limit is not established, so the cluster's own limit is still unknown.

The clusters used 746 core-hours, of which about 100 were lost to two errors in my scripts.
