package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Role is a node's part in its group.
type Role uint8

// The roles of a node.
const (
	// RoleStarting means that the node has not loaded its snapshot yet.
	RoleStarting Role = iota
	// RoleWaiting means that the node does not run Raft. Status.Reason says why.
	RoleWaiting
	// RoleLearner means that the node receives the log but has not recovered: it is no voter, its promotion is
	// incomplete, or its log has not reached its floor.
	RoleLearner
	RoleFollower
	RoleCandidate
	RoleLeader
)

// String returns the role's name in lower case.
func (r Role) String() string {
	return [...]string{"starting", "waiting", "learner", "follower", "candidate", "leader"}[r]
}

// Status is the state of a Node.
type Status struct {
	Role Role
	// Reason says what the node is waiting for, or which fault it has. It is empty otherwise.
	Reason string
	Term   uint64
	// LeaderSlot is platform.NoSlot if no leader is known.
	LeaderSlot int
	// Serving means that the node is the leader, has applied an entry of its own term, and is not
	// transferring its leadership. After a failed transfer it becomes true again in the same term.
	// An earlier leader may still have a valid lease.
	Serving bool
	// CommitIndex is the highest index that the node knows to be committed.
	CommitIndex   uint64
	AppliedIndex  uint64
	SnapshotIndex uint64
	// IsReceivingSnapshot means that a leader's snapshot is in flight. It waits for a running WriteSnapshot.
	IsReceivingSnapshot bool
	// IsHalted means that the node applies no further entry before it restarts.
	IsHalted bool
	// VoterSlots has the bit 1<<slot for each slot whose current incarnation is a voter, as far as this
	// node knows. A node's own bit also requires that its disk is established as current. A node that
	// is merely unreachable keeps its bit.
	VoterSlots uint8
}

// roleState is the part of Status whose changes Application.ChangeRole reports.
type roleState struct {
	role       Role
	term       uint64
	leaderSlot int
	isServing  bool
}

func (s Status) getRoleState() roleState {
	return roleState{role: s.Role, term: s.Term, leaderSlot: s.LeaderSlot, isServing: s.Serving}
}

func (s roleState) endsLeadership(previous roleState) bool {
	return previous.role == RoleLeader && (s.role != RoleLeader || s.term != previous.term)
}

// getStatus counts the entries that were passed to the Client as applied.
func (n *Node) getStatus() Status {
	state := n.getRoleState()
	return Status{
		Role:          state.role,
		Reason:        n.getReason(),
		Term:          state.term,
		LeaderSlot:    state.leaderSlot,
		Serving:       state.isServing,
		CommitIndex:   n.hardState.commit,
		AppliedIndex:  n.applied.index,
		SnapshotIndex: n.snapshots.latest.GetIndex(),
		VoterSlots:    n.getVoterSlots(),

		IsReceivingSnapshot: n.snapshots.incoming != nil,
		IsHalted:            n.haltReason != "",
	}
}

func (n *Node) getRoleState() roleState {
	state := roleState{role: n.getRole(), term: n.hardState.term, leaderSlot: platform.NoSlot}
	if n.softState.Lead != raft.None {
		state.leaderSlot = getSlot(n.softState.Lead)
	}
	state.isServing = n.isEstablishedLeader() && !n.election.isTransferring && n.writer.fault == ""
	return state
}

func (n *Node) getRole() Role {
	switch {
	case !n.isLoaded && n.haltReason == "":
		return RoleStarting
	case n.raft == nil:
		return RoleWaiting
	case n.isLeader():
		return RoleLeader
	case n.softState.RaftState != raft.StateFollower:
		return RoleCandidate
	case n.isFullVoter():
		return RoleFollower
	default:
		return RoleLearner
	}
}

// isFullVoter reports whether the group tolerates two further failures as far as this node is concerned.
func (n *Node) isFullVoter() bool {
	slot := n.config.Self.Slot
	return n.membership.voterIDs[slot] == n.identity.RaftId && !n.membership.isSwapping(slot) && n.diskState == diskCurrent && n.haltReason == ""
}

func (n *Node) isLeader() bool { return n.softState.RaftState == raft.StateLeader }

// isEstablishedLeader reports whether the node leads and has applied everything of earlier terms.
func (n *Node) isEstablishedLeader() bool { return n.isLeader() && n.applied.term == n.hardState.term }

func (n *Node) getReason() string {
	switch {
	case n.haltReason != "":
		return n.haltReason
	case n.writer.fault != "":
		return n.writer.fault
	case !n.isLoaded:
		return "loading the snapshot"
	case n.damageReason != "":
		return n.damageReason
	case n.hasStalledStage():
		return n.getStallReason(followerStallTimeouts)
	case n.snapshots.incoming != nil:
		return "receiving a snapshot from the leader"
	case n.recovery.reason != "":
		return n.recovery.reason
	case n.membership.isSwapping(n.config.Self.Slot):
		return "waiting for the leader to complete this node's promotion"
	default:
		return n.snapshots.fault
	}
}

func (n *Node) getVoterSlots() (voterSlots uint8) {
	for slot := range platform.GroupSize {
		isVoter := n.membership.learnerIDs[slot] == raft.None
		if slot == n.config.Self.Slot {
			isVoter = n.isFullVoter()
		} else if n.isLeader() && n.peers[slot].isRecovering {
			isVoter = false
		}
		if isVoter && !n.membership.isSwapping(slot) {
			voterSlots |= 1 << slot
		}
	}
	return voterSlots
}

// notifyRoleChange logs a new role, and fails the reads of a term that has ended.
func (n *Node) notifyRoleChange() {
	state, previous := n.getRoleState(), n.notifiedState
	n.notifiedState = state
	if state.role != previous.role || state.leaderSlot != previous.leaderSlot {
		n.logger.Info("role changed",
			"role", state.role.String(), "term", state.term, "leader_slot", state.leaderSlot, "reason", n.getReason())
	}
	if state.endsLeadership(previous) {
		n.failReads(ErrNotLeader)
		if n.isStageStalled(platform.StageState, followerStallTimeouts) {
			n.reportStalledLeader(true)
		}
	}
}
