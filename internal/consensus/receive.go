package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// readContextBytes is the size of the context that raft puts in a heartbeat to confirm reads.
const readContextBytes = 8

// receiveEnvelope handles a message on platform.ChannelConsensus and takes ownership of payload. It treats a
// malformed or foreign message as lost.
func (n *Node) receiveEnvelope(from platform.NodeID, payload []byte) {
	if from.Slot < 0 || from.Slot >= platform.GroupSize || from == n.config.Self {
		return
	}
	if len(payload) == 0 {
		n.handlePartialMessage(from.Slot)
		return
	}
	var envelope consensuspb.Envelope
	if err := envelope.UnmarshalVTUnsafe(payload); err != nil || envelope.Version != protocolVersion || envelope.GroupDigest != n.groupDigest {
		if peer := &n.peers[from.Slot]; !peer.hasSentInvalidMessage {
			peer.hasSentInvalidMessage = true
			n.logger.Warn("ignoring messages that are malformed or of another cluster or version", "from", from.String(),
				"error", err, "version", envelope.Version, "expected_version", protocolVersion, "is_same_cluster", envelope.GroupDigest == n.groupDigest)
		}
		return
	}
	switch {
	case envelope.Probe != nil:
		n.receiveProbe(from.Slot, envelope.Probe)
	case envelope.ProbeReply != nil && n.rebuild.survey.endTick != 0 && envelope.ProbeReply.Nonce == n.rebuild.survey.nonce:
		n.receiveSurveyReply(from.Slot, envelope.ProbeReply)
	case n.haltReason != "":
	case envelope.RaftMessage != nil:
		n.receiveRaftMessage(from.Slot, envelope.RaftMessage)
	case envelope.ProbeReply != nil:
		n.receiveProbeReply(from.Slot, envelope.ProbeReply)
	case envelope.SnapshotReport != nil:
		n.receiveSnapshotReport(envelope.SnapshotReport)
	}
}

func (n *Node) receiveRaftMessage(slot int, message *consensuspb.RaftMessage) {
	// Raft takes term 0 for a local message.
	if message.From == raft.None || getSlot(message.From) != slot || message.Term == 0 {
		return
	}
	if joinID := n.recovery.joinID; joinID != raft.None && slices.Contains(message.To, joinID) {
		n.adoptJoinID(message.Term)
	}
	isRecipient := func(raftID uint64) bool {
		return raftID != raft.None && (raftID == n.identity.RaftId || raftID == n.getAliasID())
	}
	if n.raft == nil || !slices.ContainsFunc(message.To, isRecipient) {
		return
	}
	n.peers[slot].recordMessage(message, n.tickCount)

	messageType := raftpb.MessageType(message.Type)
	isFromLeader := messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgSnap
	if isFromLeader && !n.checkLeaderLog(message) || isVoteResponse(messageType) && !n.acceptsVoteResponse(message) {
		return
	}
	switch messageType {
	case raftpb.MsgApp:
		n.recordLeaderContact(message.Term)
	case raftpb.MsgHeartbeat:
		if !n.checkHeartbeat(message) {
			return
		}
		n.recordLeaderContact(message.Term)
		n.coalescer.lastAcknowledgment = acknowledgment{}
	case raftpb.MsgSnap:
		n.receiveSnapshotOffer(message)
		return
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if n.diskState == diskBelowFloor && (logPosition{term: message.LogTerm, index: message.Index}).isBefore(n.recovery.floor) {
			return
		}
		if messageType == raftpb.MsgPreVote && n.tickCount < n.slowLinks.contactEndTick {
			return
		}
		if messageType == raftpb.MsgPreVote {
			n.yieldToEarlierRank(slot, message)
		}
	case raftpb.MsgPreVoteResp:
		if n.failover.ignoresGrant(message) || n.recordPreVoteResponse(slot, message) {
			return
		}
	case raftpb.MsgVoteResp:
		// A rolled-back node may campaign twice in one term. Votes for its earlier self must not count.
		if message.CandidateNonce != n.raftNonce || len(message.GrantRemainders) != platform.GroupSize {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !n.canCampaign() || n.hasBacklog() {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if len(message.Context) != 0 && len(message.Context) != readContextBytes {
			return
		}
	case raftpb.MsgAppResp:
	default:
		return
	}
	n.trackLeases(slot, message)
	n.stepRaft(decodeRaftMessage(message, n.identity.RaftId))
	if messageType == raftpb.MsgVote {
		// Raft does not link a response to its request, so collect it before the next request arrives.
		n.election.candidateNonce = message.CandidateNonce
		n.flushBatch()
	}
}

// decodeRaftMessage returns a message whose fields point into encoded.
func decodeRaftMessage(encoded *consensuspb.RaftMessage, to uint64) *raftpb.Message {
	message := &raftpb.Message{
		Type: (*raftpb.MessageType)(&encoded.Type), From: &encoded.From, To: &to, Term: &encoded.Term,
		LogTerm: &encoded.LogTerm, Index: &encoded.Index, Commit: &encoded.Commit,
		Reject: &encoded.Reject, RejectHint: &encoded.RejectHint, Context: encoded.Context,
	}
	if len(encoded.Entries) == 0 {
		return message
	}
	entries := make([]struct {
		entry raftpb.Entry
		index uint64
	}, len(encoded.Entries))
	message.Entries = make([]*raftpb.Entry, len(entries))
	for i, source := range encoded.Entries {
		entries[i].index = encoded.Index + 1 + uint64(i)
		entry := &entries[i].entry
		entry.Term, entry.Index, entry.Type, entry.Data = &source.Term, &entries[i].index, (*raftpb.EntryType)(&source.Type), slices.Clip(source.Data)
		message.Entries[i] = entry
	}
	return message
}

// checkHeartbeat reports whether raft may see a heartbeat. Its commit index is one that this Raft ID has
// acknowledged, and raft trusts it: on a disk that has lost the entry, it would panic or commit a
// different one.
func (n *Node) checkHeartbeat(heartbeat *consensuspb.RaftMessage) bool {
	if heartbeat.Term < n.hardState.term || heartbeat.Commit <= n.hardState.commit {
		return true
	}
	if containsPosition(n.log, logPosition{term: heartbeat.LogTerm, index: heartbeat.Commit}) {
		return true
	}
	if heartbeat.LogTerm == 0 && heartbeat.Commit <= n.log.GetLastIndex() {
		heartbeat.Commit = 0 // The entry cannot be compared. An append will carry the commit index.
		return true
	}
	// A delayed heartbeat from before the disk was verified proves nothing new.
	if heartbeat.Term > n.recovery.adoptedTerm {
		n.logger.Error("the log lacks an entry that this node acknowledged; rejoining", "index", heartbeat.Commit, "term", heartbeat.LogTerm)
		n.leaveRaft(diskStale)
	}
	return false
}
