package consensus

// A follower that cannot connect to its leader does not wait for the election timeout. It forgets the leader, so that it
// answers pre-votes, and campaigns in its turn. The report may be wrong, and safety does not depend on it: a pre-vote
// succeeds only if a majority has forgotten the leader, and the lease of a deposed leader runs out as usual (lease.go).
//
// A further node that fails before the next leader is known may be the candidate, or a part of its majority. The turns then
// begin again, for the nodes that have not voted for a reachable candidate.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// failoverState describes the last report of an unreachable leader.
type failoverState struct {
	// leaderTerm is the term of that leader, and term the one in which the turns have last begun.
	leaderTerm, term uint64
	leaderSlot       int
	// isUnreachable is set, by slot, for the peers that were reported since then. Each failed dial repeats a report.
	isUnreachable [platform.GroupSize]bool
	// isRepeated is set once the turns have begun again.
	isRepeated bool
	// lastPosition is the end of the log in this node's pre-vote requests. It is zero until the node has sent any.
	lastPosition logPosition
	// hasYielded means that another node campaigns which gets every vote that this one would.
	hasYielded bool
}

func (f *failoverState) getRank(slot int) int {
	return (slot + platform.GroupSize - f.leaderSlot - 1) % platform.GroupSize
}

// ReportUnreachable is called on the log stage when there is no connection to peer, and an attempt to open one has failed.
func (c *Client) ReportUnreachable(peer platform.NodeID) {
	n := c.node
	if peer.Group != n.config.Self.Group || n.raft == nil {
		return
	}
	n.peers[peer.Slot].isUnreachable = true
	defer n.releasePreVotes()
	status, f := n.raft.BasicStatus(), &n.failover
	switch {
	case status.Lead != raft.None && getSlot(status.Lead) == peer.Slot:
		n.logger.Info("the leader is unreachable", "leader_slot", peer.Slot)
		n.callRaft(func(r *raft.RawNode) { _ = r.ForgetLeader() })
		*f = failoverState{leaderTerm: status.GetTerm(), term: status.GetTerm(), leaderSlot: peer.Slot}
	case status.Lead == raft.None && f.term != 0 && !f.isUnreachable[peer.Slot]:
		n.logger.Info("a peer is unreachable during the election", "peer_slot", peer.Slot)
		if f.term != status.GetTerm() {
			f.term, f.lastPosition = status.GetTerm(), logPosition{}
		}
		f.isRepeated, f.hasYielded = true, false
	default:
		return
	}
	f.isUnreachable[peer.Slot] = true
	// All followers get the report at the same time, so they take turns to avoid a split vote.
	rank := n.failover.getRank(n.config.Self.Slot)
	n.stage.After(n.config.HeartbeatInterval/20+time.Duration(rank)*n.config.HeartbeatInterval/4, n.campaignAfterFailure)
}

func (n *Node) campaignAfterFailure() {
	n.callRaft(func(r *raft.RawNode) {
		status, f := r.BasicStatus(), &n.failover
		hasTurn := status.GetTerm() == f.leaderTerm ||
			f.isRepeated && (status.GetVote() == raft.None || f.isUnreachable[getSlot(status.GetVote())])
		if hasTurn && (!f.hasYielded || status.GetTerm() != f.term) && status.Lead == raft.None && n.shouldCampaign() {
			n.startCampaign(r)
		}
	})
}

// trackSentPreVote yields to any candidate that gets this node's pre-vote before its turn.
func (n *Node) trackSentPreVote(message *consensuspb.RaftMessage) {
	switch f := &n.failover; {
	case message.Term != f.term+1 || f.term == 0:
	case raftpb.MessageType(message.Type) == raftpb.MsgPreVote:
		f.lastPosition = logPosition{term: message.LogTerm, index: message.Index}
	case !message.Reject && f.lastPosition == logPosition{}:
		f.hasYielded = true
	}
}

// yieldToEarlierRank orders the pre-candidates whose requests have crossed, as they do if a message takes longer than a
// turn. The longest log of the lowest rank remains. The others ignore their pre-votes for an election timeout.
func (n *Node) yieldToEarlierRank(slot int, request *consensuspb.RaftMessage) {
	f, position := &n.failover, logPosition{term: request.LogTerm, index: request.Index}
	if request.Term != f.term+1 || f.term != n.hardState.term || f.hasYielded || f.lastPosition == (logPosition{}) {
		return
	}
	if f.lastPosition.isBefore(position) || f.lastPosition == position && f.getRank(slot) < f.getRank(n.config.Self.Slot) {
		f.hasYielded = true
		n.election.timeoutTicks += n.electionTicks
	}
}

// ignoresGrant reports whether response is a pre-vote for a node that has yielded.
func (f *failoverState) ignoresGrant(response *consensuspb.RaftMessage) bool {
	return f.hasYielded && response.Term == f.term+1 && !response.Reject
}

// endYield is called at each election timeout. A node yields once, because the other candidate may reach no majority.
func (f *failoverState) endYield() {
	if f.hasYielded {
		*f = failoverState{}
	}
}
