# One queue for the unfinished work of Apply

## Problem

Unfinished work had four forms: timers that were already due, a queue of wake-ups, a phase for searches and one for deferred answers. Entries carried two
budgets and a pause flag. The leader could not pace the grants of a lock, only their answers, and every timeout and barrier of the group waited for those grants.
Each publication woke 32 waiters outside any budget, so one commit with 2,500 publications woke 80,000.

## Rule

All such work is a task in one queue, and an entry carries one allowance per class.

| Option | Result |
|---|---|
| One class in order of arrival | A timeout must follow a deferred commit. It would then also follow 240,000 paced grants. |
| One class in rotation | A follower cannot tell when the earlier tasks have ended, except by polling, which takes turns from them. |
| **Control in order, backlog in rotation** | Chosen. They are also the two classes in which the leader's scheduler grants slots. |
| One meter for items, seeks and bytes | A long search would defer commits. The scan of a counter's waiters could also use up each turn before its first grant. We kept three meters with one limit. |

These were compared by reasoning; only the chosen one was built.

A timeout on a lock whose grants are unfinished now waits in a table of that lock. Pacing also exposed a race that had needed over 2,048 waiters before: a reader from
the first turn could upgrade ahead of readers whose grants waited only for their turn, and those then timed out. Such an upgrade waits in the same table.

## Tests

The wait model and the sequential models run with random allowances, including zero. The wait model acts at once, so its test lets only time and timers overtake
the backlog. The sequential models also let commands overtake it. Four planted bugs cover the ordering rules.

## Not solved

An entry still loads every stored value that its commands name. Deferring those requests needs a loader that resolves addresses from the state, and a rule
for releases that overtake a deferred request.
