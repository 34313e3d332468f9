# The outside cases, new seeds and planted bugs on format 6

An independent test, by a model, ran the 275 outside cases of earlier bugs and loads, on real processes. The machine had 32 cores and a load average of 80-580, so no figure here is a benchmark.

| Commit | Cases | Passed, after the adaptations below |
|---|---|---|
| 12b5ab28 | All but two that need much disk space | 270 of 273 |
| c9202588 | Those two, in memory, and the three failures | 5 of 5 |
| 5c2be5ce | The fourth release's bugs, its data, and the loads with a second seed | 90 of 96. Three failures were the machine's, and one lacked an adaptation. |
| 88c72c25 | The loads with a third seed, and four others | 25 of 26. The failure was [a panic of the Go client](write-after-close-panicked.md). |
| 555fe295 | The fourth release's bugs, its data, and that load | 78 of 78 |

`make demo` passed in a fresh clone of d4f527f1 and of 555fe295.

## Adapted cases

| Cases | Adaptation | Documented change |
|---|---|---|
| Upgrades from the first two releases | `--to 6` | [Upgrade](../docs/upgrade.md) |
| Those with a history or record checker | They proxy only peer links, and their operator names the attempt. | Nodes agree on client addresses. A resolution applies to one attempt. |
| The record's load | A follow-up of an earlier stage counts. | A follow-up lasts across stages. |
| The load of staged programs | That follow-up has at most what each later commit has kept. | `FollowUp.Reservations` |
| The load of the clients | An aborted transaction can have a result. | It has that of its last committed stage. |
| Replacement keys | `restore release --alone` | A release waits for all endpoints. |
| The archive's loads | They pass on the orphans without a body, and resolve those transactions' requests. | Those lines hold the source's aborts. |
| The chain of restores | It resolves the held requests of transactions with a deadline. | A release holds those that may have expired. |
| The leader's full disk | A full log segment has 44 MiB on its disk of 3,000 MiB. | [A segment has at most 1/64 of the file system.](disk-reserve.md) |
| The load that must leave no state | It waits a minute longer. | [An expired message stays for a minute.](../docs/guarantees.md#order) |

## Other failures

| Case | Failure | Cause |
|---|---|---|
| The fourth release's data | Eight balances of a restored backup differed from a later read of the source. | Inferred: four sleeps of 15 s, on those eight accounts, ended between the two at a load of 445. It passed at 257. |
| 125 large conflicting messages | Unknown outcomes after 21 s, at a load of 429 | They took 6 s at a load of 225. No leader changed. |
| A full archive after a failover | The setup timed out at a load of 576. | It passed at 148 and 429. |
| Three cases | A build failed. | The build cache was pruned meanwhile. |
| The load of fetches | A follower restarted its replica, which the checker forbids. | A new leader had replaced an applied entry, [as designed](../docs/architecture.md). No answer was wrong. |
| The archive's load | One payment stayed an orphan of a backup's restore. | Inferred from the workload: its repeated cancellation preceded its request. The manual asks for `dismiss`, which the harness lacks. The same seed then passed. |

## The simulator

It ran 3,300 new seeds, in equal parts from its six ranges. Three failed, and none of the 1,200 on 88c72c25.

- [An aborted move made a sleep late](postponed-sleep-kept-its-margin.md). That was a bug.
- Two seeds found a claim without a cause. The checker ended a claim at the entry of its reply, which a move defers for a frozen transaction. It now accepts that claim while the transaction is frozen.

`plant -count 3000` caught 247 of 249 bugs. The other two had escaped because their scenarios had stopped reaching them, and both are caught again:

| Planted bug | Why it escaped | Change |
|---|---|---|
| `forget-long-grant` | The election among restarted voters ended just after the lease. | A further scenario has a longer remainder of the lease. |
| `unaudited-conflict` | The fixed seed flipped a bit that left the input's value equal. | The scenario damages five inputs. |

CI does not run `plant`, so nothing shows such a loss when it happens.

## The promise check

At a load of about 200, the full check stopped in scenario 32 of 62: a rebuilt node was still copying its history after the limit of a minute. The record of a stopped run has no final states, so most claims cannot be judged by it.
It also had 205 duplicates without an original. The first five lay in the upgrade, where a forwarding node can repeat a write and the checker knows of no fault; the others were not examined.

A second run went through all 62 scenarios and two restores. It was interrupted about five minutes after the start of its third restore, while it waited for outcomes to expire. So the full check has not passed on this release.
That wait is by design, so the interruption was a mistake. In the partial record, 92 claims and limits hold. These do not, and are not traced:

- 17 duplicates lack an original, probably as above.
- The p99 with one faulty follower was 185-232 ms instead of 100, and 52 transactions aborted during maintenance. The printed ones had lock timeouts of 1 s. The load average was 90-140.
- Three claims on restores fail. Their printed violations name a backup that the run had not yet restored.
