# The work of one entry

## Problem

Earlier probes stopped a group for 16 s with 2,000 receivers that had different `Where` filters on one key, and delayed others by 11.6 s with
ten transactions of 9,000 locks. Each message visited every waiter of its key, and each visit scanned the key's messages. Each hold scanned the
other holds of its transaction, and each choice copied the whole record.

## Filters

A term is the sender or one attribute, hashed with the address. Messages are listed under all their terms, and a receiver intersects
the lists of its filter. A waiter that is not alone on its key is listed under one term. The options for that were compared on paper:

| Option | Objection |
|---|---|
| The first term | `Where("region", "eu").Where("id", x)` puts all waiters into one list. |
| The whole filter | A message would look up every subset of up to 17 terms. |
| **The term with the fewest waiters** | The choice depends on history and affects wake-up budgets, so the hold stores it. |

## Large transactions

Holds and pending operations are sorted by ID. Above eight holds a decoded record builds maps by address, position and message. The choice record grows geometrically.

`scale_test.go` compares two sizes. These are µs of `Apply` per element, the best of three on a shared machine with a load average of 60:

| Case | Small | 16 times as large |
|---|---|---|
| 16,000 receivers on a channel key, before and after their messages | 17, 20 | 20, 14 |
| The same on a topic key | 14, 11 | 23, 14 |
| Two transactions that contend for 9,000 locks | 12 | 16 |
| One transaction with 9,000 waiters | 5 | 7 |

## Short commands with much work

Commits and aborts of large transactions, blocked reservations, and the publications of a subscription that starts or ends
share a budget of 2,048 items per entry. The rest continues as a timer with the time of its cause. It therefore precedes later timeouts, and
the leader needs no new duty.

**That failed for locks.** I ran 800 simulator seeds with a budget of 1. In seed 633 a continuation granted a lock that a later release had freed
after the waiter's timeout. It cannot know which waiters the lock was free for at its own time. The commit "Bound the work of one entry" has that version, and
a later one removed it. Sixteen other seeds had late deadlines, as one timer per entry must cause; none had another violation.

## What is still unbounded

Each of these is linear in the state that it affects:

- A released lock serves all its shared waiters in one entry.
- A participant applies the commits and aborts of another group's large transactions as they arrive.
- A receiver skips the matching messages that it cannot take: those that it holds or has rejected, that came after its timeout, or whose TTL timers have a backlog.
