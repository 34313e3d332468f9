# A timer margin broke the extension of the default deadline

**Found by** an independent check of the core under load, by a model. Both bugs came with [the extension](default-deadline-and-long-waits.md), which no release has.

| How it showed | Cause | Test |
|---|---|---|
| After an outage, with one clock 8 days fast, three waits with equal timeouts made all five replicas panic in `Apply`, also after each restart. | The comparison counted the margin twice, so every wait "extended" the deadline, even to an equal or earlier time. Two extensions then had the same previous deadline, but `Timeline.Insert` requires an absent event. | `TestMarginDoesNotChangeTheDefaultDeadline` |
| A transaction that started with a margin of 2 h and later slept for 7 days aborted with `deadline`. | Only the ordinary deadline was compared with the wait. The monotonic timer fired first. | `TestDefaultDeadlineWithMarginFollowsALaterWait` |

**Fix.** The ordinary timers are compared with each other, and so are the remaining times. An extension is recorded only if the ordinary deadline grows. The extended deadline
has a monotonic timer if it includes a margin; before, it was late by that margin. That timer never precedes the previous deadline, which a longer wait in another
branch may need (`TestShortWaitWithMarginKeepsAnExtendedDeadline`). All three tests failed before the fix.

**The same kind elsewhere**, by reading. Timers and all other ordered indexes are a `memory.Set`, whose `Insert` and `Delete` are idempotent. The only other `Timeline`
has one event per open transaction, which each change deletes first. The other uses of the margin bound a time or add the margin once.

**Simulator.** Its clocks after an outage were at most 2 h fast, and a `Timeline` verifies itself only at a merge. Half of the outage seeds now use 400 h and branches with equal timeouts, and
`CheckInvariants` requires that each extension grows the deadline. The planted bug is `extend-to-equal-deadline`.
