package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// slotBits is the number of low bits of a Raft ID that hold its slot.
	slotBits = 8
	slotMask = 1<<slotBits - 1
	// sentinelVote is a vote for no node. It keeps a node from voting in that term.
	sentinelVote = slotMask
)

func getSlot(raftID uint64) int { return int(raftID & slotMask) }

// getOriginalID returns the Raft ID that Initialize gives to a slot.
func getOriginalID(slot int) uint64 { return 1<<slotBits | uint64(slot) }

// generateID returns a new Raft ID. It is above the original IDs and below those that raft reserves.
func generateID(random *rand.Rand, slot int) uint64 {
	return (1<<62|random.Uint64()>>2)&^slotMask | uint64(slot)
}

// membership is the group's Raft configuration after the entry at index.
//
// Invariants: each slot has one voter and at most one learner, and a joint configuration replaces the
// voter of one slot. Any quorum is therefore three different machines.
type membership struct {
	index      uint64
	voterIDs   [platform.GroupSize]uint64
	learnerIDs [platform.GroupSize]uint64
	// outgoingID is the voter that a joint configuration replaces, or raft.None.
	outgoingID uint64
}

// getInitialMembership returns the membership before the first entry. Every node starts from it, so an
// empty learner can derive all later configurations from the log.
func getInitialMembership() (m membership) {
	for slot := range m.voterIDs {
		m.voterIDs[slot] = getOriginalID(slot)
	}
	return m
}

func (m *membership) isSwapping(slot int) bool {
	return m.outgoingID != raft.None && getSlot(m.outgoingID) == slot
}

func (m *membership) isVoter(raftID uint64) bool {
	return raftID != raft.None && (m.voterIDs[getSlot(raftID)] == raftID || m.outgoingID == raftID)
}

func (m *membership) isMember(raftID uint64) bool {
	return m.isVoter(raftID) || raftID != raft.None && m.learnerIDs[getSlot(raftID)] == raftID
}

func (m *membership) getOutgoingVoterIDs() [platform.GroupSize]uint64 {
	voterIDs := m.voterIDs
	if m.outgoingID != raft.None {
		voterIDs[getSlot(m.outgoingID)] = m.outgoingID
	}
	return voterIDs
}

// hasQuorum reports whether the nodes with these IDs, by slot, can elect a leader.
func (m *membership) hasQuorum(raftIDs [platform.GroupSize]uint64) bool {
	for _, voterIDs := range [][platform.GroupSize]uint64{m.voterIDs, m.getOutgoingVoterIDs()} {
		voterCount := 0
		for slot, voterID := range voterIDs {
			if raftIDs[slot] == voterID {
				voterCount++
			}
		}
		if voterCount < platform.Majority {
			return false
		}
	}
	return true
}

// applyChange applies one of the four changes that planMembershipChange proposes.
func (m *membership) applyChange(index uint64, change *raftpb.ConfChangeV2) {
	m.index = index
	if change.LeaveJoint() {
		m.outgoingID = raft.None
		return
	}
	first := change.GetChanges()[0]
	raftID, slot := first.GetNodeId(), getSlot(first.GetNodeId())
	switch learnerID := m.learnerIDs[slot]; {
	case first.GetType() == raftpb.ConfChangeAddLearnerNode && learnerID == raft.None:
		m.learnerIDs[slot] = raftID
	case first.GetType() == raftpb.ConfChangeRemoveNode && learnerID == raftID:
		m.learnerIDs[slot] = raft.None
	case first.GetType() == raftpb.ConfChangeAddNode && learnerID == raftID && m.outgoingID == raft.None:
		m.outgoingID, m.voterIDs[slot], m.learnerIDs[slot] = m.voterIDs[slot], raftID, raft.None
	default:
		panic(fmt.Sprintf("consensus: change %q at index %d does not apply to membership %x", raftpb.ConfChangesToString(change.GetChanges()), index, *m))
	}
}

func (m *membership) listLearnerIDs() []uint64 {
	return slices.DeleteFunc(slices.Clone(m.learnerIDs[:]), func(raftID uint64) bool { return raftID == raft.None })
}

func (m *membership) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: slices.Clone(m.voterIDs[:]), Learners: m.listLearnerIDs(), AutoLeave: new(false)}
	if m.outgoingID != raft.None {
		outgoingIDs := m.getOutgoingVoterIDs()
		state.VotersOutgoing = outgoingIDs[:]
	}
	return state
}

func (m *membership) encodeMembership() *consensuspb.Membership {
	return &consensuspb.Membership{Index: m.index, VoterIds: slices.Clone(m.voterIDs[:]), LearnerIds: m.listLearnerIDs(), OutgoingId: m.outgoingID}
}

func decodeMembership(encoded *consensuspb.Membership) (m membership, err error) {
	m.index, m.outgoingID = encoded.GetIndex(), encoded.GetOutgoingId()
	for _, raftID := range slices.Concat(encoded.GetVoterIds(), encoded.GetLearnerIds(), []uint64{m.outgoingID}) {
		if getSlot(raftID) >= platform.GroupSize {
			return m, fmt.Errorf("%w: member %x has slot %d, expected less than %d", platform.ErrCorrupt, raftID, getSlot(raftID), platform.GroupSize)
		}
	}
	for _, raftID := range encoded.GetVoterIds() {
		m.voterIDs[getSlot(raftID)] = raftID
	}
	for _, raftID := range encoded.GetLearnerIds() {
		m.learnerIDs[getSlot(raftID)] = raftID
	}
	if slices.Contains(m.voterIDs[:], raft.None) {
		return m, fmt.Errorf("%w: voters %x do not cover all slots", platform.ErrCorrupt, encoded.GetVoterIds())
	}
	// Raft panics on a configuration in which an ID has two roles.
	if slices.ContainsFunc(m.learnerIDs[:], m.isVoter) || slices.Contains(m.voterIDs[:], m.outgoingID) {
		return m, fmt.Errorf("%w: voters %x, learners %x and outgoing voter %x are not distinct", platform.ErrCorrupt, m.voterIDs, m.learnerIDs, m.outgoingID)
	}
	return m, nil
}
