# An abort is shown only once its home's log is archived

## Problem

The report of an abort waited for the archive's cut, but for at most 0.4 s. An upload took five requests in a row, so a healthy store with 150 ms per request always
exceeded that. In an earlier probe with such a store, a restore that called itself exact paid 19 or 20 of 100 cancelled transactions, in three of three runs, and a payment took 1.7 s.
All tests and figures had used a local directory.

[The earlier decision](restore-undid-an-abort.md) had rejected a wait without a bound, because it makes deadlines late during an outage. That was the wrong trade: a late answer costs time, and this cost money.

## The rule

With an archive and an endpoint with effects, an abort is shown only once a segment of its own group has it, with a receipt.

| Option | Result |
|---|---|
| Wait for the cut, without a timeout | One group without its store would stop the aborts of all. `abort-awaits-the-cut` plants this. |
| **Wait for the home's own log** | The abort can then lie after the cut, so the restore has to find and repeat it. In the simulator, the cuts lacked 379 of 1,600 reported aborts. |
| Compare log times, as before | The log time stands still during an upgrade, which therefore had released all aborts. **Aborts now have numbers**, and each point counts them. |
| Delay the release of the holds too | Unrelated transactions would wait for the store. Freed funds show no abort, because a commit frees them too. |

Reading every answer for traces of an abort found seven paths besides the outcome: the error code in `describe` and in lists, the follow-up's existence, `caused_abort` in the error of a slow `Cancel`,
the refusal of a message to the transaction, the ended IDs of `ExtendDeadlines`, the `not_found` of a resolution, and the report after 3 s with `release_pending`.
A wait without a bound also let a follow-up's deadline pass before its first step, which would have dropped a refund. That deadline now counts from the end of the wait.

`restore seal` used to read outcomes only. An abort's outcome is in a later entry than the abort, which the archive may lack, so it now also reads the aborting transactions at the end of each log.
An exact restore repeats those aborts when the timers start. Aborting them at once was rejected: the clients' repeated writes must first take a transaction through the stages that the source has committed, and to its follow-up.

## Uploads

| Order of the requests | Rounds until a claim is released |
|---|---|
| Segment, three checks, receipt, one upload at a time (before) | 5, and up to 5 for the upload in progress |
| The checks at once, then the receipt; creations overlap confirmations (by counting) | 3 + 1, so up to 0.66 s |
| Several creations at once (by counting) | 3, but a disaster leaves gaps, which look like lost objects |
| **The checks beside the receipt; creations overlap confirmations** | 2 + 1 |

A receipt no longer proves that the checks have passed, so a replica that finds the end of the log repeats them. In a witness, the receipt of a segment that went to a wrong mount would stop the log for good.
So the predecessor is also checked beside the creation, and a store that answers within 50 ms keeps the old order.

Measured with an S3 service in memory at 150 ms, on four shared cores, from a payment's start to its commit:

| Groups | One payment per | Count | Median | p99 | Slowest |
|---|---|---|---|---|---|
| 1 | 1 s | 20 | 475 ms | | 525 ms |
| 1 | 23 ms | 869 | 426 ms | 519 ms | 533 ms |
| 2 | 1 s | 20 | 483 ms | | 508 ms |
| 2 | 23 ms | 869 | 441 ms | 540 ms | 589 ms |

Without the overlap alone (`serial-uploads`), the slowest of 60 payments in the simulator takes 727 ms. The limit is two rounds and one epoch, 325 ms.
A payment that also locks a key in another group took up to 614 ms in the simulator.

**A wrong first version.** Each waiting abort kept the epochs at 25 ms, also during an outage. With the simulator's smallest logs, those entries outran the upload of a snapshot,
and 9 of about 20 schedules with an archive never reported their aborts. An epoch now ends early only for an abort that is newer than its start.
A log that holds less than the duration of a snapshot's upload still never catches up, as 4 of 90 further schedules showed. They keep 8 KiB, against 6 GiB by default, so they now use a store without latency.

## Disasters

`TestDisastersWithASlowStoreUndoNoReportedAbort` cancels transactions in three groups, destroys them at a random moment, restores, and sends the late messages: 0 of 1,600 reported aborts were undone in 60 disasters.
On real processes with two groups, 0 of 1,619 were undone in 50 disasters, of which 46 had aborts after the cut: the 25 in which the store refused the log of one group, and 21 of the 25 with a healthy store. Every random schedule with an archive also checks at each outcome that the store has the abort.

## Cost

- An abort is reported two or three requests to the store later, and not at all while the store is down. That includes deadlines.
- Aborted transactions stay in memory during an outage, and count towards the limit of open ones. Moves and upgrades wait.
- After an ordinary disaster, `seal` replays each group that has an abort after the cut, where it used to replay nothing. That takes as long as `restore node`, for one group after another.
- A segment costs six requests instead of five. A follower waits up to 3 s longer before it uploads, because at 300 ms per request it would keep taking the sequence that a new leader has just found.
