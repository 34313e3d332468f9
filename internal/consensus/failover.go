package consensus

// A follower that cannot connect to its leader does not wait for the election timeout. It forgets the leader, so that it
// answers pre-votes, and campaigns in its turn. The report may be wrong, and safety does not depend on it: a pre-vote
// succeeds only if a majority has forgotten the leader, and the lease of a deposed leader runs out as usual (lease.go).

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// ReportUnreachable is called on the log stage when there is no connection to peer, and an attempt to open one has failed.
func (c *Client) ReportUnreachable(peer platform.NodeID) {
	n := c.node
	if peer.Group != n.config.Self.Group || n.raft == nil {
		return
	}
	status := n.raft.BasicStatus()
	if status.Lead == raft.None || getSlot(status.Lead) != peer.Slot {
		return
	}
	n.logger.Info("the leader is unreachable", "leader_slot", peer.Slot)
	n.callRaft(func(r *raft.RawNode) { _ = r.ForgetLeader() })
	// All followers get the report at the same time, so they take turns to avoid a split vote.
	rank := (n.config.Self.Slot + platform.GroupSize - peer.Slot - 1) % platform.GroupSize
	n.election.failoverTerm = status.GetTerm()
	n.stage.After(n.config.HeartbeatInterval/20+time.Duration(rank)*n.config.HeartbeatInterval/4, n.campaignAfterFailure)
}

func (n *Node) campaignAfterFailure() {
	n.callRaft(func(r *raft.RawNode) {
		status := r.BasicStatus()
		if status.GetTerm() == n.election.failoverTerm && status.Lead == raft.None && n.shouldCampaign() {
			_ = r.Campaign()
		}
	})
}
