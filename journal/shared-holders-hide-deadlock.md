# Shared holders outside a cycle hid its deadlock

**Found by** a model, which recorded it as a known issue.

**Symptom.** Six transactions formed a cycle, and each of their locks also had 20 suspended readers. No wait ended within 50 s.
The release with format version 3 behaves in the same way, and detects the cycle without the readers.

**Cause.** A probe selected a random holder of each lock, and ended at one that waited for no lock. Its chance of a lap fell exponentially with the length of the cycle.
Readers that wait outside the cycle, and other waiting branches of its transactions, had the same effect.

| Option | Assessment |
|---|---|
| Backtrack, or send a probe to every holder | Each waiter would cost as many messages per second as its lock has readers. |
| Prefer the holders that wait for any lock | Readers that wait elsewhere, and branches, would still hide the cycle. |
| Prefer the longest path of waits | Chosen. |

**Fix.** Under format version 4, each probing transaction estimates the length of its longest path of waits, and reports it to its participants (`deadlock_depth.go`).
That depth settles outside a cycle and grows on it, up to 32. Three probes in four follow the greatest depth. The others remain random, because a group with version 3 reports none.
The check of a cycle and the choice of its victim are unchanged.

**Cost.** Each probe adds one short query for each of up to nine waits. A change of depth costs one message per participant and a visit of the transaction's holds, from the work budget.
A wait that ends before its first probe costs nothing. Waiting holders outside the cycle delay the detection by some probes.
Paths of 32 or more waits outside the cycle are as attractive as the cycle.

**Tests.** `TestSuspendedReadersHideNoDeadlock`, `TestWaitingReadersHideNoDeadlock` and `TestWaitingBranchesHideNoDeadlock` failed before.
`TestReportsOfDepthsArePaidFromTheWorkBudget` bounds an entry.
