# Faults at peak load

An independent check of the brief's load, by a model, found that a short fault becomes a long outage at 30,000 contracts/s with 3 million suspended.
**That is still open, and two cases that held at `cfa96f1` no longer do.** One cause, the starvation of waiting fetches, is partly fixed.

All runs used 32 AMD EPYC vCPUs, and every finished run passed the check of outcomes and balances. A single figure is one run. Times are in seconds.

## Measurements

`freight bench --rate 30000` with these flags:

| Case | Flags |
|---|---|
| Wake-up | `--groups 2 --duration 15s --wake 80000 --burst-at 4s` |
| Catch-up | `--groups 1 --duration 70s --event 5s,kill,group=0,followers=1 --event 8s,recover --event 35s,kill,group=0,followers=1,erase --event 37s,recover` |
| Feed | `--groups 1 --duration 110s --event 5s,feed,latency_ms=5,error_percent=100 --event 50s,kill,group=0,leader --event 55s,feed,latency_ms=5,error_percent=0 --event 60s,recover` |
| Partition | `--groups 3 --duration 40s --deadline-burst 240000 --burst-at 10s --event 5s,partition,group=0,sizes=2+2+1 --event 5s,partition,group=1,sizes=2+3 --event 20s,recover` |

"Fixed" has the changes below. Those runs used another host, and did not alternate with a baseline.

| Case | Commit | Proof to commit, p99 | Start acknowledgment, p99 | Peak GiB | Steal time | Other results |
|---|---|---|---|---|---|---|
| Wake-up | `cfa96f1` | 0.34 | 0.14 | 14 | 89 | The burst took 6.9. |
| | `941b408c` | 3.2 | 0.76 | 18 | 62 | 14.2 |
| Catch-up | `cfa96f1` | 0.53 | 0.22 | 11 | 174 | The restarted follower took 19. The empty one was unfinished after 33. |
| | `941b408c` | 57 | 38 | 22 | 26 | 83 and 48. The group fell behind at second 20, and never recovered under load. |
| | Fixed | 51 | 45 | 19 | 3 | 45 and unfinished. The group was already behind before the first fault. |
| Feed | `cfa96f1` | | | 28-36 | | Longest gap between commits 73.2, 55.5, 52.2. Catch-up unfinished, unfinished, 21. Five attestations for 75, 11, 61%. A client bug cut each run short. |
| | `40b0fe29` | 148, 146, 143 | 25, 19, 26 | 32-33 | | Gap 48.9, 48.8, 48.9. Catch-up 91, 61, 85, so after the load. Five attestations for 23, 39, 34%. About 16,000/s settled after the recovery, the oldest last. |
| | Fixed | | | | | No result within 300 s, in which the vCPUs waited 2,387 s for the host. |
| Partition | `cfa96f1` | 30 | 34 | 24 | 117 | Gaps by group 15.5, 1.1, 0.4. The p99 without a faulty group was 4.5. The deadlines took 25. |
| | `941b408c` | 50 | 58 | 31 | 118 | 15.2, 1.8, 0.2; 20; 28 |
| | Fixed | 50 | 64 | 31 | 705 | 15.6, 1.3, 0.5; 30; 34 |

Commits resume in time after the partition, but contracts without a faulty group are delayed.

## Partly fixed: waiting fetches starved

- A new leader loaded inherited fetches only while fewer than 2,048 transactions were busy, and otherwise 1,024 per second. Starts were admitted up to 16,384.
  Once a scan of mostly fetches has lasted 4 s, starts are now admitted only below 1,024 (`TestLastingScanOfFetchesLimitsStarts`).
- In a busy group, an endpoint's backlog got 12 to 32 requests per entry. Its excess over twice `max_backlog` was given the capacity for paced work.
  **That was undone**, although the figures marked "Fixed" include it. An independent check, by a model, found that the credit ignored requests in flight, so
  a recovered endpoint made the group refuse 83 of 89 proofs of another program. Counting the backlog itself in admission would let one failing endpoint refuse every start.
- An overloaded leader refused about 220,000 writes per second, and spent 16.5 of 66 CPU seconds on hashing starts. A large batch now checks the load first
  (`TestRefusedStartsAreNotSubmitted`).

The tests cover new functions, so only these runs show the earlier behavior. They do not isolate the three changes. Each had six cores:

    freight bench --groups 1 --rate RATE --shippers 90000 --carriers 10000 --suspended 200000 --duration 60s \
      --event 2s,feed,latency_ms=5,error_percent=100 --event 15s,kill,group=0,leader --event 17s,feed,latency_ms=5,error_percent=0

| Rate | Commit | p99 of all proofs | Of the proofs of second 5 | Of second 30 | Start acknowledgment, p99 |
|---|---|---|---|---|---|
| 6,000 | `8befb28e` | 22 | 23 | 0.07 | 0.8 |
| | Fixed | 20 | 21 | 0.05 | 1.7 |
| 9,000 | `8befb28e` | 31 | 33 | 0.5 | 1.0 |
| | Fixed | 24 | 28 | 6.4 | 10 |
| 12,000 | `8befb28e` | 54 | 56 | 0.5 | 1.1 |
| | Fixed | 28 | 34 | 21 | 21 |

The cost is that new starts are refused while the backlog drains, and a proof for such a contract waits with it. With 150,000 inherited fetches to a failing
endpoint, that check saw 19 of 59 starts of another program refused, for up to 4.4 s.

Those refusals are fixed. The limit of 1,024 also counted the fetches that waited for attestations, and the scan itself keeps 2,048 of them loaded. It now counts only
steps, verdicts and starts, which a failing endpoint does not cause. `TestInheritedFetchesToAFailingEndpointRefuseNoStart` failed before.
In the simulator, with 16,000 inherited fetches and 1 ms per task, an unrelated start committed after 3.2 s instead of 11.5 s. A draft of the test guessed at most 3 s,
which was wrong: the start shares the workers with that window, and takes 3.2 s with 8,000 fetches too. Neither that check's case nor the benchmark above was repeated.

## Still open

The guess that these changes would also repair the catch-up case was wrong. In a profile of `941b408c` at 36,000/s, applying entries took 79% of one core on the leader and 76% on a
follower, while the group admitted about 24,000 starts per second. No function dominated. One group thus has little or no reserve at 30,000/s since the
[corrections](cost-of-version-4.md), and cannot work off a backlog. Two suspicions have not been tested:

- The outcome stream reads 2 MiB and then waits for a confirmation. Under overload it seems to fall behind the commits: the player saw about 13,000 per second, and then 628,000 in one
  second. The latencies above would then include that lag.
- In the partition case all groups share the CPUs, and the player stops sending to every group while one has 262,144 unanswered starts. Either can delay the third group.

A comparison of profiles names most of the added work. At 4,000/s, the five nodes together spent 4.92 s of a 9 s profile in `Apply`, against 3.86 s at `cfa96f1`, in one run on a busy machine.
0.96 s of that maintained the marks of undecided transactions in `undecided.go`, at about ten B-tree operations and two SHA-256 hashes per counter and contract.

`TestKnownIssueFaultAtPeakLoadDelaysOtherContracts` is a small version of the partition case. No test has the size of the other cases.
