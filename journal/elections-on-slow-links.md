# Large appends on slow links caused endless elections

**Found by** an independent test, by a model. With peer links of 2 Mbit/s, 100 concurrent starts of 50 kB caused 32 elections and no commit for 117 s. One at a time, they caused none.

**Cause.** Heartbeats wait behind appends on one connection. An append of 1 MiB took 4 s, so the follower campaigned, the leader missed its quorum, and the next leader got the same writes again.

**Fix.** The transport reports every 100 ms that a consensus message is still arriving. A follower counts that as contact with its leader, and answers with an outdated rejection, which only marks it as active.
The response to a heartbeat would make a probing leader repeat the append each time. Smaller appends were rejected, because one entry can outlast the timeout.

In one run of the same test, all 100 committed in 69 s, as fast as one at a time.

**What remains.** Other commits, reads and leases wait behind the burst: the longest gap was 16 s. The leader took its own queue for a slow network and offered its leadership once, which cost 4.5 s.

**Cost.** One reading of the clock for a message that arrives in several parts. A follower notices a dead leader only once its connection has delivered what was under way.

**Test.** `TestEntryCommitsOnLinksThatAreSlowerThanTheElectionTimeout`, on real processes.
