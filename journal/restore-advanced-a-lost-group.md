# A restore advanced the timers of a lost group

**Found by** an independent test, by a model.

**Symptom.** One group was lost 25 s before the other stopped. At the restored cluster's first start, 20 of 20 contracts with 17 s left timed out, before any client could repeat its proof.

**Cause.** Every group's timer clock stopped at the latest time of any group, for backups too.

**Fix.** Each stops at its own time. Groups exchange timeouts and deadlines as durations, so their clocks may differ.

**What that broke.** A second test found that the lost group's sleeps of 24 s then followed another group's timeouts of 30 s. The options were compared by reasoning, and only the last was built:

| Option | Result |
|---|---|
| All clocks stop at the earliest time | A clock runs backward, so a new wait can find a buffered message too late. |
| The lost group jumps ahead at `resume` | Its timers lose their remaining time. |
| A later clock stands until the earliest has reached it | That group's new timers wait for half of the gap, which can be hours, and an `Until` accepts messages after its cutoff. |
| **A later clock runs at a thousandth of real time until then** | It can express every new timer and cutoff to a millisecond, so they need no second mechanism. |

A timer that was within 1/2,000 of the gap from its end, which is 1.8 s for an hour, can still precede an earlier one of the lost group. It keeps over half of its remaining time.

The start of a service's list had used that timer clock too. If it lagged after an earlier restore, the list began before the answered keys, and gave false orphans. It now uses the cut's log time, a new field.

**Tests.** `TestRestoredTimersStandAtTheirOwnGroupsCut`, `TestLostGroupKeepsHalfOfItsRemainingTime`, and in the model only `TestTimersOfALostGroupKeepTheirOrderWithOthers`,
`TestNewTimersAreOnTimeWhileAGroupWaitsForALostOne` and `TestHeldRequestKeepsItsDeadlineWhileAGroupWaitsForALostOne`.
