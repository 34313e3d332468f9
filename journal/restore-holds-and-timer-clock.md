# A restore holds every request with effects, and stops one clock

## Problem

The restore inferred what its source had sent: from fetch IDs, from the choices on which they depend, from sequence numbers and from an
inheritance period. Eight flags chose policies for the rest. Fourteen known issues remained, and each showed the same fact: a backup is
identical whether or not the source paid afterwards. Timers had as many special cases: a grace period, resumed timeouts for three kinds
of waits, and a hash of the operator's decisions. The documented procedure *cancelled* the transactions that had paid, so bank and
ledger disagreed by design.

## Decision

- Every request with effects is held until its endpoint is released against the service's list. Listed replies are booked.
- All timers run on `min(now, cutTime + 2*(now - resumeTime))`. There is no pause.

## Options

| Question | Rejected | Why |
|---|---|---|
| Is "held" computed or stored? | Computing it from the held endpoints | One entry would release any number of requests, and the leader would need a scan. The hold is stored in the request, and `release` sends the rest through ordinary resolutions. |
| Where is the progress of `release`? | In the operator's files | A program issues its second payment only after the first reply, so a release has rounds, and a repeated one must know what is booked. Each group keeps 24 bytes per booked request until the last endpoint is released. |
| Listed requests from before the cut | Looking each up by its transaction ID | A complete list must begin before the backup, and a bank knows only the key. `restore node` derives the keys of the open transactions and of the last ten minutes of the history. |
| Endpoints that the backup lacks | Holding every name that was never released | An endpoint that is added a year later would be held. Names are held only if they appear before the resumption. |
| The body in a key | Changing the fetch ID | Pinned executables compare the recorded fetch ID with their own. A flag in the choice adds the operation's digest, which the record already has: 3 bytes instead of 11. |

## Departures from the initial design

- **A group that gets the resumption late starts its clock then.** With one time for all, its clock would jump, and a sleep that began just before
  would end early. Group 0 sets the time one second ahead, so without a fault the clocks are equal.
- **`release` does not send a request that is in doubt.** The service may have processed it long before its list begins. An idempotent one is not in doubt:
  it continues as a retry, under `key_retention`.
- **A held request is not blocked for `Cancel`.** The cancellation would abort a transaction that the source has paid.
  A test on real processes showed that a repeated `Cancel` then stopped a program between two payments of the source. So a cancelled program may issue
  held requests, and one that the source did not send waits for the cancellation's decision.
- **A reassigned orphan's key is spent for every body.** Two jobs can have equal bodies, and an idempotent bank would drop the second.
- `restore plan` waits for nothing, because there is no archive to seal. It prints the interval that the lists must cover.

## What the random disasters found

The initial design's model assumes a perfect operator. Running the real release procedure with interruptions found three mistakes:

| First version | Failure | Fix |
|---|---|---|
| A hold moved the deadline a week ahead, and back at its end | 30 of 60 seeds: scans rely on deadlines that only grow | It moves by the remaining time, in growing steps. After an hour's hold it can be about 85 s late. |
| A reassigned key that any group had recorded counted as done | 1 of 60: after an interruption another group lacked it, and sent a second body under that key | Every round records it again. |
| A dismissed orphan counted as accounted for | 17 of 3,000: after a further restore the operator did not see it, and paid again | It is an orphan until it is booked. |

3,000 seeds then passed, and each of 14 planted bugs is caught, eight of them by the first 60 seeds.

In one run with two groups on a heavily loaded machine, listing 50,000 held requests took 0.4 s, and `release` booked them in 2.7 s.
