# A second check of intents and one-pass reads, at their limits

**Problem.** The [first check](counter-check.md) injects faults under an ordinary load. It does not reach the limits of the two protocols, and compares nothing with the fifth release.

**Method.** A review of both protocols, and then further workloads and faults under the counter check's rules, on three groups of real processes on four shared cores. One rule was added: no amount is
negative at any timestamp. Each figure is from one run, beside other load, so only large differences count. The workloads take a minute or more each, and were not kept.

## One promise was lost

A reservation that would fail used to wait for the outcome of every program that had ended. It now waits only for a barrier if that program has another home.
With a counter of 100, a finished holder of 100 that withdraws 1, and a second reservation of 50, three runs of each case gave:

| Home of the holder | Fifth release | With intents |
|---|---|---|
| The owner | Commits | Commits |
| Another group | Commits | `insufficient_funds` |

An undecided credit gives the same results. This is the mirror image of [an earlier bug](reservation-and-undecided-holder.md). Its test still passed, because the engine's older tests run without intents.
The home could delay the barrier until its finished transactions are decided. But a barrier names no counter, so every refusal, `Get` and lock timeout would wait for any slow replay. The manual was changed instead.

## What held

| Case | Result |
|---|---|
| Credits around 2^36 that exhaust the quota, up to 60 credits and 60 reservations, locks, unlocked writes, messages, stages, children, follow-ups, cancellations, terminations, deadlines of 1-60 ms and reads of 9,000 keys | No violation, also with pauses, migrations, moves, a resize, kills, two erased disks and caches of 4 KiB |
| Links between two groups that stall one way, refuse, reset, add 500 ms or carry 50 kB/s, and the relay | No violation, and no stall after the repair |
| An owner is down for 15 s under 30 hot counters | Small credits continued at 200-330/s. Credits of 2^34 stopped until its return. Other groups were unaffected. |
| 9,000 transactions with 32 credits each wake at once, for one owner | They ended in 12 s, against 28 s. The peak memory of the 15 nodes was 9.1 GiB, against 5.9 GiB. |
| An upgrade from the fifth release under that first load | No violation |
| The SQL copy, with 2,998 changes of one key at 2,175 timestamps | Its balances equal each export. |
| A store that takes 150-500 ms for each request | Two restores had no violation. The archive caught up in 0.6-0.9 s at 150 ms, against 1.5-6.1 s; the first wait after the start took 8-14 s in both releases. |
| An idle cluster, before and after load | 2-4 entries per second and group, as before |

Not run: a full disk in an owner, and wrong clocks on real processes.

## The timeout of an answer is a cliff

A request that is unanswered for 400 ms falls back to a prepare, which then follows the decision instead of running beside the replays. These are the medians of seven credits to another group, in ms:

| Added to every round trip | Fifth release | With intents |
|---|---|---|
| 40 ms | 350 | 218 |
| 150 ms | 1,461 | 857 |
| 250 ms | 2,033 | 2,628 |
| None, but 250 ms for each fsync of the owner (five credits) | 508 | 760 |

A timeout that follows the measured delay would remove that. It was not built.

## Wrong guesses

- Two reads seemed to miss a reported commit. Its change of those keys was zero, so it had no effect on them, and the rule was wrong.
- The intent of a terminated transaction seemed to last until the leader's timeout of 1 s. It ends with the replays, because the leader still proposes a decision.

`TestHotCounterGetsIntentsAgainAfterItsCreditQuota` was kept, because no other test lets a leader follow a floor that `Apply` has raised at the quota.
