# A burst of resumptions stopped a group's commits

**Found by** four independent checks (history, connectors, stress, operations), each by a model.

**How it showed.** One publication woke 80,000 transactions of 0.3 ms, or 2,000 of 5 ms. Commits stopped for good, also
after a restart, and the status stayed `healthy`.

**Cause.** The leader asked for the replay of each undecided transaction every second, and each replica queued another
execution for each request. Once replays lagged by 1 s, the queue grew faster than it drained. From 10 s on, every
answer arrived after its round had been deleted. Retried rounds did not count as load either. Every test had cheap steps.

**Fix.**

- A replica keeps one replay per undecided transaction. A further request waits for it or gets its result, also from
  another leader. The leader's own step counts as such a result. The last round is therefore always answered in time,
  however long the replay takes.
- Requests back off to 4 s, and an entry has at most 128, because an entry is answered as a whole.
- Fetch replays had a smaller form of the mistake: a finished replay ran again while its batch was unanswered. A repeated
  request now makes the batch send what it has.
- The alarm `stalled` reports tasks, verdicts or fetch replays of which none has finished for 10 s.

**Rejected.** Followers could report which rounds they are working on, and the leader could wait for those. Work still
multiplies when one replica needs a repeated request while the others are busy, and a stuck replica holds its rounds forever.

**Cost.** One map entry and two look-ups per finished transaction on each replica; not measured.

**Tests.** `TestBurstDrainsAtTheSpeedOfTheWorkers` (steps of 50 ms and 1 s, with a leader's crash or a restart; without the
fix none of the transactions ends) and `TestGroupWithoutProgressRaisesAlarm`. Random schedules have the fault "slow
tasks", and the promise check has the scenario `slow-step-burst`.
