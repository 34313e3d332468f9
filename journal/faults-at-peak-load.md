# Faults at peak load

An independent check of the target load, by a model, found that a short fault becomes a long outage at 30,000 contracts/s with 3 million suspended.
**That is still open.** Two cases that held at `cfa96f1` had regressed. The wake-up is [still slower](#the-wake-up-measured-again), and the catch-up is [partly repaired](#partly-fixed-the-regression).
Another cause, the starvation of waiting fetches, is partly fixed.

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

## Partly fixed: the regression

The guess that the changes above would also repair the catch-up case was wrong. In a profile of `941b408c` at 36,000/s, applying entries took 79% of one core on the leader and 76% on a
follower, while the group admitted about 24,000 starts per second. There were two causes.

### Added work in Apply

At 9,000/s with 400,000 suspended, on six cores of a busy machine, five nodes spent 14.4 s of a 12 s profile in `Replica.Apply`, against 10.2 s at `cfa96f1`.

| Added work | Time | Change | Test |
|---|---|---|---|
| The marks of `undecided.go`: about ten B-tree operations and two SHA-256 hashes per counter | 2.1 | A hash table by address, with a sorted list and a sum per counter. The snapshot and the state hash of version 4 change. | `TestUndecidedContractHasOneTreeItem` (four items before), `TestMarkTableMatchesModel`, `TestMarksRarelyAllocate` |
| The replay cache looked up each ended transaction in the state | 0.45 | `Apply` lists the ended transactions. | `TestEvictionLooksUpNoEndedTransaction` |
| A map with a struct key for the load of each program | 0.1, on the leader | A string key | The existing ones |

A temporary build with both representations of the marks ran the engine's tests. They agreed in over 65,000 calls of `awaitsUndecided`, of which over 9,000 returned true.
`BenchmarkApply` with 500,000 suspended took 8.0 and 8.4 µs per contract at `cfa96f1`, 13.1 and 14.5 before the change, and 10.2 and 12.5 after it, on a busy machine.
It first blamed the start digest, wrongly: the benchmark lacked the digest that a leader computes off its loop.

Indexing the marks only when a reservation fails was rejected without being built. At 60 refusals per second, nearly every mark would still be indexed.

### The outcome stream

The stream read about 1,024 outcomes, and then waited for a confirmation of the present state. Since that takes a log entry, a round of more than about 35 ms made the stream slower than the commits.
The sign was a p99 of 5.9 s for proofs, which the player learns from the stream, beside 0.44 s for starts. Blocks that an earlier confirmation has covered now leave at once
(`TestLaggingOutcomeStreamWaitsOnlyForUnconfirmedBlocks`, which fails without the change).

### Results

"Apply" has the first change, and "Both" also the second. Runs with the same letter shared a host, and those of B and D alternated. The runs of C had no baseline, so they do not isolate the second change.

| Host | Catch-up case | Proof to commit, p99 | Start acknowledgment, p99 | Restarted follower | Empty follower | Peak GiB | Steal time |
|---|---|---|---|---|---|---|---|
| A | Apply | 0.31 | 0.12 | 25 | 31 | 18 | 3 |
| B | `cfa96f1` | 1.0, 0.18, 0.09 | 0.46, 0.06, 0.03 | 19, 14, 28 | unfinished, 20, 28 | 11 | 204, 229, 23 |
| B | Apply | 5.9, **57**, 0.19 | 0.44, 17, 0.09 | 20, 45, 25 | unfinished, unfinished, 29 | 18, 21, 18 | 21, 168, 4 |
| C | Both | **no result**, 0.36, 5.8 | -, 0.17, 1.0 | -, 29, 65 | -, unfinished, unfinished | -, 18, 18 | -, 101, 113 |

The first run of C reached its timeout of 190 s, in which the vCPUs waited 883 s for the host. The third stayed below 0.7 s for a minute, and fell behind in its last ten seconds, for an unknown reason.

| Host | Wake-up case | Proof to commit, p99 | Start acknowledgment, p99 | Burst | Peak GiB | Steal time |
|---|---|---|---|---|---|---|
| D | `cfa96f1` | 0.13 | 0.04 | 3.2 | 14 | 8 |
| D | Apply | 0.18 | 0.06 | 3.8 | 18 | 1 |

## The wake-up, measured again

All six runs, in their order on one host. Each passed the check, and each missed the limit of 100 ms.

| Commit | Burst | p99 of the others meanwhile, in ms | p50 in ms | p99 in ms | CPU per contract in µs | Five attestations in % | Peak GiB | Steal time |
|---|---|---|---|---|---|---|---|---|
| `cfa96f1` | 4.2 | 160 | 49 | 143 | 461 | 97.26 | 14.4 | 18 |
| `970781c3` | 7.9 | 597 | 222 | 568 | 523 | 95.73 | 16.6 | 33 |
| `cfa96f1` | 3.0 | 126 | 42 | 108 | 458 | 99.48 | 14.5 | 5.5 |
| `970781c3` | 4.6 | 277 | 79 | 243 | 514 | 97.19 | 15.7 | 2.6 |
| `cfa96f1` | 3.1 | 127 | 38 | 110 | 453 | 100 | 14.6 | 1.7 |
| `970781c3` | 4.5 | 254 | 68 | 222 | 526 | 95.57 | 17.1 | 1.4 |

By the medians, the burst takes about 1.5 times as long as at `cfa96f1`, and the p99 has more than doubled. The single run on host D had suggested a smaller cost.

## Still open

- One group has less reserve than at `cfa96f1`, which held with over 200 s of steal time. Nodes and workers take 393-425 µs per contract while the group keeps up, against 319-333.
  In `BenchmarkApply`, the marks still take 7%, and the timer that renews the receipt of a held message 5%.
- Peak memory is unchanged. The live heap was only 5% larger than at `cfa96f1` in the small profile. The probable cause is the [second state that verifies each snapshot](shared-defect-destroys-group.md), which was not isolated.
- The feed and partition cases were not measured again. In the latter all groups share the CPUs, and the player stops sending to every group while one has 262,144 unanswered starts.
  Either may delay the third group.

`TestKnownIssueFaultAtPeakLoadDelaysOtherContracts` is a small version of the partition case. No test has the size of the other cases.
