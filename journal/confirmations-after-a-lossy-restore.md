# After a lossy restore, a transaction waits for its confirmation

## Problem

A lossy restore held every request, but `release` then sent all that no list named. Only a client knows that the source has aborted a transaction, so the code inferred it: from deadlines that the source had reached,
from repeated starts that might have expired, and from deadlines before their extensions. Each inference had been added for a bug, and the README still began with the case that none covers:
a cancelled transaction pays beside its replacement. Commits were not held at all.

Confirmations [had been rejected](limits-of-a-restore.md) without a measurement, as millions of decisions.

## The rule

A transaction that the source may have run neither sends nor commits until its ID is confirmed. An omission now delays a transaction, where it used to pay twice.

| Question | Options | Choice |
|---|---|---|
| Where is the mark? | A flag in each row rewrites all rows, which are on disk. A comparison of the start time with the resumption is wrong by the clocks' difference after a move. | A set of ID hashes, ordered by shard, which empties as the restore ends. Stages keep it without code, and a move exports a range. |
| What does a confirmation before the start do? | Refusing it would make the operator's file depend on the progress of every client. | It is stored, until no start and no follow-up can need it. |
| Where does a commit wait? | Prepared, it would block reads. Before the prepares, the gate would miss the transactions that have finished at the cut. | At the only place that commits. It revokes the prepares, and the program runs again. |
| Where does a request wait after the release? | As an ordinary hold, it would need a second `release`, and would keep a `Cancel` pending. | As the deferred request that cancellations already had. It counts as unsent. |
| How does a child in the cut inherit? | A link to the parent costs every child bytes, and the rows of format 6 lack it. | The node that serves the call follows the parent's history. A child that starts later inherits in `Apply`, because its parent has committed. |
| Does a confirmation override an archived abort? | Another client may have seen that abort. | No. `--undo-abort` does, and replaces the quarantine of transactions. |
| A client has replaced a child that has not started in the cut. | Cancelling it after the parent's confirmation is a race. | `--aborted` adds its ID to the source's aborts in every group. |
| Which stores can roll back? | All without a witness would make every S3 restore lossy. | Directories. That also covers a mount point that was replaced by an empty directory. |

A parent that has prepared at the cut has reserved its children's IDs, which the restore marks. If it were confirmed and committed at once, those children would stay unconfirmed. So such a parent always prepares again.

The procedure confirms before the clients repeat their writes. In the other order a held deposit lets the contract that needs it abort, because an abort needs no confirmation.

A held commit first let its deadline pass without an abort. The next stage then aborted at once, so the hold now suspends the deadline, as that of a request does.

An exact restore had aborted a transaction whose cut has a claim and a pending cancellation, although the source may have committed with the reply. It now holds that request for the operator.

`resume` had refused while a request was in doubt. A held request already suspends the timers of its own transaction, so that check was only deleted.

A cluster of format 6 has no confirmations. Its conversion marks every transaction that the source may have run if the restore is unfinished. Marking all after a finished one would stop a cluster that was restored months ago.

## Cost

- `TestMeasureConfirmations`, once each with five nodes on four cores that other tests shared: 19 s for 1 million suspended transactions, and 111 s for 3 million. None had a descendant, and there was no archive.
- A lossy restore, and a rehearsal, commit nothing until the clients have listed their work. An operator who confirms everything gets the old behavior, without its holds by deadlines.
- An unconfirmed ID takes 24 bytes and its index on each replica. A cluster that was never restored compares one pointer at each commit and start.
- A transaction that reaches its commit before its confirmation prepares and runs twice.
- An archive in a directory needs a second store for exact restores.

**Tests.** `TestLossyRestoreRunsOnlyConfirmedTransactions`, `TestUpgradeDuringALossyRestoreMakesItsTransactionsUnconfirmed` and `TestDirectoryWithoutAWitnessIsRestoredAsLossy` use real processes.
`TestRandomAbortsAfterABackupPayEachJobOnce` and the other tests of `disasters/confirmation_test.go` catch eleven planted bugs.
