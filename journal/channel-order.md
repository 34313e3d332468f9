# The order of one key's messages

## Problem

A wake-up visits 32 waiters per turn, and turns rotate. With 40 receivers and two messages for 40 consumers each, the
second message's first turn began where the first had stopped: 8 receivers got them in reverse order (earlier probe).

## Options

| Option | Counterexample |
|---|---|
| Finish each wake-up in its entry | One message for a million consumers blocks the group. |
| Each visited waiter takes its earliest message, as for topics | Channel messages are scarce. A cursor that is far ahead gives a new message to a late waiter before an earlier one has been offered it. |
| One cursor per key, reset by each message | Never ends while messages keep arriving and more than 32 waiters match none. |
| One queue of wake-ups per key | Chosen. |

Two details followed from the queue. A new waiter must not take a message behind its head, so it waits, and the wake-up
passes on to later messages while such a waiter remains. And each arriving message runs one turn, because a queue that
only the background budget drains would grow under a steady load.

A wake-up that ends in its first turn, such as that of a proof, touches no index.

## Equal hashes

The copies of publications were indexed by address hash and by their sequence at the owner, and scans stepped to the next
sequence. Two owners can use the same one. Scans now step to the next item. Tests and a part of the simulator's seeds
run with a hash of 2 bits.
