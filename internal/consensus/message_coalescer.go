package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// protocolVersion is the version of consensuspb.Envelope that this release sends and accepts.
const protocolVersion = 1

// acknowledgment is a successful MsgAppResp.
type acknowledgment struct{ to, term, index uint64 }

// messageCoalescer collects Raft messages, and removes those that a neighbor makes redundant. Raft emits one
// append per proposal and one per commit to each follower, and a response to each of them.
type messageCoalescer struct {
	messages []*raftpb.Message
	// lastAcknowledgment is the highest since the last heartbeat or rejection. The leader repeats a
	// lost append only after a heartbeat, so a lost acknowledgment is still replaced.
	lastAcknowledgment acknowledgment
}

func (o *messageCoalescer) addMessage(message *raftpb.Message) {
	switch {
	case message.GetType() == raftpb.MsgApp:
		if previous := o.findLastMessage(message); previous != nil && mergeAppends(previous, message) {
			return
		}
	case message.GetType() == raftpb.MsgAppResp && message.GetReject():
		o.lastAcknowledgment = acknowledgment{}
	case message.GetType() == raftpb.MsgAppResp:
		last := o.lastAcknowledgment
		if last.to == message.GetTo() && last.term == message.GetTerm() && last.index >= message.GetIndex() {
			return
		}
		o.lastAcknowledgment = acknowledgment{to: message.GetTo(), term: message.GetTerm(), index: message.GetIndex()}
		if previous := o.findLastMessage(message); previous != nil && !previous.GetReject() {
			previous.Index = new(max(previous.GetIndex(), message.GetIndex()))
			return
		}
	}
	o.messages = append(o.messages, message)
}

// findLastMessage returns the last message with the type, recipient and term of similar, or nil.
func (o *messageCoalescer) findLastMessage(similar *raftpb.Message) *raftpb.Message {
	for _, message := range slices.Backward(o.messages) {
		if message.GetType() == similar.GetType() && message.GetTo() == similar.GetTo() && message.GetTerm() == similar.GetTerm() {
			return message
		}
	}
	return nil
}

// mergeAppends extends first by second if second continues it, and reports whether it did.
func mergeAppends(first, second *raftpb.Message) bool {
	if first.GetIndex()+uint64(len(first.Entries)) != second.GetIndex() {
		return false
	}
	if len(second.Entries) > 0 {
		byteCount := 0
		for _, entry := range first.Entries {
			byteCount += len(entry.GetData())
		}
		if byteCount >= maxAppendBytes || len(first.Entries) >= maxApplyEntries {
			return false
		}
		// Raft and the log limit the capacity of slices that they still use, so this overwrites nothing.
		first.Entries = append(first.Entries, second.Entries...)
	}
	first.Commit = second.Commit
	return true
}

func isSameAppend(first, second *raftpb.Message) bool {
	return first.GetType() == raftpb.MsgApp && second.GetType() == raftpb.MsgApp &&
		first.GetTerm() == second.GetTerm() && first.GetIndex() == second.GetIndex() &&
		first.GetCommit() == second.GetCommit() && len(first.Entries) == len(second.Entries)
}

// sendCoalescedMessages sends the collected messages. An append that goes to several followers is encoded once.
func (n *Node) sendCoalescedMessages() {
	messages := n.coalescer.messages
	for i, message := range messages {
		if message == nil {
			continue
		}
		recipientIDs := append(make([]uint64, 0, platform.GroupSize), message.GetTo())
		recipientSlots := 1 << getSlot(message.GetTo())
		for j := i + 1; j < len(messages) && message.GetType() == raftpb.MsgApp; j++ {
			if messages[j] == nil {
				continue
			}
			// Only the first pending message to a slot may be sent early, so that its order is kept.
			slotBit := 1 << getSlot(messages[j].GetTo())
			if recipientSlots&slotBit == 0 && isSameAppend(message, messages[j]) {
				recipientIDs = append(recipientIDs, messages[j].GetTo())
				messages[j] = nil
			}
			recipientSlots |= slotBit
		}
		if duplicate := n.copyForAlias(message); duplicate != nil {
			n.sendRaftMessage(duplicate, recipientIDs)
		}
		n.sendRaftMessage(message, recipientIDs)
	}
	clear(messages)
	n.coalescer.messages = messages[:0]
}

func (n *Node) sendRaftMessage(message *raftpb.Message, recipientIDs []uint64) {
	encoded := &consensuspb.RaftMessage{
		Type: int32(message.GetType()), From: message.GetFrom(), To: recipientIDs, Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.GetContext(),
		CanLead: n.election.canLead, RequestsPromotion: n.election.requestsPromotion,
	}
	if isVoteResponse(message.GetType()) {
		encoded.LogTerm, encoded.Commit = n.applied.term, n.applied.index
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		encoded.TermDigests = n.snapshots.termDigests.listFrom(encoded.LogTerm)
		entries := make([]consensuspb.Entry, len(message.Entries))
		encoded.Entries = make([]*consensuspb.Entry, len(entries))
		for i, entry := range message.Entries {
			entries[i].Term, entries[i].Type, entries[i].Data = entry.GetTerm(), int32(entry.GetType()), entry.GetData()
			encoded.Entries[i] = &entries[i]
		}
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		n.trackSentPreVote(encoded)
	case raftpb.MsgHeartbeat:
		encoded.TermDigests = n.snapshots.termDigests.listLatest()
		encoded.LeaseDuration = int64(n.lease.getRequestedDuration())
		// Entries beyond the durable ones may be about to replace what the log returns.
		if encoded.Commit <= n.applied.index {
			encoded.LogTerm, _ = n.log.GetTerm(encoded.Commit)
		}
	case raftpb.MsgVote:
		encoded.CandidateNonce = n.raftNonce
	case raftpb.MsgVoteResp:
		encoded.CandidateNonce, encoded.GrantRemainders = message.GetVote(), n.listGrantRemainders()
	case raftpb.MsgSnap:
		encoded.Snapshot = n.pinSnapshot(message)
		if encoded.Snapshot == nil {
			return
		}
	}
	payload := n.encodeEnvelope(&consensuspb.Envelope{RaftMessage: encoded})
	for _, recipientID := range recipientIDs {
		n.sendPayload(getSlot(recipientID), payload)
	}
}

func (n *Node) encodeEnvelope(envelope *consensuspb.Envelope) []byte {
	envelope.Version, envelope.GroupDigest = protocolVersion, n.groupDigest
	payload, err := envelope.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("consensus: encode message: %v", err))
	}
	return payload
}

// sendPayload drops a message to another Raft ID of this node's own slot, which no process runs.
func (n *Node) sendPayload(slot int, payload []byte) {
	if slot != n.config.Self.Slot {
		n.stage.Send(n.getNodeID(slot), platform.ChannelConsensus, payload)
	}
}

func (n *Node) getNodeID(slot int) platform.NodeID {
	return platform.NodeID{Group: n.config.Self.Group, Slot: slot}
}
