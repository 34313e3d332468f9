# A leader that could not serve kept leading

**Found by** independent checks of storage, of operations and of clients' histories, by models.

| Trigger | Cause | State |
|---|---|---|
| The leader's disk is full, or a history file gives `EIO`. Starts are refused without end, and the status is `healthy`. | Only a failed log write counted as a fault, and the log overwrites recycled segments. | Fixed |
| The leader's certificate expires, and no client can connect. | Peers keep their connections, and eligibility ignored the certificate. | Fixed |
| The link between two leaders fails. | Chunks travel only from leader to leader. | [Fixed later](failed-link-between-leaders.md) |
| The leader's disk is slow while it keeps claiming requests. | A recent claim suppresses the handover. | [Partly fixed later](slow-leader-with-claims.md) |
| A follower's log gives `EIO`. | That does not count as corruption, so the node is not rebuilt. | Open |

**Fix.** A failed write of either store, a failed read of the history for a request, and a certificate within 5 s of its expiry by the group's
clocks make the replica ineligible and not ready. A leader hands over only to an eligible node, so a fault of all five does not keep moving leadership. A read
error counts for a minute, because a follower does not repeat the read. Like the handover after a failed log write, these do not wait for claimed requests.

**Not attempted at first.** A handover for a failed link would make a healthy group pay for a fault that may be the other's; relaying through a follower would not. The slow
disk needs a pause of the claims before the offer.

**Wrong guess.** The first test saw no write error, because the history is buffered until a snapshot syncs it.

**Tests.** `internal/testing/simulator/schedules/unfit_leader_test.go` and `TestFailedReadIsReportedForALimitedTime`.
