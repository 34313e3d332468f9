# A settlement service built from the manual

**Question.** An earlier trial of release 3 needed a state machine of 180 lines for payouts per leg, and lost the escrow at a cancellation.
Can a new user now build that service from the README and docs/ alone, and does its ledger agree with a bank under faults?

**Method.** A model that had read none of the product's source wrote a separate module: a payment with a form body and an escaped path,
one stage per leg, a fee that inherits the escrow, proofs with a `recipient`, a job each second of which half abort, and a hotfix that adds a
reservation before the wait with `tx.IsPatched`. The programs have 130 lines, and compiled and passed `reprise vet` at the first attempt. A competing
transaction tried to take each escrow around its cancellation. The driver sent the proofs as the webhook recipe does, without its HTTP handler.

Two groups ran with credentials, three zones, `cluster bootstrap` and `state_cache_bytes = 4096`. Two mock banks, one idempotent, had OAuth2 tokens that
expired early and a rate limit. They declined 6% of the payments, and failed or lost 3% of the replies. Every 2 to 6 s each group lost its leader
by SIGKILL, SIGTERM, a pause or an empty disk, or two or all five nodes. The machine had a load average of 160 on 32 cores.

| First run, 70 s, commit 75103674 | Count |
|---|---|
| Shipments; cancelled; terminated | 3,526; 575; 796 |
| Faults | 22 |
| Payouts; committed, each paid once | 6,079; 5,528 |
| Paid and then terminated, each with its key in the outcome | 12 |
| Wrong balances, double payments, leaked reservations, missed runs of the job | 0 |
| Open transactions that the hotfix migrated | 291 of 291 |
| Replies with 429 | 49 of 6,272 |

**What it found.**

- 42 terminations fell between a stage's commit and the next `StartOnAbort`, and started no follow-up.
- Nine payouts to the *idempotent* bank waited for an operator: it declined them after an attempt whose reply was lost. The table of retries says so,
  but the recipe did not, and the trial's first operator ignored that endpoint.
- `cluster bootstrap` failed at once while the nodes were still starting.
- After a change of leader, a late proof gets `outcome_unknown` before its repetition gets `failed_precondition`. That is conservative, and not wrong.
- The bank saw up to 220 requests in a second against a limit of 180.

A second run, at a load average of 100, saw at most 301 against 300, which suggests that the mock had counted its own delays. After a follow-up was made to last across stages,
a third run (commit 6f6d429b, `state_cache_bytes = 1`, 28 faults) had no finding in 8,386 shipments and 14,522 payouts. It also rotated the
client secret without a signal, extended deadlines by `30d`, and checked 867 keys of an `UnlockedMap` against the commit timestamps.

No test on real processes used `Continue` or `recipient`. The bank check now runs such shipments beside its payments, on the same cluster, and fails on the first defect above.

## During a resize

The same service ran with locks and topics added, and with a migration and resolutions during the moves. Neither run had a wrong balance, payment or outcome in its stream.

| Commit | Faults | Shipments | Resize | Longest pause |
|---|---|---|---|---|
| bb6b4314 | 91, in each group every 4 to 12 s | 8,876 | 2 to 4. Back to 2 had moved 1,216 of 2,048 shards after 200 s, with 19 aborted moves, because a move needs every group. | 9 s |
| 2115575b | 36, in each group every 5 to 30 s | 5,532 | 2 to 4 to 2 to 3 | 1.9 s |

## Five failures of the promise check

| Claim | Cause | Change |
|---|---|---|
| `retention.ids-deduplicated` | The check did not know `already_used`. | It is accepted only for an ID from before the upgrade. `duplicate` for another input, which was accepted for those, now fails. |
| `deadline-lateness` | Deadlines passed during the documented pause of the conversion. | They are due at its end plus the inherited lease, with the same limit. |
| `operations.no-abort` | The starts that the pause had delayed still contended for locks after a fixed sleep. | The maintenance begins when they have ended. |
| `5.other-groups-commit` | One outage lasted 1 s, so a start had 0.5 s to commit on an overloaded machine. | It lasts as long as the others. |
| `p99-one-follower` | Probably the load, since it needs an idle machine. That is unconfirmed. | None |

At a load average of 100, `operations.no-abort` still failed on lock timeouts of 1 s, also during rolling restarts.
A wrong guess was that the check assumed the removed default deadline. Every start of its workload names a deadline.
