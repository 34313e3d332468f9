# An independent check of aborts, confirmations and the upgrade

## Method

Ten real nodes in two groups ran 120 to 300 random orders, each a tree of up to three stages, children and follow-ups that wait for messages, pay a bank and credit a counter.
Clients cancelled about half of the transactions at random times, and recorded every outcome from `Cancel`, `Lookup` and the outcome stream. After the disaster they repeated all starts and messages, and no cancellation.
Each run then compared the outcomes, the bank's payments and the counter with that record. The harness was not kept, because a run takes 25-80 s on three cores.

| Subject | Faults | Runs | Result |
|---|---|---|---|
| Restore from an S3 archive at 150 ms | Up to 10% of the requests fail before or after their effect, or stall. One group's log is refused. Leaders are killed or paused, and shards move. | 16, one of them lossy | No reported abort was undone, and nothing was paid twice. |
| Lossy restore from a backup | Failovers before and during the confirmation, and a resize while transactions are unconfirmed | 3 | No unconfirmed transaction sent or committed, and every descendant inherited. |
| Upgrade from the executables of release 5 under load | SIGKILL and SIGTERM of a node, of its bridge and of the command; SIGKILL of all nodes; `--abort`; in 5 runs a resize | 10 | No start or message of the Go client failed, and no outcome, message or payment was lost or repeated. |
| A backup and an archive of release 5, restored directly, and on the bridge before an upgrade | Shards move during the backup and the disaster. | 4 | As above. |

Single scenarios covered a store that is down during aborts, a restart and an upgrade, chains of restores, a migration of unconfirmed transactions, and 20 badly typed files of IDs.

## What it found

| Finding | Cause |
|---|---|
| An exact restore aborted and refunded a payment whose commit a client had seen, in 3 of 16 runs. Release 5 does that too. | The cut had the claim and a pending cancellation, but not the reply. The restored group treated the attempt as lost, which lets the cancellation win. It now holds that request. |
| A transaction with two stages aborted in the second one after a late confirmation. | A held request suspended the deadline, but a held commit did not. Now both do. |
| A contract aborted with `insufficient_funds` although the source had committed it. | The manual let clients repeat their writes before the confirmation, so the deposit before the contract was held. An abort needs no confirmation. |
| A child that a client had cancelled and replaced paid again. | The manual said to cancel it before its parent's confirmation, but it starts only after that. It can be cancelled between the confirmation and the release. Nothing stops a child that only commits. |
| `restore confirm` retried until its timeout while the cluster ran the bridge. | The client takes an unknown method for an unavailable node. |

The first finding came from a comparison of all outcomes with the source's. A check for undone aborts and repeated payments alone would have passed it.

## A store that fails single requests

From a payment's start to its commit, at 10 payments/s and 150 ms per request, with 100 payments for each row, on three cores that other clusters shared:

| Requests that fail or stall | Median | p90 | Slowest |
|---|---|---|---|
| 0% | 0.46 s | 0.55 s | 0.60 s |
| 1% | 0.43 s | 0.69 s | 3.7 s |
| 3% | 3.6 s | 6.7 s | 8.8 s |
| 10% | 6.3 s | 12.5 s | 13.7 s |

With a healthy store, the first payment after the SIGKILL of a leader took 3.0, 4.1 and 3.9 s. Neither delay was traced, or compared with release 5.

**Test.** `TestExactRestoreKeepsTheUnconfirmedTransactionsOfItsSource` covers an exact restore that follows an unfinished lossy one.
