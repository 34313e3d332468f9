package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A log has the numbers of outgoing chunks only in acknowledgments. An ANSWER with a lost value was shorter than its
// replay, so the replay of its entry can seal more chunks, and give every later one a higher number. The receiver would
// apply the last ones again.
//
// A reply proves that its request has arrived, and a leader logs the acknowledgment of a frame no later than its chunks.
// A reply to a message in the outbox therefore occurs only with such numbers, and gives a lower bound of their offset.
// The sender then erases the messages up to that request, and lowers the numbers unless it may have used them. It sends
// the remaining messages as they are, and the receiver skips those that it has; see isRepeatedMessage.

// outboxReplay is the state of that repair for one receiving group.
type outboxReplay struct {
	// maxOffset is an upper bound of the difference between Stream.LastSent and its value on the other release. The next
	// two fields are valid unless it is zero.
	maxOffset uint64
	// term is the Raft term of the first entry that has contributed to maxOffset, and lastSplitSequence the last chunk of
	// the last entry with several chunks.
	term, lastSplitSequence uint64

	// chunkCount is the number of chunks of the present entry. Without its suspect values, the entry would have sealed
	// minChunkCount chunks, and minOpenBytes would follow them.
	chunkCount, minChunkCount uint64
	minOpenBytes              int
	// entryBytes is the size of its messages, and excessBytes what longer misreads may have added.
	entryBytes, excessBytes int

	// termChunkCount is the number of chunks that entries of lastSealTerm have sealed since the last Load.
	lastSealTerm, termChunkCount uint64

	// positions locates the requests in the chunks up to lastIndexedSequence. expectedReplies has its keys in order.
	positions           map[messageKey]outboxPosition
	expectedReplies     []messageKey
	lastIndexedSequence uint64
}

// messageKey identifies a message of the two-phase commit within its stream.
type messageKey struct {
	kind        enginepb.GroupMessageKind
	transaction uint64
}

type outboxPosition struct {
	sequence uint64
	// messageCount includes the request and the messages before it in its chunk.
	messageCount  int
	isLastInChunk bool
}

// replyKinds has the messages that a transaction sends once, and the reply that nothing else causes.
var replyKinds = map[enginepb.GroupMessageKind]enginepb.GroupMessageKind{
	kindPrepare: kindPrepared, kindPrepared: kindCommit, kindAbort: kindAborted,
}

// visitMessageKeys yields the key of each message in the content of a chunk.
func visitMessageKeys(content []byte) iter.Seq[messageKey] {
	return func(yield func(messageKey) bool) {
		for messages := wire.NewReader(content); messages.Next(); {
			if messages.Tag != chunkMessagesTag {
				continue
			}
			var key messageKey
			for fields := wire.NewReader(messages.Bytes); fields.Next(); {
				switch fields.Tag {
				case messageKindTag:
					key.kind = enginepb.GroupMessageKind(fields.Number)
				case messageTransactionTag:
					key.transaction = fields.Number
				}
			}
			if !yield(key) {
				return
			}
		}
	}
}

// observeSentMessage is called for a message to another group, whose encoding has byteCount bytes.
func (s *State) observeSentMessage(group int, message *groupMessage, byteCount int) {
	tracker := s.getLostValueTracker()
	if tracker == nil {
		return
	}
	o := &tracker.outboxes[group]
	o.entryBytes += byteCount
	if choice := message.choice; choice != nil && tracker.isSuspectValue(choice.Value) {
		o.excessBytes += tracker.getExcessBytes(choice.Value)
		value := choice.Value
		choice.Value = nil
		byteCount = len(message.encodeStored())
		choice.Value = value
	}
	o.minOpenBytes += byteCount
	if o.minOpenBytes >= chunkTargetBytes {
		o.minChunkCount, o.minOpenBytes = o.minChunkCount+1, 0
	}
}

func (s *State) observeSealedChunk(group int) {
	if tracker := s.getLostValueTracker(); tracker != nil {
		o := &tracker.outboxes[group]
		if o.lastSealTerm != tracker.term {
			o.lastSealTerm, o.termChunkCount = tracker.term, 0
		}
		o.chunkCount++
		o.termChunkCount++
	}
}

// updateChunkOffsets is called after an entry has sealed its last chunks.
func (s *State) updateChunkOffsets() {
	tracker := s.getLostValueTracker()
	if tracker == nil {
		return
	}
	for group, stream := range s.root.Streams {
		o := &tracker.outboxes[group]
		if o.maxOffset == 0 {
			o.term = tracker.term
			o.clearIndex()
		}
		if o.chunkCount > 1 {
			o.maxOffset += o.chunkCount - o.minChunkCount - uint64(min(o.minOpenBytes, 1))
			o.lastSplitSequence = stream.LastSent
		}
		if o.excessBytes > 0 && o.entryBytes+o.excessBytes >= chunkTargetBytes {
			tracker.unprovenCause = fmt.Sprintf("the number of chunks for group %d", group)
		}
		o.chunkCount, o.minChunkCount, o.minOpenBytes, o.entryBytes, o.excessBytes = 0, 0, 0, 0, 0
	}
}

// checkAcknowledgment stops a replica whose replay has sealed too few chunks, as after a misread of a longer value. No
// leader logs an acknowledgment above its Stream.LastSent.
func (s *State) checkAcknowledgment(acknowledgment *enginepb.Acknowledgment) {
	tracker := s.getLostValueTracker()
	if tracker == nil {
		return
	}
	o, lastSent := &tracker.outboxes[acknowledgment.Group], s.root.Streams[acknowledgment.Group].LastSent
	if acknowledgment.Sequence > lastSent {
		s.failAssertion("the log acknowledges chunk %d of %d, so %s", acknowledgment.Sequence, lastSent,
			describeUnknownChunks(int(acknowledgment.Group)))
		return
	}
	o.maxOffset = min(o.maxOffset, lastSent-acknowledgment.Sequence)
}

func describeUnknownChunks(group int) string {
	return fmt.Sprintf("this replica cannot derive the chunks that it has exchanged with group %d; restore a backup, and %s",
		group, LostMapValuesRemedy)
}

// reconcileOutbox removes the messages whose arrival is proven by a reply in content, which comes from group.
func (s *State) reconcileOutbox(group int, content []byte) {
	tracker := s.getLostValueTracker()
	if tracker == nil || tracker.outboxes[group].maxOffset == 0 {
		return
	}
	o, stream := &tracker.outboxes[group], s.root.Streams[group]
	o.updateIndex(s, group)
	var last outboxPosition
	for key := range visitMessageKeys(content) {
		if position := o.positions[key]; cmp.Or(cmp.Compare(position.sequence, last.sequence), position.messageCount-last.messageCount) > 0 {
			last = position
		}
	}
	if last.sequence == 0 {
		return
	}
	tracker.isDamaged, tracker.isSuspect = true, true
	s.eraseMessages(group, last)
	o.clearIndex()
	offset := last.sequence - stream.LastAcknowledged
	// The chunk of the other release may have ended before the remaining messages.
	if !last.isLastInChunk && last.sequence <= o.lastSplitSequence {
		offset--
	}
	// A later leader may run this release, and may have sent the chunks with their present numbers. That is
	// excluded if a request is from its own term: no other leader has sent it, so this one gave it a lower number.
	hasRequestOfTerm := o.lastSealTerm == tracker.term && stream.LastSent-last.sequence < o.termChunkCount
	if o.term != tracker.term && !hasRequestOfTerm || offset == 0 || offset > o.maxOffset {
		return
	}
	s.renumberOutbox(group, offset)
	o.maxOffset, o.lastSplitSequence = o.maxOffset-offset, o.lastSplitSequence-offset
}

// eraseMessages removes the messages up to last from the outbox for group. The chunks keep their numbers and clocks.
func (s *State) eraseMessages(group int, last outboxPosition) {
	var key chunkKey
	stream := s.root.Streams[group]
	for sequence := stream.LastAcknowledged + 1; sequence <= last.sequence; sequence++ {
		content, erasedBytes := s.GetChunk(group, sequence), 0
		reader := wire.NewReader(content)
		for count := 0; (sequence < last.sequence || count < last.messageCount) && reader.Next() && reader.Tag == chunkMessagesTag; count++ {
			erasedBytes = reader.End
		}
		stream.UnacknowledgedBytes -= uint64(erasedBytes)
		s.encodeBuffer = append(s.encodeBuffer[:0], content[erasedBytes:]...)
		s.outbox.Delete(key.encodeKey(group, sequence))
		s.outbox.Put(key.encodeKey(group, sequence), s.encodeBuffer)
	}
}

// renumberOutbox deletes the first offset chunks for group, and lowers the numbers of the others by offset.
func (s *State) renumberOutbox(group int, offset uint64) {
	var key chunkKey
	stream := s.root.Streams[group]
	for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
		if sequence <= stream.LastAcknowledged+offset {
			stream.UnacknowledgedBytes -= uint64(len(s.GetChunk(group, sequence)))
		}
		s.outbox.Delete(key.encodeKey(group, sequence))
		if sequence+offset <= stream.LastSent {
			s.encodeBuffer = append(s.encodeBuffer[:0], s.GetChunk(group, sequence+offset)...)
			s.outbox.Put(key.encodeKey(group, sequence), s.encodeBuffer)
		}
	}
	stream.LastSent -= offset
}

func (o *outboxReplay) clearIndex() {
	o.positions, o.expectedReplies, o.lastIndexedSequence = nil, nil, 0
}

// updateIndex makes o.positions cover exactly the outbox for group.
func (o *outboxReplay) updateIndex(s *State, group int) {
	stream := s.root.Streams[group]
	for len(o.expectedReplies) > 0 && o.positions[o.expectedReplies[0]].sequence <= stream.LastAcknowledged {
		delete(o.positions, o.expectedReplies[0])
		o.expectedReplies = o.expectedReplies[1:]
	}
	if o.positions == nil {
		o.positions = map[messageKey]outboxPosition{}
	}
	for sequence := max(o.lastIndexedSequence, stream.LastAcknowledged) + 1; sequence <= stream.LastSent; sequence++ {
		var reply messageKey
		var hasReply bool
		position := outboxPosition{sequence: sequence}
		for key := range visitMessageKeys(s.GetChunk(group, sequence)) {
			position.messageCount++
			reply.transaction = key.transaction
			reply.kind, hasReply = replyKinds[key.kind]
			if hasReply {
				o.positions[reply], o.expectedReplies = position, append(o.expectedReplies, reply)
			}
		}
		if hasReply {
			position.isLastInChunk = true
			o.positions[reply] = position
		}
	}
	o.lastIndexedSequence = stream.LastSent
}

// HasUncertainChunkNumbers reports whether a replica that has replayed the log from another snapshot may have lower
// numbers for the chunks of the outbox.
func (s *State) HasUncertainChunkNumbers() bool {
	tracker := s.getLostValueTracker()
	return tracker != nil && slices.ContainsFunc(tracker.outboxes, func(o outboxReplay) bool { return o.maxOffset > 0 })
}

// MayRepeatMessages reports whether the other release may have sent a message of the outbox for group under a lower
// number.
func (s *State) MayRepeatMessages(group int) bool {
	if tracker := s.getLostValueTracker(); tracker != nil {
		return tracker.outboxes[group].maxOffset > 0
	}
	stream := s.root.Streams[group]
	return stream.LastAcknowledged < stream.LastVersion3Sequence
}

// markVersion3Chunks is called when a raise or a restore ends format version 3. MayRepeatMessages is then true until the
// present outbox is acknowledged, because maxOffset is neither replicated nor part of a backup.
func (s *State) markVersion3Chunks() {
	for _, stream := range s.root.Streams {
		if stream.LastAcknowledged < stream.LastSent {
			stream.LastVersion3Sequence = stream.LastSent
		}
	}
}

// CopyChunkContent returns the content that a leader sends for an unacknowledged chunk. If the chunk may repeat
// messages, it omits each RESERVE whose refusal is recorded: the receiver keeps no hold for it, and could grant it now.
// With correct chunk numbers there is none, because the acknowledgment of a request precedes its answer.
func (s *State) CopyChunkContent(group int, sequence uint64) []byte {
	content := s.GetChunk(group, sequence)
	if !s.MayRepeatMessages(group) {
		return bytes.Clone(content)
	}
	copied, refusals := make([]byte, 0, len(content)), map[uint64]map[uint32]bool{}
	for reader := wire.NewReader(content); reader.Next(); {
		var message enginepb.GroupMessage
		if reader.Tag == chunkMessagesTag && message.UnmarshalVTUnsafe(reader.Bytes) == nil &&
			message.Kind == kindRequest && message.Operation.GetKind() == operationReserve {
			if refusals[message.Transaction] == nil {
				refusals[message.Transaction] = s.findRefusedReservations(message.Transaction)
			}
			if refusals[message.Transaction][message.Operation.Id] {
				continue
			}
		}
		copied = append(copied, content[reader.Start:reader.End]...)
	}
	return copied
}

// findRefusedReservations returns the set of operation IDs of a transaction that were refused and are not pending again.
func (s *State) findRefusedReservations(number uint64) map[uint32]bool {
	operationIDs := map[uint32]bool{}
	if t := s.FindTransaction(number); t != nil {
		for reader := wire.NewReader(t.Record); reader.Next(); {
			choice := decodeChoice(&reader)
			if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS && t.FindPending(choice.Operation) == nil {
				operationIDs[choice.Operation] = true
			}
		}
	}
	return operationIDs
}
