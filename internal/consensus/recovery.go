package consensus

// Raft assumes that a disk never goes back in time. This file establishes that before a node sends any
// Raft message under its ID, given that at most two disks of the group are lost or old at once.
//
// A disk that has reached its marker is current. Any other node probes its peers, and then takes one of
// two paths.
//
// With a leader, it rejoins under a new ID, which has promised nothing. It keeps its log, which is a
// valid prefix of some leader's log. It gives up the old ID only when the leader addresses the new one,
// which shows that three other voters hold everything that the old ID acknowledged.
//
// Without a leader, a disk that is not known to be old keeps its ID after two consecutive rounds in
// which all four peers answer, none is leader, and three have data:
//
//  1. The first round shows that no leader remains who could count a forgotten acknowledgment. Each
//     entry that was committed with one is therefore on two other disks when the second round starts,
//     and one of them is current. The floor is the highest log position of the second round, and a log
//     at or above it holds all those entries. The node votes for no other log, its own included.
//  2. A forgotten vote went to a candidate whose term was durable. Either that candidate reports the term
//     in the first round, or it has lost its disk state by then. In that case, if it had won, a third
//     voter reports the term in the second round; if not, the vote can no longer be counted, because it
//     names the candidate's process. The node adopts the highest term of both rounds, with sentinelVote as its vote.
//
// A peer that is no voter as of its own commit index cannot campaign, so its log is left out of the
// floor, which might otherwise be unreachable. That is safe: a new ID is needed for a quorum only after
// the end of the joint configuration, and a log with that entry proves the promotion committed.

import (
	"fmt"
	"path/filepath"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The states of a disk, in ascending order of trust. Raft runs from diskBelowFloor on.
const (
	diskEmpty      = consensuspb.DiskState_DISK_STATE_EMPTY
	diskStale      = consensuspb.DiskState_DISK_STATE_STALE
	diskUnverified = consensuspb.DiskState_DISK_STATE_UNVERIFIED
	diskBelowFloor = consensuspb.DiskState_DISK_STATE_BELOW_FLOOR
	diskCurrent    = consensuspb.DiskState_DISK_STATE_CURRENT
)

const (
	requiredRounds        = 2
	requiredPeersWithData = 3
)

// probeRound is one reply from each peer, all of them generated after the round began.
type probeRound struct {
	nonce     uint64
	startTick int
	replies   [platform.GroupSize]*consensuspb.ProbeReply
}

type recoveryState struct {
	round probeRound
	// leaderlessRounds counts the consecutive complete rounds without a leader and with enough data.
	leaderlessRounds int
	// highestTerm is the highest term in any reply.
	highestTerm uint64
	// adoptedTerm is the term in which this process stored sentinelVote. Its leader, if any, had either
	// stepped down or not yet been elected.
	adoptedTerm uint64
	// floor applies in diskBelowFloor.
	floor logPosition
	// joinID, unless raft.None, is the ID that the leader is asked to add. It is not stored until then,
	// and is dropped if the old ID becomes usable first.
	joinID uint64
	// aliasID is read through getAliasID.
	aliasID uint64
	// isMarkedCurrent means that the operator has called MarkDiskCurrent for this disk.
	isMarkedCurrent bool
	reason          string
}

func (n *Node) getMarkerKind() markerKind {
	switch {
	case n.diskState == diskStale:
		return markerStale
	case n.diskState != diskCurrent:
		return markerAbsent
	case n.recovery.isMarkedCurrent:
		return markerSetByOperator
	default:
		return markerCurrent
	}
}

// restartProbes discards all replies so far.
func (n *Node) restartProbes() {
	n.recovery.leaderlessRounds = 0
	n.startProbeRound()
	n.setReason("")
}

func (n *Node) startProbeRound() {
	n.recovery.round = probeRound{nonce: n.stage.Random().Uint64(), startTick: n.tickCount}
}

// sendProbes probes all peers if no leader is known. Those that have replied are asked again, because
// one of them may have become leader while another stays unreachable.
func (n *Node) sendProbes() {
	if n.softState.Lead != raft.None {
		return
	}
	if age := n.tickCount - n.recovery.round.startTick; age > 0 && age%n.electionTicks == 0 {
		n.setBlockedReason(fmt.Sprintf("no leader is known, and slots %v do not answer", n.listSilentSlots()))
	}
	n.broadcastProbe(&consensuspb.Probe{Nonce: n.recovery.round.nonce})
}

// broadcastProbe adds the state of this node to probe.
func (n *Node) broadcastProbe(probe *consensuspb.Probe) {
	probe.DiskState = n.getReportedDiskState()
	if n.haltReason == "" {
		probe.JoinId = n.recovery.joinID
	}
	payload := n.encodeEnvelope(&consensuspb.Envelope{Probe: probe})
	for slot := range platform.GroupSize {
		n.sendPayload(slot, payload)
	}
}

func (n *Node) receiveProbe(slot int, probe *consensuspb.Probe) {
	n.peers[slot].recordProbe(slot, probe, n.tickCount)
	if probe.RequiredSnapshotIndex <= n.applied.index {
		n.requestSnapshot(probe.RequiredSnapshotIndex)
	}
	reply := n.buildProbeReply()
	reply.Nonce = probe.Nonce
	n.sendPayload(slot, n.encodeEnvelope(&consensuspb.Envelope{ProbeReply: reply}))
}

func (n *Node) buildProbeReply() *consensuspb.ProbeReply {
	reply := &consensuspb.ProbeReply{
		DiskState: n.getReportedDiskState(), RaftId: n.identity.RaftId, Term: n.hardState.term,
		LastTerm: n.writer.durableLast.term, LastIndex: n.writer.durableLast.index,
		// Entries that are not applied yet may promote this node.
		MayBeVoter:  n.membership.isVoter(n.identity.RaftId) || n.applied.index < n.hardState.commit || n.membership.index < n.identity.ClaimIndex,
		AppliedTerm: n.applied.term, AppliedIndex: n.applied.index,
		Membership: n.membership.encodeMembership(), UsedSlots: uint32(n.usedSlots.known),
	}
	n.describeCopy(reply)
	if n.raft != nil {
		// The last Ready may predate a won election.
		status := n.raft.BasicStatus()
		reply.Term, reply.IsLeader = status.GetTerm(), status.RaftState == raft.StateLeader
		reply.IsEstablishedLeader = reply.IsLeader && n.applied.term == reply.Term
	}
	return reply
}

func (n *Node) receiveProbeReply(slot int, reply *consensuspb.ProbeReply) {
	r := &n.recovery
	n.recordUsedSlot(slot, reply)
	n.recordPeerCommit(logPosition{term: reply.AppliedTerm, index: reply.AppliedIndex})
	peerMembership, err := decodeMembership(reply.Membership)
	if reply.Nonce != r.round.nonce || n.softState.Lead != raft.None || err != nil {
		return
	}
	r.round.replies[slot] = reply
	r.highestTerm = max(r.highestTerm, reply.Term)
	if reply.IsLeader {
		n.handleLeaderReply(reply, &peerMembership)
		return
	}
	n.learnCommitIndex(reply)
	if len(n.listSilentSlots()) == 0 {
		n.finishProbeRound()
	}
}

func (n *Node) listSilentSlots() []int {
	return n.listPeerSlots(func(reply *consensuspb.ProbeReply) bool { return reply == nil })
}

// listPeerSlots returns the slots of the peers whose reply in this round, or nil, satisfies matches.
func (n *Node) listPeerSlots(matches func(*consensuspb.ProbeReply) bool) (slots []int) {
	for slot, reply := range n.recovery.round.replies {
		if slot != n.config.Self.Slot && matches(reply) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// setReason combines the state of the disk with what the node is doing about it, which may be empty.
func (n *Node) setReason(activity string) {
	var condition string
	switch n.diskState {
	case diskEmpty:
		condition = EmptyDiskReason
	case diskStale:
		condition = "the disk is older than what this node has acknowledged"
		if getLastPosition(n.log).index == 0 {
			condition += " (it is newly initialized; a new cluster needs another cluster_id)"
		}
	case diskUnverified:
		condition = "the disk has no marker of this boot, so it may be old"
	case diskBelowFloor:
		condition = fmt.Sprintf("voting only for a log that has reached term %d, index %d", n.recovery.floor.term, n.recovery.floor.index)
	}
	if condition != "" && activity != "" {
		condition += "; "
	}
	n.recovery.reason = condition + activity
}

// setBlockedReason is setReason for a state that only an operator can end.
func (n *Node) setBlockedReason(reason string) {
	if n.diskState == diskUnverified || n.diskState == diskBelowFloor {
		reason += "; repair those nodes, or vouch for this disk if it is current, with --runtime-dir " + filepath.Dir(n.config.MarkerPath)
	}
	n.setReason(reason)
}

func (n *Node) handleLeaderReply(reply *consensuspb.ProbeReply, leaderMembership *membership) {
	// A leader of the join term or later that has applied its own term knows of the addition.
	isRemoved := reply.IsEstablishedLeader && reply.Term >= n.identity.JoinTerm && !leaderMembership.isMember(n.identity.RaftId)
	if n.diskState >= diskBelowFloor && isRemoved {
		n.logger.Warn("this node's Raft ID is no longer in the configuration; rejoining", "raft_id", formatID(n.identity.RaftId))
		n.leaveRaft(diskUnverified)
	}
	n.restartProbes()
	if n.diskState >= diskBelowFloor {
		return
	}
	n.setReason("asking the leader to add this node as a learner")
	if n.recovery.joinID == raft.None && n.isLoaded && n.writer.isIdle() {
		n.recovery.joinID = generateID(n.stage.Random(), n.config.Self.Slot)
	}
}

// finishProbeRound evaluates a complete round in which no peer was leader.
func (n *Node) finishProbeRound() {
	r := &n.recovery
	if n.claimVoterIDs() {
		return
	}
	if len(n.listPeerSlots(func(reply *consensuspb.ProbeReply) bool { return reply.DiskState == diskUnverified })) == 0 {
		n.expediteFirstElection()
	}
	lostSlots := n.listPeerSlots(func(reply *consensuspb.ProbeReply) bool { return reply.DiskState < diskUnverified })
	switch {
	case n.diskState == diskCurrent:
		n.setReason("")
	case n.diskState < diskUnverified:
		n.setReason("waiting for the other nodes to elect a leader")
	case platform.GroupSize-1-len(lostSlots) < requiredPeersWithData && !r.isMarkedCurrent:
		r.leaderlessRounds = 0
		n.setBlockedReason(fmt.Sprintf("there is no leader, and the disks of slots %v are empty or old", lostSlots))
	case n.isReinitialized():
		r.leaderlessRounds = 0
		n.setReason("the group has had a leader, but three or more disks are lost or newly initialized, including this one; " +
			"start the nodes on their original disks, or restore a backup")
	default:
		r.leaderlessRounds++
		if r.leaderlessRounds >= requiredRounds {
			n.adoptFloor()
		}
	}
	n.startProbeRound()
	if n.diskState == diskUnverified && r.leaderlessRounds > 0 {
		n.sendProbes()
	}
}

// adoptFloor admits an unverified disk. Later rounds replace the floor, because the log that set it may
// have been lost with its disk or may turn out to be a learner's.
func (n *Node) adoptFloor() {
	r := &n.recovery
	r.floor = logPosition{}
	for _, reply := range r.round.replies {
		last := logPosition{term: reply.GetLastTerm(), index: reply.GetLastIndex()}
		if reply.GetDiskState() >= diskUnverified && reply.MayBeVoter && r.floor.isBefore(last) {
			r.floor = last
		}
	}
	if n.diskState == diskUnverified {
		r.adoptedTerm, r.joinID = max(r.highestTerm, n.hardState.term), raft.None
		if r.adoptedTerm > 0 {
			n.hardState.term, n.hardState.vote = r.adoptedTerm, sentinelVote
		}
		n.diskState = diskBelowFloor
		n.logger.Info("all peers answered without a leader; keeping the Raft ID", "term", r.adoptedTerm, "floor_term", r.floor.term, "floor_index", r.floor.index)
		n.forceWrite()
	}
	n.setReason("")
	n.checkFloor()
}

// checkFloor makes the disk current once its log has reached the floor.
func (n *Node) checkFloor() {
	if n.diskState == diskBelowFloor && !n.writer.durableLast.isBefore(n.recovery.floor) {
		n.diskState, n.recovery.reason = diskCurrent, ""
		n.forceWrite()
	}
}

// leaveRaft stops using the Raft ID until the disk is verified again or has a new ID.
func (n *Node) leaveRaft(state consensuspb.DiskState) {
	n.diskState = state
	n.recovery.isMarkedCurrent = n.recovery.isMarkedCurrent && state != diskStale
	n.stopRaft()
	n.restartProbes()
	n.forceWrite()
}

// adoptJoinID switches to the new ID. A leader sends to it only after applying its addition.
func (n *Node) adoptJoinID(leaderTerm uint64) {
	identity := newIdentity(n.config.ClusterID, n.config.Self, n.recovery.joinID)
	identity.JoinTerm = leaderTerm
	n.logger.Info("joined as a learner", "raft_id", formatID(identity.RaftId), "previous_raft_id", formatID(n.identity.RaftId))
	n.identity, n.writer.next.identity, n.diskState, n.recovery = identity, identity, diskCurrent, recoveryState{}
	n.restartProbes()
	n.forceWrite()
}
