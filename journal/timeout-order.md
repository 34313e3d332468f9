# A message against a timeout

## Problem

Under format version 2 the home group's timer decided alone, in competition with answers that travel between groups.
The result depended on queues instead of on time. Earlier probes of release `12928a9`:

| Case | Result |
|---|---|
| A restart leaves 5,000 overdue timers, which fire a few per entry; a message arrives 20 s after the timeout | 3,757 receivers take it |
| The key's owner is unreachable, and has acknowledged a message 60 s before the timeout | The timeout wins |
| No fault, a buffered message in another group, `After(0)` | The timeout wins in 20 of 40 trials |

## Options

These were compared by their counterexamples; only the last was built.

| Option | Assessment |
|---|---|
| Fire all due timers before an entry's messages | Unbounded work per entry, and no help across groups. |
| The owner runs the timer | A `Select` has several owners, and the waiters of a topic are not at its owner. |
| Each answer carries its acceptance time, and the home ignores a late one | The late message is held until the home releases it, which reorders it for other receivers. Its grant also ends the wait at that group, so an earlier publication that is still in flight is missed. |
| The request carries the timeout time, and the timeout waits for each owner's confirmation | Chosen. A wait without a timeout costs nothing. A timeout on a remote key costs one more round trip. |

The third option remains for waits that began under version 2, whose owners never got a timeout time.

## Clocks

The first design compared the two groups' log times exactly. An owner whose clocks are 100 ms ahead then refuses a
message to `After(0)` although the sender had its acknowledgment before the receiver started. A remote comparison
therefore allows 250 ms. Without faults the home's notice ends the wait after a few milliseconds, so the allowance only
matters while the groups cannot reach each other. It errs towards the message, which is the side that loses nothing.

A restore needed no rule of its own: while timers are held, the acceptance time is zero.
