package consensus

// A node that rejoins is no voter from the moment it gives up its old ID until the swap is complete. If
// the group loses its quorum in that period, nobody can complete the swap. Two reboots and one lost disk
// in quick succession would stop the group permanently, although four disks are intact.
//
// The argument in recovery.go is about a slot, not an ID: a node that has passed the two leaderless
// rounds knows all that matters about the promises of every ID that its slot has had. So in a group that
// lacks a quorum, the node claims its slot's voter ID and verifies its disk again. In a joint
// configuration it also answers for the outgoing ID. Each half of a configuration has one ID per slot,
// so a quorum is still three machines.

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// claimVoterIDs evaluates a complete leaderless round, and reports whether it made a claim.
func (n *Node) claimVoterIDs() bool {
	slot, latest := n.config.Self.Slot, n.membership
	var availableIDs [platform.GroupSize]uint64
	availableIDs[slot] = n.identity.RaftId
	for peerSlot, reply := range n.recovery.round.replies {
		if reply.GetDiskState() >= diskUnverified {
			availableIDs[peerSlot] = reply.RaftId
		}
		if reply.GetMembership().GetIndex() > latest.index {
			latest, _ = decodeMembership(reply.Membership) // receiveProbeReply has validated it.
		}
	}
	voterID, aliasID := latest.voterIDs[slot], raft.None
	if latest.isSwapping(slot) {
		aliasID = latest.outgoingID
	}
	if n.diskState < diskUnverified || !n.isLoaded || n.applied.index < n.hardState.commit || latest.hasQuorum(availableIDs) ||
		voterID == n.identity.RaftId && (aliasID == raft.None || aliasID == n.getAliasID()) {
		return false
	}
	n.logger.Warn("the group lacks a quorum; claiming this slot's voter ID",
		"raft_id", formatID(voterID), "outgoing_id", formatID(aliasID), "previous_raft_id", formatID(n.identity.RaftId))
	n.stopRaft()
	identity := newIdentity(n.config.ClusterID, n.config.Self, voterID)
	identity.JoinTerm, identity.ClaimIndex = n.recovery.highestTerm, latest.index
	n.identity, n.writer.next.identity, n.recovery.aliasID = identity, identity, aliasID
	n.leaveRaft(diskUnverified)
	return true
}

// getAliasID returns the outgoing ID that the node also answers for, or raft.None. The claim ends with
// the joint configuration, and with the process that verified the disk for it.
func (n *Node) getAliasID() uint64 {
	if n.membership.index > n.identity.ClaimIndex {
		return raft.None
	}
	return n.recovery.aliasID
}

// copyForAlias returns the alias's copy of a response, or nil. A response states a fact about this
// node's log or vote, which is as true for one ID as for the other.
func (n *Node) copyForAlias(message *raftpb.Message) *raftpb.Message {
	aliasID := n.getAliasID()
	if aliasID == raft.None || message.GetFrom() != n.identity.RaftId || !raft.IsResponseMsg(message.GetType()) {
		return nil
	}
	return &raftpb.Message{
		Type: message.Type, From: new(aliasID), To: message.To, Term: message.Term, LogTerm: message.LogTerm, Index: message.Index,
		Vote: message.Vote, Reject: message.Reject, RejectHint: message.RejectHint, Context: message.Context,
	}
}

// learnCommitIndex takes a membership change as committed if a peer has applied it and this log matches
// the peer's. Without a leader, the node with the longest log could otherwise stay in a configuration
// whose voters no longer exist.
func (n *Node) learnCommitIndex(reply *consensuspb.ProbeReply) {
	changeIndex := reply.Membership.GetIndex()
	if changeIndex <= n.hardState.commit || !n.writer.isIdle() || reply.AppliedIndex < changeIndex ||
		!containsPosition(n.log, logPosition{term: reply.AppliedTerm, index: reply.AppliedIndex}) {
		return
	}
	// Raft accepts a commit index only from a leader or at its start.
	n.stopRaft()
	n.hardState.commit, n.election.hasTimedOut = reply.AppliedIndex, n.election.leaderlessTicks >= n.electionTicks
}
