# Paid contracts never committed once the state had 1.5 times its limit

**Found by** an independent test, by a model.

**Symptom.** Contracts received large documents, paid, and then started children. Their last steps waited for capacity until their deadlines.

**Cause.** The starts of programs wait at 1.5 times the limits of the state. Messages to waiters can take the state beyond that, and only the commits of their receivers lower it again.

**Fix.** The last step of a transaction that has waited may pass the limits of the state's bytes, within an allowance of up to 64 steps per second. After a fetch, it may also use a part of the disks' reserve.
The same holds for a step that calls `Continue` after a fetch, so a loop that fetches and starts children can grow the state until fetches wait at the reserve.

**Limit.** The allowance did not apply to the number of open transactions or to the message buffer. Those limits bound memory, and a program that fetches in a loop would pass them without end.
Only a reservation before the fetch can give both properties. [Priorities](priorities-at-the-reserve.md) later exempted the last step.

**Test.** `TestSomeLastStepsPassTheLimitsOfTheBytes`, and `TestContractsThatFillTheStateCanSendAndStartChildren` on real processes.
