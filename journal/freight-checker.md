# Checking reads and aborts without a model of the engine

## Problem

The checker sees only what clients and the feed saw. It must find a stale or torn read among millions of commits, and
must never fail a run because a cancel, a deadline or a fault won a race.

## Reads

| Option | What it finds | Cost |
|---|---|---|
| Search for a set of concurrent commits that explains each read | Everything | Subset sum over the commits in flight, hundreds on a hot account. Not built. |
| Bounds from observed times | Stale reads, reads of the future | Prefix sums and a binary search |
| Commit and read timestamps from the API | Also torn reads, and reads that go back | One more sort per account |

The checker uses both of the last two. Bounds alone accept a read that shows a concurrent commit's credit without its debit;
a test keeps that case. Timestamps alone would trust the engine, which could label an old snapshot with its old timestamp.
So they are only a proposed explanation: the commits that they select must give the exact balance, and must agree with the observed times.

## Aborts

`insufficient_funds` depends on reservations that no client sees. The checker assumes the worst case for the refused contract:
every other escrow is held from its scheduled start until a client learned its outcome. If the funds were free even then, the
abort is wrong. The converse is weaker, because nothing says when a reservation was granted: an escrow is compared with
the highest possible balance, and suspended escrows with the final one.

A contract that lacks funds is not due by any event, so its abort could still be in flight at the final query. A fixed pause
would hide that only on a healthy cluster. The player instead waits until every balance covers its open contracts.

## Measurements

On a shared 32-core machine with a load average near 30, checking 18.9 million lines (11 million contracts, 7.9 million
commits) took 29 s including the index, 151 s of CPU and 5.6 GB at the peak. The outcomes were synthetic, and their generator
overdrew the low-balance accounts by mistake; the checker reported that, and its examples named no other account.
