# Review of the changed checks, of recovery and of the caches

## Problem

Several fault tests had been changed by their own authors after a failure, and the claims in recovery and the engine's caches had had
no second reader. This review was made by a model that wrote none of them.

## Changed checks

| Change | Verdict |
|---|---|
| A deployment counts from its acknowledgment, and starts are ordered by activation | As strict as the promise. |
| The replay check exempts a node that holds leader state | As strict. What such a node executes has no effect unless it commits. |
| Fetches are counted per operation | Weaker: an alteration on any replica excused a second operation. Now only one on a leader does. |
| A migration's target is accepted as the final deployment | Weaker: the start's deployment and every proposed target stayed acceptable. Now a migration needs the right source and an unfinished program, and an open transaction is bound to one deployment after each entry. |
| Three minutes of lag after any slow clock | Much weaker, and blind to early deadlines. Replaced; see below. |
| `MessageBytes` includes the message index | As strict. The index was not counted before it became a table, and a stale item panics in the final probes. |
| A replica that has already stopped for its rebuild counts as having noticed | As strict. Its error must name the same cause. |
| One crash during a mass wake-up | Weaker. The leader and its successor now both crash in the middle of 2,400 waiters. |
| Promise check: duplicate answers | Weaker for cancellations: in an outage, "already ended" passed if the transaction had merely started before. It must now be able to have ended. Two kept records still pass this claim. |
| Promise check: a division instead of a product, and no demand within a fault of no duration | As strict, judged from the present code; the history has no earlier version. |

The simulator took the full state hash of every replica after every entry. That flushes the caches, so no simulated replica
ever kept an unwritten record across entries, which a real node always does. Two of five now compare the attested hash at every
entry and the full one at every 32nd.

The fixed seeds reach an exclusion in about 0.9% of schedules, so about one change in 30 left all 400 without one. There are now 600.

## Time

Lag is now allowed only to a leader that has restarted and applied no recent entry, and only up to the error of a clock that is slow by
less than the downtime plus 2 s. Apart from that, log time may gain at most 0.7 s on true time between any two entries. That
bounds how early anything ends; the workload's clocks of ±0.3 s explain 0.6 s.

Writing that condition showed that the guarantee was wrong. It excluded only an outage of the whole group. With three nodes down for 10 s,
one of them elected on its return, and one survivor 3 s slow, time lagged by 3.0 s. The guarantee now states the real condition.

The survivors could send their floor, which would close that case but not the one in which they are unreachable. It was not built.
A floor follows the monotonic clock, which a time daemon can slew by more than the 1% that the floor gives up. A peer's floor that ran
ahead would make a correct clock look slow, and select a fast one. From reading only: the same slewing can push a node's own floor ahead.

The exclusion has since been removed, and survivors now send a time that can only lower a margin: see [group-time.md](group-time.md).

## Recovery

I found no schedule that loses a commit or elects two leaders with two lost disks. Every half of every configuration has one ID per slot, so
all quorums intersect by slot. A claim repeats both rounds before it answers, an alias repeats only true statements, and a claimed vote is spent.
That is an argument, not a search.

| Finding | Fix |
|---|---|
| An old disk below its floor reported `follower`, which the guarantees define as recovered. An operator could then replace the two disks that hold the commits that it lacks. | It reports `learner`, like a node in a joint configuration. `getRole` decides both. |
| The leader and one more node crash while only some know that a swap has ended. None of 128 combinations stalls, but 11 took 2.05 s against the promised 2 s: learning the commit index restarted the election timeout. | The node campaigns without a second timeout. |

If not even the promoted node knows of the end, the group does wait for a crashed node. That node still reports `learner`, so these are three failures.

## Caches and reused memory

I traced every mutation of a record and every pointer into an arena, a table slot and the reused entry, and found no error. As a test, an
overlay compared each unmodified record with its stored bytes at every flush and eviction, swept every second entry, and zeroed recycled
records, arenas and reclaimed slots. The seeds 2,001 to 4,000 passed.

Two small errors were found by reading. `TestStoppedReplicaDoesNotFlushLeader` and `TestGetBlockIgnoresLostLeadership` cover them:

- `Flush` ran the leader's first flush on a stopped replica. After a failed read of the data store, its outbox can hold a wrong answer,
  and a frame of 1 MiB leaves without waiting for the end of the batch.
- `getBlock` decoded the nil block of a lost leadership as block 0, which follows the cursor 2^64-1.

# Second review: margins, the engine's views, pacing, backups and versions

Commit `848406d` changed the timers and the checks that judge them together. This review too was made by a model that wrote neither.

## The time checks of `848406d`

| Change | Verdict |
|---|---|
| The gain counts from an entry's latest time, no longer from its time plus the allowed lag | Stricter. Nothing excuses an early timer. |
| The latest time may be at most 1.5 s behind | Stricter, and new. |
| The latest time may lead by a fast clock's error, on any leader that has ever restarted | Wider than the guarantee, and harmless only if the monotonic timer is checked, which it was not. It now is. |
| A timer with a margin may end before its log time once its duration has truly passed | As strict. |
| "No deadline is skipped" and "no commit after the deadline" count the margin | Weaker, by up to 400 h. Both now also use the monotonic time. |
| "No message is received after its TTL" counts the margin | Weaker in the same way, and corrected in the same way. |
| A message ID stays a duplicate for its TTL plus the margin | Stricter. |
| No check of `elapsed_time` | A gap. It must now equal the true interval within a term, less the drift, and never exceed it. |

No random seed had a margin, so none of this had run outside the scripted schedules. Seeds above 600 that end in 3 now restart a group with
wrong clocks, and 53% of them commit a margin. The table gives how many of the 300 such seeds from 603 to 3,593 fail, before the clock's fixes below.

| Planted bug | Checks of `848406d` | Present checks |
|---|---|---|
| The leader writes no margin | 77 | 77 |
| `Apply` ignores the margin | 16 | 16 |
| The margin is 2 s too long | 119 | 119 |
| Monotonic timers end after 90% of their duration | 61 | 61 |
| The monotonic time is 1% fast | 28 | 300 |
| No monotonic timer | 29 | 89 |
| No monotonic timer for messages | 0 | 21 |
| Monotonic timers take twice their duration | 0 | 39 |
| The monotonic time runs at half speed | 0 | 300 |
| A commit overtakes a due monotonic deadline | 0 | 2 |
| Monotonic TTLs end after half their duration | 0 | 0 |
| The highest clock bounds the margin, not the third lowest | 0 | 0 |

`TestTimersSetAfterOutageAreExact` catches the early TTL; no random check has ever noticed a message that expires too soon. No test catches the
last row, which lengthens a margin within the allowance and leaves the monotonic timer in place.

## Bugs

| Finding | Found by | Fix |
|---|---|---|
| With a margin, a transaction could commit after its deadline, and receive a message after its TTL. Commands precede the timers of their entry, and compared only the time with the margin. | The stricter check, seeds 1623 and 2673 | Commands also ask the monotonic timer. |
| With a margin, a step that repeats an operation ID left a count without a timer, and `Apply` panicked on every replica. A timeout of 146,000 years fell among the monotonic timers and ended at once. The SDK produces neither. | Random steps | The second timer replaces the first, and version 2 caps durations at `MaxDuration`. |
| A clock sample is up to 1 s old, but bounded the true time from above. It shortened margins, or agreed with a slow clock and became the confirmed time. Timers ended up to 1.2 s early. | 18 of the seeds 500,001 to 530,000, with the next row | Bounds and confirmations allow for the delay that the echo admits. |
| Monotonic time restarts at zero with each process, so a status for the previous process could pass as recent. Log time lagged by 1.8 s with five correct clocks. This predates the margins. | Seed 529309, which has no outage of the new kind | Each process adds its own origin to the times that peers echo. |
| A lag of 0.48 s got no margin, and the leader's clock then led by 0.3 s. | Seed 503143, after those fixes | Margins begin at 0.3 s. |
| A paced dump noticed a shutdown only while it slept, which it never does on a slow disk. | Reading | Each write checks. |

No limit of a check was changed for these. A margin adds at most 0.44 s for a delay of up to 1 s, so a first sample that is that late can still
end a timer about 0.6 s early. Adding all of it would have been safe too, but needed a wider limit on the lead.

## The engine against that of `200e6a8`

Two executables replayed the same logs under version 1. After each entry they compared the attested hash, the history block and what the
leader reads of the result. They compared the full hash after each entry of every second log, and after every 29th of the others.

| Logs | Entries | Differences |
|---|---|---|
| The simulator's seeds 700,001 to 703,000 | 505,868 | none |
| Random steps: up to 44 operations, cases or effects, 5 groups, addresses of up to 306 bytes | 107,566 | none |
| The same with repeated IDs, wrong kinds of address and numbers out of range | 106,614 | none |
| Both kinds, up to each group's upgrade, while others already send margins | 91,451 | none |
| Steps with flipped bits | 242 logs | 193 logs |

The last row is a real limit. The generated code kept unknown fields and refused a wrong wire type, and the views drop both. A worker whose
output is not what the SDK encodes can therefore make `200e6a8` differ from this one during an upgrade. It was not changed: that needs the
old decoder beside the views. Within this release, 1,500 runs with flipped bits and 4,000 without had no panic, and no result that depended on a
cache or a reload. `TestRandomStepsDoNotDependOnCaches` keeps 20 of the latter.

Reading found no view that outlives its buffer, in the engine, in the leader's use of a result or in the task queue.

## Files, backups and versions

A removed file is shortened only after its directory entry's removal is synced, at a link count of zero, and if a write lease is granted. Tests on ext4 show
that a link, a reader, a writer and a mapping each prevent it. Power loss and a full disk were judged by reading: any error closes the file, which frees the rest.

I found no cut that creates or loses money. The manifest refuses any cut in which a chunk is neither applied nor in its outbox, whatever the
epochs did, and chunks are the only way in which money crosses groups. One gap remains, from reading: `restore status` counts overdue transactions by their time
with the margin, so it omits one that only its monotonic timer ends after the resumption.

# Third review: two changes to the promise check

The reviewing model wrote neither change.

| Change | Verdict |
|---|---|
| `aede2f4`: the scenario without a fault lasts 8.5 s instead of 3.5 s | As strict. The limit, the 5 s after a fault that are not measured and the choice of samples are the same. The scenario used to be the first, and had 4 s of measurable deadlines; behind another scenario it had none, and now has 4 s again. |
| `714aa9d`: the alarm `signature` does not count against health | Weaker: an alarm that never ended passed, and so did a status without groups. Three claims now cover the alarm's beginning, its end and the number of groups, and one scenario runs `cluster status --wait` without the exception. |
| `restore.money-conserved` skipped the probes that start during a backup | Weaker than necessary: such a probe could reserve more than the balance. Only `insufficient_funds` is now excused, and the account must be probed again. |

The guarantees allow a deadline to end about 0.6 s late with two wrong clocks, and promise no figure during or after other faults. The check's 0.5 s is stricter, and
includes the delivery to the client. It counts from the start's acknowledgment, so it omits the time that the acknowledgment took. Its weakness was the amount of evidence,
43 to 60 deadlines in a run. The minute in which the alarm ends has no fault either, and raises that to over 2,000.

From reading only: a probe that was sent just before a backup began can lose to its successor after the restore, if the cut has that successor's start. It is not
excused, so that would be a false alarm.

# Fourth review: new claims, waits in tests, the query queue and handovers

The reviewing model wrote none of these changes, and started no cluster.

## Changed checks

| Change | Verdict |
|---|---|
| `03040bd`: probes during a backup | Stricter. The idle cluster's probes now cover the private accounts too, but skip a balance of zero. |
| `c7de1cd`, `557e6f4`: alarms, groups, releases and audits | Only new claims. The two that the short check skips need long scenarios. |
| `603a944`: a message may have several receivers | As strict: the limit is the message's `consumers`, and all of them must be served. |
| `21a9614`: `operations.no-failed-call` excuses a disabled cancellation | Wider than the docs: it excused a refusal before the program could have disabled cancellation. Now the contract must be able to have passed its wait, and must not end as `cancelled`. `cancellation-disabled` applies that to every refusal, also outside maintenance. |
| `59b9556`: no repeated start of a relayed ID after a restore | It was a false alarm: "an existing ID starts nothing", and the client's start had come first. The change is wider than necessary, because it also skips the IDs that exist, whose start must be a duplicate. |
| `257b60d`, `a41cbc3`, `39706cf`: waits | As strict. The final conditions are the same, and the docs promise none of them at once. The reload's test now demands the alarm on all five nodes. |
| `94a4277`: 2 s instead of 1 s for a refusal | As strict as the docs, which set no such limit: the call lasts its whole timeout, and the same error is required. A stall of 2 s still fails the test. |
| `4c4c777`: the status of a JSON call | Stricter. |
| `b515ccb`: new Raft IDs count from readiness | As strict for the upgrade. Logs are appended to, so no later join can be hidden. |
| Tests of `a60efb6`, `9536a6c` and `d01d363` | As strict or stricter. The leader's steal time now rises before its peers', which is the harder order. |

## Defects

| Finding | Found by |
|---|---|
| A slow leader offered leadership only to the faster peer with the least steal time. A peer with a stalled disk keeps reporting its earlier writes and cannot lead, so the leader stayed, although three other peers were fast. | A scripted schedule |
| A backup's retention counted a group with the default as zero. With `1h` in another group, `restore dev` used one hour for both. | Reading |

Reading found no data race between look-ups and queries. Each queue has its own searcher and gets its views in order, `Index.Find` holds the index's mutex throughout,
and the store closes only after all jobs have ended. A look-up can still wait on that mutex for a query's step, which grew from 128 to 256 IDs; that was not measured.

# Fifth review: the short promise check on two cores

The reviewing model wrote none of the three commits. It did write the two corrections below, so this is no review of them.

| Change | Verdict |
|---|---|
| `328f2ca`: `batch_interval` of 25 ms on fewer than four CPUs | Insufficient, and reverted by `8031bbb`: the check uses the default interval on every machine. `make test` at `5308664` failed again on two cores, in the first scenario. Small entries cost only part of a token, so a group still wrote about 115 per second, against about 165. No claim or limit changed, and nothing on four or more CPUs, but it also applied to `run`, whose measurements are judged. |
| `91b7782`: HTTP/2 for `Read` and `Lookup` with TLS | Correct, but incomplete. Without a connection, net/http completes a handshake for every request: 90 look-ups opened 90 connections. With one shared dial per address they opened one to three; that change was not merged. |
| `ee41cf9`: a relayed ID's start is repeated if the ID exists | Stricter. An ID in the backup must again answer as a duplicate, and a failed look-up fails the run. |

## The cause

The test was wrong: its open-loop load needs all of two cores. In the failed run the CPUs were 0-1% idle throughout the load. Both groups kept applying entries, while status
polls with a timeout of 1 s took up to 10 s, so the checker itself was starved and judged recovery by stale statuses. Handshakes prolong that state. In a profile with shared
dials they took 15% of the samples, more than half of that in the checker's own HTTP/1.1 client. The first guess, that the redundant HTTP/2 dials caused the failure, was wrong.

| Operations per second | `batch_interval` | Shared dials | Result on two cores of a busy machine |
|---|---|---|---|
| 200 | 25 ms | No | Failed in the first scenario; the author's two runs had passed |
| 200 | 25 ms | Yes | The same overload within 30 s; stopped after about 90 s |
| 80 | Default | No | Passed in 167 s |
| 80 | Default | Yes | Passed in 145 s and 165 s |

At 80 per second the failovers also met their limits. The faults, claims and limits are the same, but there are 6,000 to 8,000 starts instead of about 25,000, and
`5.other-groups-read` rests on 3 to 12 reads, so it can occasionally fail for lack of evidence. The CPUs are still often under 10% idle.
No run examined whether an overloaded cluster recovers once its load falls.

## HTTP/2, from the source of Go 1.26

- Long polls cannot block queries: at 4,096 streams the client opens another connection. Admission and body limits depend on the procedure, not on the connection.
- The client's windows are 4 MiB per stream and 1 GiB per connection, so an unread response stalls no other. Before it reads a body, a node waits only for its registry, as all three procedures do.
- A silent node loses its attempts to the monitor after under 2 s, and its connection after 4 s. Only queries are repeated.
- Only a complete frame, of up to 1 MiB, resets the ping timer. A large response can therefore lose its connection on a link below about 2 Mbit/s.

# Sixth review: the short check's rate on fewer than four CPUs

The reviewing model did not write `8031bbb`, which lowers the rate to 40 operations per second and CPU and reverts the 25 ms interval.

| Question | Verdict |
|---|---|
| Was the test wrong? | Yes. Its load is documented to stay below capacity, and did not. In the failed record, status calls with a timeout of 1 s succeeded after up to 10 s, so the checker itself was starved. The node that "has not recovered" was a follower with a complete history. Its last status had index 12,018, and it wrote a snapshot at 14,869 some 20 s later. |
| Does it hide a defect? | No wrong answer or lost data is in evidence, but the failed runs ended before any claim was judged. The lower rate does avoid a real weakness: calls without a connection each cost a TLS handshake, which prolongs an overload. Recovery from CPU saturation with real processes remains unexamined. |
| Four or more CPUs | Unchanged. Against the tree before `328f2ca`, only the rate differs in `tests/promisecheck`. A `GOMAXPROCS` below 4 also selects the lower rate. |
| Claims and limits on two | The scenarios, the seed, the limits and the eight optional claims are the same. Any other claim fails without evidence. Measurements are only printed, as before. |

`make test` at `0ceb7fe` ran once on two cores of a busy machine, and passed in 1,133 s. The promise check's package took 212 s of that.
One and three CPUs were not tested.

## Evidence for `5.other-groups-read`

The estimate of up to 1% false failures was too low. The claim needs a read in each of two outages, not one in the run. Four runs at 80 operations per second had
5, 12, 3 and 12 reads, or four per outage. As a Poisson count, that fails about 4% of the runs. Most reads have a key in the unavailable group, and others can wait for a transaction that is prepared there.

| Workload | Reads in the two outages | Result |
|---|---|---|
| That of `8031bbb` | 6 and 6 | Passed, in the run above |
| With ten more reads per second, each of one transaction's counter | 13 and 15 | Passed in 178 s; one run |

The reviewing model wrote those reads, so this is no review of them. They change no claim, and every claim about reads judges them too.
`5.other-groups-commit` has about six commits per outage, which gives about 0.4% by the same estimate.

## Review of the tests that changed with format version 3

### Problem

The fixes after 12928a9 changed documented behavior, so existing tests had to change. Each replacement must be as
strict as before. A model that wrote none of the product code read the changes from 12928a9 to b50dbf8 in the test
files, test programs and simulator checks that existed then. No test file was removed, and no fixture changed.

### Checks that had become weaker

| Check | Finding | Resolution |
|---|---|---|
| Simulator, `fetch` | A request that is not idempotent could be sent again after any 4xx status. | Only after 401 or 429. |
| Simulator, `fetch` | A reply with an invalid signature justified a success without any verification. | The simulated endpoint reports each verification, and a success needs one. |
| Simulator, `fetch` | The mere presence of a timeout justified a failure, an unknown outcome or an invalid signature. | The timeout must have elapsed. |
| `TestRandomStepsDoNotDependOnCaches` | Steps that the SDK never produces are not combined with a raise to version 3. With that combination, seed 111 panics in `assertCounter` on a counter that has overflowed. | Not changed: stopping on a negative balance is intended. Output of a faulty worker that version 2 accepted can stop a group after the raise. |

The simulator's tests pass with the three stricter checks.

### Replacements that are as strict

| Tests | Change |
|---|---|
| `TestContractWithJSONAndBadInput`, `TestReceiversAreServedInOrderAndDuplicatesAreDropped` | Other content is a conflict. The identical retry is still checked. |
| `TestTwoLostDisksAreRebuiltAndCarryTheGroup`, `TestPauseSurvivesFailover` | They repeat the real input, and still require `duplicate`. |
| `TestInvalidSignatureAbortsAndRaisesAnAlarm` | Its successor keeps the alarm, the metric and the warning, and adds a failover, the repair and the request count. |
| `TestInvalidSignaturesFailOnlyTheirOwnRequests` | The unverified body is returned, because the group keeps it. The simulator and `4.bad-signatures-rejected` check that no program gets it. |
| `TestEndpointSecretsAreInNoFileLogOrAnswer` | 403 replaces 401, which no longer reaches a program. The promise check's feed quotes the secret in a 401. |
| `TestNondeterministicProgramTakesNoReplicaDown` | No matching replay between three dissents, which would reset the count. The assertions are unchanged. |
| `TestRunConcurrentlyExposesLockUpgradeDeadlock` | It also requires that one transaction commits. |
| `TestProgramsStartOthersAndKeepTheirDeployment` | An invalid start now aborts the parent; see `reprisetest/start_test.go`. |
| `TestStatusNamesNodeWithOtherSettings` | It varies a local setting, because `retention` is replicated. |
| Payload tests, worker transcripts | The old expectations stay for protocol 1. Fixtures and upgrades use the release's real executables. |
| Simulator: cancellations, default TTL | Each exception is limited to the documented case. |
| Simulator: attestation | An execution may lack only the rejection markers at the end of the record, which it produced itself. Without markers the check is unchanged. |
| Simulator: order, damaged state | Both are new. A message from version 2 is exempt only from the check of late acceptance. Version 2 keeps the earlier fault of altered balances. |

### The promise check

The same model changed the promise check, so the next section reviews those changes.

- Every start request had an input of its own, so every retry would have been a conflict. Half now keep their input.
  A conflict counts as proof that the ID is durable, which keeps the claims that duplicates used to feed.
- The upgrade started from this tree limited to version 1. Such a group refuses the present SDK, so it starts from
  the real release, whose answers the checker accepts only until the raise.
- The first run had two violations that the record showed to be errors of the new checker code. A conflict during a
  fault had an original from before it, which was already allowed for a duplicate. And a conflict during a backup was
  taken as proof that the backup has the message, although the original was sent 306 ms after the backup began.
- `operations.no-abort` flagged an unknown outcome for an idempotent request that got 422 twice during a restart of
  the leaders. A graceful stop waits only for endpoints that are not idempotent, so this is documented, and now excused.

## Second review of the promise check, the soak and four tests

A model that wrote none of these changes read them against their predecessors.

| Change | Result |
|---|---|
| Promise check: a refused cancellation | **Weaker, now fixed.** Any refusal after the proof passed if the transaction committed later, even one during the fetch. It must now follow the last fetch's first request, and no later lookup may show the transaction open. Two defects test that. |
| Promise check: conflicts, 401 and 429, fetch timeouts, order, the upgrade, backups | As strict or stricter. An answer of the previous release passes only before the raise, under the earlier rule. |
| Promise check: `outcome_unknown` after a 422 from an idempotent endpoint | Passes even after one request and without a fault, because a leader can change unobserved. The earlier workload had no 422. |
| Soak: balances | As strict. Each trace first compares every account with its checked balance, and the last trace follows the last fault. |
| Soak: feed requests | **Weaker, now fixed.** One trace used to span the run, so an early request of a suspended contract was found at any time, and so was one for an unknown contract. Each trace now continues the feed's log where the previous one ended, and a contract outside the trace must have finished: `TestSoakFailsAtAFeedRequestForAnUnknownContract`. As before, a repeated request after its contract's check is not compared with the first. |
| Simulator: `isFetchReplay` | As strict as the design allows. A follower may run only a committed fetch, on the committed input and a prefix of the committed record. Such a run is too short to count as an attester's execution. |
| `TestClientsSettleContracts` | Stricter: it keeps the aborted duplicate and adds a conflict. |
| `f94ff57` | As strict. It still requires `duplicate`, and `known_id_test.go` requires the command's conflict. |
| `TestRepeatedProofPrecedesOverdueTimeouts` | Stricter. All results are still required. The refusal under version 2 moved to the first `resume`, and a restore by the previous release and a repeated message were added. |

## Review of the restore's fetch timeout and of two replaced tests

A model that wrote none of these changes found, by reading only, that `8dc2d42` excuses only the expiry of a quote timeout that the program set, although its
clock tolerance of 500 ms cannot detect an early expiry of the shortest third of the workload's timeouts (1 to 1,500 ms).
The changed test of `13da13d` is stricter, except that it requires no fetch after a mismatch at 30 ms instead of 40 ms, and
`TestOnlyAHashThatCoversASnapshotConfirmsIt` is stricter than its predecessor: a preceding audit still cannot confirm a snapshot, an incoming snapshot still
cancels it, and a later audit now confirms it only through the output chain.
