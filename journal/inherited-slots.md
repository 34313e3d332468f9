# The slots of an earlier leader's requests

**Found by** a model that checked the [first fix of `max_concurrency`](concurrency-exceeded.md). After a leader's crash, a saturated endpoint got no request with effects
for its whole timeout. And a new leader sent a full share of read-only requests beside those of its predecessor, also after a handover.

**Cause.** The new leader derived the occupied slots from the claims in the log. A claim does not show whether its process still runs, and a read-only request has none.

**Fix.** The leader asks each node how many attempts of ended terms it has in flight. Claims and pending read-only fetches are only the upper bound until the answer.
A refused connection shows that the node's process has ended, and with it its connections. The claims themselves still wait as before, because a firewall can refuse too, and a lost reply costs more than a slot.

**What cannot be fixed.** A leader that is paused with hanging requests, and one whose machine has lost power, send the same: nothing. The limit requires that the next leader waits in the first case,
and the time of a failover that it sends in the second. It waits for requests with effects, since banks enforce such limits. For read-only ones it waits 0.25 s, because most commits need one. An independent check, by a model, found that the first value of 0.5 s could exceed the 2 s for a failover.
Taking every failed dial for a crash was rejected: a long pause causes those too.
A later review, by a model, rejected two more ideas without building them. The kernel of a paused process still acknowledges packets, but a paused virtual machine and a cut-off leader are as silent as a dead one.
A cut-off leader could close its connections when its lease ends, but the service may go on working, and a request with effects would lose its reply.

**Still open.** An independent test, by a model, doubled the limit with a pause and then a restart of the successor. The successor ends the inherited claims, and keeps their slots only in its memory.
Reporting them to the third leader does not help once that process has ended, and assuming a full share for every silent node would block idle endpoints. The slots would have to stay in the replicated state, which was not attempted.

**Cost.** Four queries per term, and one per tick and node while attempts remain. After a handover, a saturated read-only endpoint waits for the predecessor's requests, whose replies are discarded.

**Tests.** `TestKilledLeaderOccupiesNoSlot` on real processes; `TestLeaderCrashFreesTheSlotsOfASaturatedEndpoint` and `TestHandoversKeepMaxConcurrency` in the simulator. The README names those of the silent leader.
