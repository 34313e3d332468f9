# Inherited fetches delayed all timers

**Found by** a review of the guarantees, by a model. The [fast failover](fast-failover.md) had added an exception to the bound on timers without an argument, and the simulator exempted it.

**How it showed.** After a leader's crash with a fetch in flight, no deadline, timeout or TTL of the group fired until that leader's lease had ended, usually 0.8 s and at most 1.65 s later.

**Cause.** No output may reveal the end of a fetch while an earlier leader can still write its request. Under load, the deadline of an inherited fetch soon passes and pauses all outputs. The leader
prevented that by an allowance of zero for all timers.

**Fix.** Each entry lists the transactions with inherited fetches, up to the 256 with the earliest deadlines, and `Apply` skips only their deadline timers. The list is no part of the safety argument:
any entry that ends an inherited fetch still pauses the confirmations. Those transactions remain an exception, and must: their aborts could not be reported earlier without breaking promise 4.

| Other option | Why not |
|---|---|
| Defer nothing | Commits stopped for 667 instead of 115 ms when that was measured. |
| Let `Apply` skip each transaction that has a fetch | It would load any number of rows in each entry, and delay the new leader's own fetches' deadlines. |
| Let the old leader stop at the deadline, by its monotonic clock | The new leader would have to hold the log time back to what every earlier leader has passed. |

**Cost.** During the earlier lease, an entry has up to 256 more numbers, and entries follow each other at the batch interval while a listed deadline is due. The timeout of an inherited fetch, and a
deadline beyond the list, now fire on time and so pause the group's outputs until the lease ends. That is within the 2 s of promise 5.

**Test.** `TestInheritedFetchDelaysNoOtherTimer`: the abort is reported 36 ms after its deadline, against 436 to 477 ms before. The simulator exempts only listed transactions with a pending fetch.
