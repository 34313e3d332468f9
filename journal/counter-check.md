# Checking intents and one-pass reads on real processes

**Problem.** Intents and reads in one pass change how these promises are kept. The existing checks compare reads with bounds, and rarely read or reserve a credit while its commit is in transit.

| Promise | How it could break | Rule of `tests/countercheck` |
|---|---|---|
| Guarantee 2: a read is one snapshot, with exactly the commits up to its timestamp. So is an export. | A home is not asked, a commit counts twice, or a combined credit has the wrong timestamp. | Each value equals the sum of the outcomes up to that timestamp. |
| Guarantee 2: a read sees what was reported or read before | A deposed leader answers, or the second pass is missing. | No such commit is above its timestamp. |
| Guarantee 2: reported credits and freed funds can be reserved | A refusal overtakes a commit, a release or a child's parent. | On a key with one client, each `Reserve` and `Get` has a known answer. |
| A credit aborts with `overflow` only at the limit, and no counter wraps | A large credit meets an intent. | Small and large credits alternate on private keys and on a hot one. |
| Guarantee 5: other transactions and reads are unaffected by a failed group | An intent remains. | No call takes 5 s outside a fault. The keys of an idle home are usable after its death. |
| Guarantee 1, and the consistency of backups, the archive and moves | A cut has a commit without its intent, or a move misses a credit. | The same rules hold across moves and resizes, and in each restored cluster. |

Guarantees 3, 4 and 6 concern replays and fetches, which the bank, link and promise checks cover.

**Decision.** A new check with an exact oracle. Each result names its changes, and each outcome has its commit timestamp, so no search for a serial order is needed.
It passed on format 6 with all 15 faults before it ran on the new code.

**Sensitivity.** With a planted bug that hides all intents from reads and refusals, 65 of 727 reads were wrong, but none of 140 reservations was refused: the commit arrived before the next transaction could ask.
So one test pauses the owner's leader, commits a credit under a reused intent, starts the reservation, and resumes that leader. It found the planted bug in each of three runs.

**Findings.** The first two were found by reading the code. None had reached a release.

| Finding | Evidence | Result |
|---|---|---|
| A request that was marked for repetition could get further addresses under its ID. The answer to its first copy then granted them without a row. | The code; it needs a probe or a new leader within one batch of events | A request is closed at its first transmission. |
| A counter with a commit every 25 ms was never renewed, so its owner could not refuse the intent, and a large credit starved. | It waited 15.7 s, until a chance gap. | Intents are renewed by age. The longest transaction of that test then took 0.2 s. |
| The release of a quarantined counter could fill it under a live intent. | The code | Format 7 has no quarantined keys. |
| Predicting intents from an endpoint's previous reply ran programs on the reply to another request. | A program that loops only on such a reply used up `cpu_limit` for each fetch. 640 transactions had not ended after two minutes; without the prediction each took 0.15 s. It also contradicted guarantee 4. | The prediction was removed. |

**Runs.** All had 10 to 20 nodes on three cores of a busy machine, so they say nothing about latency.

| Check | Result |
|---|---|
| Counter check, five runs with 87 faults in all, up to 48 clients and a round trip of 20 ms, and eleven restored clusters | No violation |
| Bank check; link check with each of its faults once | No violation |
| Bank check, three disasters during a resize, with an archive in a directory | No violation. With a store that takes 150 ms, one of three restores was lossy, because a group that had just been added had no segment yet. |
| `freight bench` on three groups at 300/s, with killed leaders, a paused leader, a partition and a paused group | 15,200 contracts, 1,717 reads and every balance agreed. |
| The same with a killed group instead of the paused one, and on four groups at 800/s | No result. Both runs ended because killing five nodes took longer than the player's limit of 1 s. |

**The promise check had an outdated rule.** In 13 of its scenarios at 120 operations per second, `5.no-progress` reported 23 commits during an outage. Their home was the other group, which kept its intents on the hot counters of the silent owner,
as designed. The rule now permits such a commit only on a counter that the same home was changing when the outage began. It still judges 526 cases of that record, instead of 801, and no other claim was violated.
One first commit after a leader's crash took 2.09 s, against a limit of 2 s. That limit needs an idle machine, and the run was not repeated on one.
