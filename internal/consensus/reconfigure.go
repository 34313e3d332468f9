package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// activityTicks is how long a peer counts as active after a message. It spans one lost heartbeat.
const activityTicks = 2*heartbeatTicks + 1

// peerState is what the messages from one slot say about it. It guides decisions that affect only
// liveness, so a delayed message does no harm.
type peerState struct {
	// raftID is the sender of the last Raft message, at messageTick. It has been the same since firstTick.
	raftID                     uint64
	firstTick, messageTick     int
	canLead, requestsPromotion bool

	// These fields are from the last probe, at probeTick, unless a Raft message followed it.
	isRecovering bool
	joinID       uint64
	probeTick    int

	hasSentInvalidMessage bool
	// isUnreachable is set from a call of Client.ReportUnreachable until the next Raft message.
	isUnreachable bool
}

func (p *peerState) recordMessage(message *consensuspb.RaftMessage, tickCount int) {
	if p.raftID != message.From || p.isRecovering {
		p.raftID, p.firstTick = message.From, tickCount
	}
	p.messageTick, p.canLead, p.requestsPromotion = tickCount, message.CanLead, message.RequestsPromotion
	p.isRecovering, p.joinID, p.isUnreachable = false, raft.None, false
}

func (p *peerState) recordProbe(slot int, probe *consensuspb.Probe, tickCount int) {
	p.isRecovering, p.joinID, p.probeTick = probe.DiskState < diskBelowFloor, raft.None, tickCount
	if getSlot(probe.JoinId) == slot && !raft.IsLocalMsgTarget(probe.JoinId) {
		p.joinID = probe.JoinId
	}
}

// isActive reports whether raftID has recently sent a Raft message.
func (n *Node) isActive(raftID uint64) bool {
	peer := &n.peers[getSlot(raftID)]
	return raftID != raft.None && peer.raftID == raftID && !peer.isRecovering && n.tickCount-peer.messageTick <= activityTicks
}

// visitFollowers calls visit for each other member that the leader replicates to, in order of ID.
func (n *Node) visitFollowers(visit func(raftID uint64, progress tracker.Progress)) {
	if !n.isLeader() {
		return
	}
	n.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID != n.identity.RaftId {
			visit(raftID, progress)
		}
	})
}

// proposeMembershipChange takes the next step toward five voters and no learner. Only an established
// leader without a pending change knows the configuration to which its change will apply.
func (n *Node) proposeMembershipChange() {
	if !n.isEstablishedLeader() || n.changeTerm == n.hardState.term {
		return
	}
	change := n.planMembershipChange()
	if change == nil {
		return
	}
	// During Apply, raft has not yet been told that the previous change is applied, and would drop this one.
	if n.isFlushing {
		n.stage.After(0, n.proposeMembershipChange)
		return
	}
	n.callRaft(func(r *raft.RawNode) {
		if r.BasicStatus().GetTerm() == n.hardState.term && r.ProposeConfChange(change) == nil {
			n.changeTerm = n.hardState.term
		}
	})
}

func (n *Node) planMembershipChange() *raftpb.ConfChangeV2 {
	if n.membership.outgoingID != raft.None {
		return &raftpb.ConfChangeV2{} // Leaves the joint configuration.
	}
	for slot := range platform.GroupSize {
		peer, voterID, learnerID := &n.peers[slot], n.membership.voterIDs[slot], n.membership.learnerIDs[slot]
		// A delayed request must not displace a member that is running.
		isJoining := peer.joinID != raft.None && !n.membership.isMember(peer.joinID) &&
			n.tickCount-peer.probeTick <= activityTicks && n.tickCount-peer.messageTick > activityTicks
		isVoterRunning := slot == n.config.Self.Slot || n.isActive(voterID) && n.tickCount-peer.firstTick >= n.electionTicks
		switch {
		case learnerID == raft.None && isJoining:
			return buildSimpleChange(raftpb.ConfChangeAddLearnerNode, peer.joinID)
		case learnerID == raft.None:
		case isJoining || isVoterRunning:
			return buildSimpleChange(raftpb.ConfChangeRemoveNode, learnerID)
		case n.isActive(learnerID) && peer.requestsPromotion && n.isCaughtUp(learnerID):
			return &raftpb.ConfChangeV2{
				Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
				Changes: []*raftpb.ConfChangeSingle{
					{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &learnerID},
					{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &voterID},
				},
			}
		}
	}
	return nil
}

func buildSimpleChange(changeType raftpb.ConfChangeType, raftID uint64) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &changeType, NodeId: &raftID}}}
}

// isCaughtUp reports whether a follower has stored what was committed one or two heartbeats ago.
func (n *Node) isCaughtUp(followerID uint64) (isCaughtUp bool) {
	n.visitFollowers(func(raftID uint64, progress tracker.Progress) {
		if raftID == followerID {
			isCaughtUp = progress.State == tracker.StateReplicate && progress.Match >= n.election.recentCommits[0]
		}
	})
	return isCaughtUp
}
