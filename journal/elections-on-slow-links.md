# Large appends on slow links caused endless elections

**Found by** an independent test, by a model. With peer links of 2 Mbit/s, 100 concurrent starts of 50 kB caused 32 elections and no commit for 117 s. One at a time, they caused none.

**Cause.** Heartbeats wait behind appends on one connection. An append of 1 MiB took 4 s, so the follower campaigned, the leader missed its quorum, and the next leader got the same writes again.

**Fix.** The transport reports every 100 ms that a consensus message is still arriving. A follower counts that as contact with its leader, and answers with an outdated rejection, which only marks it as active.
The response to a heartbeat would make a probing leader repeat the append each time. Smaller appends were rejected, because one entry can outlast the timeout.

**The first version was a regression.** An independent test, by a model, capped only the leader's links. The healthy followers then never campaigned, and the offer of leadership waited in the same queue:
commits paused for 18 to over 60 s instead of 1 s. So the report now counts only if another leader has been that slow within 29 s. The first slow leader is deposed as before.

In one run of each test, the burst committed completely in 85 s with one election, and the slow leader was replaced with a gap of 1.1 s.

**What remains.** Other commits, reads and leases wait behind the burst: the longest gap was 15 s. If two leaders in a row have slow links, the second can stay for 29 s.

**Cost.** One reading of the clock for a message that arrives in several parts. A follower notices a dead leader only once its connection has delivered what was under way.

**Tests.** `TestEntryCommitsOnLinksThatAreSlowerThanTheElectionTimeout` and `TestLeaderWithSlowLinksIsReplaced`, on real processes.
