# The standard profile

**Problem.** The benchmark was easier than the job. Of 3 million suspended contracts, 2.99 million never resumed. Its 11,000 accounts
fitted in the cache, IDs were sequential, the feed was pipelined, and no result said how many replicas had attested.

## Proofs for the loaded contracts, in every trial

| Option | Result |
|---|---|
| A new cluster and load for each trial | Not built: the set-up below takes two minutes. |
| One growing trace | Not built: the memory and the check would grow with each trial. |
| A trace inherits the previous one's final balances and suspended contracts | Chosen. The checker needs no new rule: an inherited contract is one that started at time 0. |

The generator derives a contract's ID and terms from the seed and a serial number, so a suspended contract costs it 8 bytes.
A contract that may abort for its funds or escrow never joins the suspended ones, which keeps their number exact.
The Zipf exponent rose from 1.14 to 1.205, which gives the first of 100,000 carriers 20%.

Inheritance has three costs:

- Each trial queries all 3 million contracts and reads a million balances twice.
- The soak's intervals cannot overlap, because a check needs balances that do not change. The cluster can catch up on its
  background work in each pause, so an interval is now 5 minutes instead of 2.
- A paused leader may send a feed request for a contract of an earlier trace. The check requires only that this contract has finished.

## Attestations

An outcome does not name its attesters, and streaming the audits would change the load that is measured. Apply compares the attesters
of each commit with a constant, and the leader adds the count to its `Activity`. The count is in no hash, entry or snapshot.
The player polls the cluster's status every 2 s.

## Measurements

One run of `freight bench --groups 2 --rate 5000 --duration 10s`, on 32 vCPUs with a load average of up to 118 from other work:

| Step | Time |
|---|---|
| Create a million accounts | 14 s |
| Load 3 million contracts, and check them | 80 s, 15 s |
| Index the trial and verify its accounts | 14 s |
| Query and check the trial | 12 s |

All commits were attested by five replicas. The latency of that run says nothing about an idle machine.

The generator took 4.5 µs and 828 bytes per contract (`BenchmarkSteadyContract`, 6 million contracts and their load). Its schedule kept only one
emptied bucket for reuse. Keeping all gave 375 bytes and 2.5 µs, under a different background load.
The player used to pass a trace's account lines after time 0. With a million of them it now does so before.
