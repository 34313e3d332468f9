# An independent check of the promises

## Problem

The simulator and the unit tests are written with the implementation in view, so they share its assumptions. The check
had to judge real processes from the docs alone, and several promises concern things that a client cannot see: which
choice a replica replayed, whether a reply was fetched once, whether replicas agreed.

## Decisions

**Programs disclose their choices.** A request leaves only after the choices before it are committed. A contract
therefore sends its match, a random number and the time to the feed, and then sends the quote's serial number in a
second request. The feed draws a new quote for every request, even for a repeated key. With a feed that deduplicates, a
program that saw two replies would be indistinguishable from one that saw one. The cost: these contracts are longer than
freight's, and so is their latency.

Printing choices from workers into the nodes' logs would show every replica's replay. It was not built, because the
leader may execute an uncommitted choice, and a worker cannot tell whether its execution is such a one.

**Reads are checked against timestamps, without a search.** The docs say that a read includes exactly the commits at or
below its timestamp, so the expected value is a prefix sum. A general linearizability search was not needed. Two further
claims do not trust the timestamps: one compares with the real-time order of reports, the other with the time at which
the resuming message was sent.

**Failed writes are often abandoned.** A workload that retries until success cannot tell whether a refusal had an
effect, and one that resends acknowledged writes repairs a lost one before it is noticed. Half of the failed writes are
never retried, and a repetition of an acknowledged write must be answered as a duplicate.

**Old disks are tested where they matter.** Restoring two disks beside three healthy nodes loses nothing even in plain
Raft. The scenario first stops two followers, so that exactly three nodes hold the latest commits, then restores or
erases two of those and keeps the third down. The four running nodes must not serve.

**No evidence is a failure.** Each claim counts only the cases that could have contradicted it.

## What it found

| Finding | Resolution |
|---|---|
| For about 1 s, a leader without a majority answered repetitions of committed writes as duplicates: 29 times in 154,000 transactions | The answer is true. guarantees.md now allows it, and the claim allows exactly that. |
| A first and only raw request was answered as a duplicate, because the forwarding node had repeated it: 114 times in that run, also for cancellations | api.md now says so. The claim allows it only for forwarded requests during faults. |
| On separate machines: two clocks of a group were 3 h slow, all five nodes lost power for 5 s, and only those two and one other restarted. Group time lagged by 5.5 s. When the other two returned it jumped, and 35 deadlines and 7 timeouts fired up to 3.9 s early. | Fixed: clocks that are behind the log no longer count (group-time.md). Clock jumps alone, with a partition, or with a restart of all five changed nothing. |
| A leader whose disk was capped at 10 operations per second kept its leadership for the 8 s of the fault, and contracts took up to 6.6 s | No promise covers a disk that is slow but not stalled. |

The p99 with one follower down was at worst 110 ms in one run and 81 ms in another on a shared machine, against a maximum of
68 ms without a fault in the first run. On 2-core virtual machines it was 114 to 186 ms, and no different from the seconds
without a fault. The workload was left as it was.

The checker had two bugs of its own, both false alarms: a product that overflowed for a probe of a whole balance, and a
demand for progress within a fault of no duration.

## The repetition on the final code

On one idle machine (bd3854d) all 40 claims and four measurements passed. On ten machines (1858ea0), the plan that had ended deadlines early violated no claim, but two
measurements exceeded their limits: the p99 with one follower down was 150 and 169 ms, and 19 deadlines were reported up to 963 ms late while a backlog drained after the
last power cut. It is not established whether those aborts were committed late or only delivered late. The run was not repeated.

## Security, maintenance, inspection and backups

**A restored cluster is judged as a continuation.** Separate rules for backups would have repeated half of the checker. The source's
record up to the backup is joined to the restored cluster's, a write that overlaps the backup gets the answer "unknown", and the
existing claims run on the result. The proofs that settle suspended contracts are sent only after the lookups on the idle cluster,
and are left out of the joined record, because they would repair a lost message.

**Revocations, exports and queries run all the time**, so they meet every fault, also on separate machines. A revocation takes 5 s while a node is away and most faults last 3.5 s, so
five scenarios keep nodes away for a whole command. In a group without a leader an admitted and a refused request both end as `unavailable`.
A third of the probes therefore forbid forwarding: `not_leader` shows that the token was admitted.

**Backups are not continuous.** Restoring and judging one takes about 25 s, and one in the background would change what the p99 measures.

The check's own mistakes:

| Mistake | Symptom | Correction |
|---|---|---|
| All nodes had one loopback host | `cluster replace` refused | One host per node |
| Probes of a revoked token first started a contract through the Go client | Outages lasted a minute, and the probes came after them | Such probes need no earlier write |
| The joined record had the requests that followed the late proofs | 7,353 contracts seemed stuck after their request | Those requests are left out too |
| Probes of a whole balance were repeated concurrently after a restore | 105 seemed to find a leaked reservation | They are not repeated. Nor is one judged that began during the backup: a cut need not respect an order that only a client knows. |
| Maintenance waited for `cluster status --wait` | It timed out once forged replies raised the new alarm `signature` | Every other problem still counts. Without this, `monitoring.faults-shown` could not have failed either. |
| The scenario without a fault was no longer the first | `deadline-lateness` had no evidence | It lasts 5 s longer |

One answer contradicted the docs. A replaced machine that returned answered a read with `not_leader`, in the 51 ms between listening and learning of
its replacement, although the request allowed forwarding. That was 1 of 163 answers, at a load average of about 100 on 32 cores. The claim still requires `unavailable`.

The whole check then ran once on 2e977ee, on 32 otherwise idle cores: 55 scenarios, 273,516 finished transactions, 427 exports and three restores. All 73 claims and
six measurements passed. The old machine's 170 answers were all `unavailable`; nothing shows that the race is gone.

## Releases, audits and the effects of programs

A second comparison with the docs added 11 claims. **A program's message and start enter the checker as writes without an answer**, sent with their transaction's start, so
the existing claims judge them, and one new claim ties them to the commit. **A second deployment is the first with bytes appended**: it has another ID and needs no second build.
That leaves out migrations that fail to replay.

| Finding | Resolution |
|---|---|
| Two nodes that started in the same microsecond had one `activity_epoch`, and the counts seemed to fall from 717 to 0 | The epoch is random (d840009). |
| The second chunk of any migration, also of a dry run, crashed the leader: the cursor had gained an unexported field, on which `binary.Decode` panics. The client repeated the request at each new leader, until both groups had lost three nodes. | 6fd304a had added the field, and f914c9a removed it independently. Both release scenarios had passed in a short trial before 6fd304a. |
| The check's own: after a restore, a client repeated a start that had reused a relayed ID with other terms, and took that ID from the relay | Those starts are not repeated. |

The whole check ran once, on code that had the migration's bug, on 12 shared cores at a load average of 37 to 122: 58 scenarios, 472,241 finished transactions and three restores.
80 of 84 claims passed, through two unplanned outages of 7 and 2 minutes. The crashes violated `1.nodes-recover`, `operations.restart`, both claims on maintenance among the measurements,
`releases.succeed` and `releases.right-deployment`. The failovers took at most 1.24 s and 1.52 s. The p99 with one follower down was 8.9 s, 2.9 s and 103 ms, right after the second outage.
The run was not repeated.

### Late deadlines

| Record | What it shows |
|---|---|
| Ten machines, up to 963 ms late | The delivery was late. Commits of that group were reported up to 3.8 s after their timestamps, and look-ups returned 24 deadline aborts before the stream did. Each batch ended where the previous one had been delivered, and took 2.3, 1.3, 0.5 and 0.3 s. That fits the history's queries, which ran one at a time with a loop event each until a60efb6; the queue's length was not recorded. |
| The run above, 52 of 2,351 up to 8.4 s late | The group had no stable leader. Clients returned with a backlog of two minutes, and there were three elections in 12 s without a fault in that group. Each leader's status took about a second or timed out, and writes took up to 13 s. In the minute without faults, the worst was 40 ms. The record cannot tell whether the backlog or the machine's load starved the leaders. |

## The runs for the first release

| Commit | Setting | Result |
|---|---|---|
| f2c3d40 | One machine, 18 cores | All 86 claims and four limits held. |
| f2c3d40 | Ten machines | `6.choices-valid` failed once: see `message-deduplication.md`. The p99 with one follower down was 176-179 ms. |
| 1906feb | Ten machines | No violation among the 75 claims with evidence. That p99 was 159-225 ms, and 200-269 ms in three periods without a fault. |
| 4808b4f | One machine, 18 cores | All 86 claims and four limits held. |

Deadlines were at most 92 ms late in all four. The runs on ten machines have no evidence for maintenance, full disks, revocation and paused deployments. In the first one, the
capped disks were not a leader's, so it did not test the handover of `slow-leader.md`.
