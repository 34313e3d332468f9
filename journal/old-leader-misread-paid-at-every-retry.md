# During a rolling upgrade, every retry paid again

**Found by** an independent check of the storage fixes, by a model, with the real previous release.

**How it showed.** An old leader lost the map value that marked an order as paid. Each of six later transactions paid again, and most then aborted with `replay_mismatch`: 5 to 7 payments.
Before [new followers refused such reads](silent-cases-of-the-map-repair.md), the first misread committed and rewrote the value: 2 payments.

**Cause.** New followers refused the outcome, but attested the request. The abort left the value unreadable for that leader. The upgrade steps had also lost the condition that sends
a cluster with such writes to the stopped upgrade.

**Fix.** A new follower replays a transaction's first request on the committed values. It refuses nothing once a request may have left. The condition is back in the upgrade steps.

**Cost.** A misread commits again if its transaction has a request or a cancelled operation, whose kind the state does not record.

**Test.** `TestMisreadOfOldLeaderDoesNotPayAtEveryRetry`.

**Open.** The old leader sends a request as soon as one old follower attests it, which no new node can prevent. A new leader also continues a misread that it inherits. The original case now has 2 payments instead of 1; `TestKnownIssueFollowerAdoptsMisreadOfOldLeader` shows the adoption.
