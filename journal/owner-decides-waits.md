# The owner of a key decides each wait

**Problem.** The home group ran a wait's timer, and sent its absolute time to the key's owner. Each race therefore compared two clocks and two logs. Patches had added a skew margin of 250 ms,
a second one of 1.2 s, restarted lock waits, lock intervals, expired messages kept until a barrier, an index for those, and their eviction. About twenty known issues remained.

**Decision.** A wait begins when it reaches the owner. Requests carry durations, and the owner answers once. `internal/testing/waitmodel` states the six rules.
The cost is one promise: a delayed request misses a message that has expired meanwhile. An unreachable group may wait on any key, so no bounded storage can keep that promise.

**Choices in detail.** A model-written study proposed the rule. An earlier probe of it, a Python model, had no violation in 500,000 seeds. The implementation departs from it here:

| Subject | Study | Built | Reason |
|---|---|---|---|
| Deadline at the owner | Drop silently; the home repeats the request if the deadline moves | The owner returns the request, and a home whose transaction is open repeats it | The home does not store requests. A fast clock at the owner then loses no wait either. |
| Expiry of a copy | The owner announces it | The home asks with EXPIRE | Copies outlive their subscription for a while, and would miss announcements. |
| Sleeps and timeouts | Separate queues | Only a transaction's sole sleep has its own queue | A burst would otherwise reverse the timers of two branches. |
| Withdrawable grants | Delete | Kept, with their 1 s | Without them, a race that needs no fault gets another answer. |
| TTL of a program's message | Owner's clock alone | From the commit time, limited to between the prepare and the COMMIT's arrival | Counting from the arrival revives a stale message after an outage. |

**Wrong guesses.**

- Copies first expired by the home's clock, with the remaining TTL counted from their arrival. That needs no message and seemed never early. With clock jumps, the comparison with the model shows waits that miss a publication which the owner still has.
- A delayed wait can end after its default deadline, which was extended only by the home's estimate. The owner now reports the start of a wait of an hour or more.
- A cancellation still took the home's estimate for the timeout. If that had passed but the owner's had not, a late grant left it pending forever. The simulator's seed 643 found this. The owner now decides that too.
- An expired message was first kept for any matching waiter that began within its TTL. One that had already received or rejected it then kept it until the end of its next wait.

**Barriers.** Waiting for a prepared transaction's decision stalled and deadlocked groups in commit `77dfcc07`. A lock timeout or an overflow now waits only for a barrier to that home, in one queue per stream.
A credit that exceeds the limit even without the reserved amount waits for nothing.

**Measurements.** `BenchmarkApply/groups=3/audits=false` ran alternately with 100,000 contracts, on a machine that other jobs overloaded. It shows no difference beyond that noise.

| Per contract | Before | After |
|---|---|---|
| µs | 24.5, 26.5, 22.9, 22.8 | 25.8, 26.8, 22.1, 20.8 |
| Allocated bytes | 1,976 to 1,996 | 2,024 to 2,042 |
