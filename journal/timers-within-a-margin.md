# An `Until` replaced an earlier `After`, and a late timer revived a message

**Found by** a model, by reading. Both need a timer margin, which a wrong clock causes after an outage. Both were then reproduced in the engine.

**`After` beside `Until`.** A `Select` compared its cutoff with the ordinary timer of its `After`, which includes the margin. With a margin of an hour, `After(10 s)` lost against a cutoff in a minute.
Choosing the `After` would be wrong if the log time does lag, because a message after the cutoff could win. So the wait keeps the cutoff and the monotonic timer, and the first of them ends it.

An independent test then found a regression: after a restore, the lagging timer clock was compared with the cutoff's log time, so an `Until` was reported as the `After` (`TestUntilPrecedesALaterAfterWhileTimersLag`).

**The message.** A monotonic timer set the expiry to the time of its firing. If that was late, a delayed wait that was issued in between got the expired message. The expiry now excludes that lateness.

**Cost.** None without a margin.

**Tests.** `TestEarlierOfAfterAndUntilWinsWithinTheMargin` and `TestLateMonotonicTimerRevivesNoMessage`.
