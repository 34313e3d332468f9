package engine

import (
	"encoding/binary"
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	// chunkTargetBytes is the size at which a chunk is sealed before the end of its entry.
	chunkTargetBytes = 256 << 10
	// The tags of the fields of enginepb.ChunkContent.
	chunkClockTag    = 1*wire.TagStride + wire.VarintTag
	chunkMessagesTag = 2*wire.TagStride + wire.BytesTag
)

// outgoingChunk holds the encoded messages of the current entry for one group.
type outgoingChunk []byte

// sendMessage queues a message. Messages from one group to another arrive exactly once and in order.
func (s *State) sendMessage(group int, message *groupMessage) {
	if group == s.group {
		s.localQueue.messages = append(s.localQueue.messages, message)
		return
	}
	s.outgoing[group] = message.appendField(s.outgoing[group], chunkMessagesTag)
	if len(s.outgoing[group]) >= chunkTargetBytes {
		s.sealChunk(group)
	}
}

// sendOperationMessage sends a message that only names an operation of a transaction.
func (s *State) sendOperationMessage(
	group int, kind enginepb.GroupMessageKind, transaction uint64, operationID uint32,
) {
	message := s.newGroupMessage(kind, transaction)
	message.operationID = operationID
	s.sendMessage(group, message)
}

type chunkKey [10]byte

func (k *chunkKey) encodeKey(group int, sequence uint64) []byte {
	binary.BigEndian.PutUint16(k[:], uint16(group))
	binary.BigEndian.PutUint64(k[2:], sequence)
	return k[:]
}

func (s *State) sealChunk(group int) {
	if len(s.outgoing[group]) == 0 {
		return
	}
	content := wire.Append(s.outgoing[group], &enginepb.ChunkContent{Clock: s.root.Clock})
	stream := s.root.Streams[group]
	stream.LastSent++
	stream.UnacknowledgedBytes += uint64(len(content))
	var key chunkKey
	s.outbox.Put(key.encodeKey(group, stream.LastSent), content)
	s.outgoing[group] = content[:0]
}

// GetStream returns the position of the streams to and from group. The caller must not modify it.
func (s *State) GetStream(group int) *enginepb.Stream { return s.root.Streams[group] }

// GetChunk returns the content of an unacknowledged chunk, which is valid until the next Apply.
func (s *State) GetChunk(group int, sequence uint64) []byte {
	var key chunkKey
	content, _ := s.outbox.Get(key.encodeKey(group, sequence))
	return content
}

func (s *State) trimOutbox(acknowledgment *enginepb.Acknowledgment) {
	group := int(acknowledgment.Group)
	stream := s.root.Streams[group]
	var key chunkKey
	for stream.LastAcknowledged < min(acknowledgment.Sequence, stream.LastSent) {
		stream.LastAcknowledged++
		stream.UnacknowledgedBytes -= uint64(len(s.GetChunk(group, stream.LastAcknowledged)))
		s.outbox.Delete(key.encodeKey(group, stream.LastAcknowledged))
	}
}

func (s *State) receiveChunk(chunk *enginepb.Chunk) {
	stream := s.root.Streams[chunk.Group]
	if chunk.Sequence != stream.LastReceived+1 {
		return
	}
	stream.LastReceived++
	reader, clock := wire.NewReader(chunk.Content), int64(0)
	for reader.Next() {
		if reader.Tag == chunkClockTag {
			clock = max(clock, int64(reader.Number))
		}
	}
	requireWellFormed(!reader.IsMalformed)
	s.root.Clock = max(s.root.Clock, clock)
	s.decodeMessageBatches(chunk.Content, nil, func(batch []*groupMessage) {
		s.handleGroupMessages(int(chunk.Group), batch)
	})
}

// decodeMessageBatches calls handle for the messages of a chunk's content, which are valid during the call. Unless
// accepts is nil, it selects them by their encoding.
func (s *State) decodeMessageBatches(content []byte, accepts func([]byte) bool, handle func([]*groupMessage)) {
	reader := wire.NewReader(content)
	for isFull := true; isFull; s.scratch.resetMessages() {
		batch := s.scratch.messageBatch[:0]
		for len(batch) < PrefetchBatchSize && reader.Next() {
			if reader.Tag == chunkMessagesTag && (accepts == nil || accepts(reader.Bytes)) {
				batch = append(batch, s.scratch.groupMessages.allocateElement())
				batch[len(batch)-1].decodeFields(reader.Bytes, &s.scratch)
			}
		}
		handle(batch)
		isFull = len(batch) == PrefetchBatchSize
	}
}

func (s *State) handleGroupMessages(source int, messages []*groupMessage) {
	s.prefetchGroupMessages(source, messages)
	for _, message := range messages {
		if s.recordViolation(s.checkGroupMessage(source, message)) {
			continue
		}
		s.handleGroupMessage(source, message)
		s.drainLocalQueue()
		s.releaseRecords()
	}
}

// handleGroupMessage never blocks the stream: a request that has to wait becomes a waiting Hold.
func (s *State) handleGroupMessage(source int, message *groupMessage) {
	if s.handlePositionsMessage(source, message) {
		return
	}
	transaction := newReference(source, message.transaction)
	switch message.kind {
	case kindRequest:
		s.handleRequest(s.modifyOrCreateParticipation(transaction), message.request, s.scratch.decodeCases(message.request),
			s.readTimeout(message), s.readDeadline(message))
		s.reportLongWait(source, message)
	case kindUpdateWait:
		s.updateWait(transaction, message)
	case kindQuarantined:
		s.handleQuarantined(message)
	case kindReturnRequest:
		s.repeatRequest(source, message)
	case kindStart:
		s.handleStart(source, message)
	case kindStarted:
		s.handleStarted(source, message)
	case kindResume:
		s.handleResume(message)
	case kindRelease:
		s.handleRelease(s.modifyParticipation(transaction), message.operationID)
	case kindPrepare:
		s.handlePrepare(transaction, message.effects)
	case kindCommit, kindAbort:
		s.handleOutcome(source, message)
	case kindAnswer:
		s.handleAnswer(source, s.expireOrModifyTransaction(message.transaction), message.choice, message.operationID, message.sequence)
	case kindPrepared:
		s.handlePrepared(source, message)
	case kindAborted:
		s.handleAborted(source, message.transaction)
	case kindSubscribe:
		s.handleSubscribe(source, message.topic)
	case kindUnsubscribe:
		s.handleUnsubscribe(source, message.topic)
	case kindPublication:
		s.handlePublication(source, message.topic)
	case kindExpire:
		s.handleExpire(transaction, message)
	case kindExpired:
		s.handleExpired(source, message.transaction, message.operationID)
	case kindProbeLock:
		s.handleLockProbe(transaction, message.operationID, message.probe)
	case kindProbeHolder:
		s.handleHolderProbe(message.transaction, message.operationID, message.probe)
	case kindCheckCycle:
		s.checkCycle(message.probe)
	case kindCheck:
		s.handleCheck(source, message)
	case kindChecked:
		s.handleChecked(source, message)
	case kindUnprepare:
		s.handleUnprepare(transaction)
	case kindUnprepared:
		s.handleUnprepared(source, message.transaction)
	case kindQueryWaitDepth:
		s.handleWaitDepthQuery(transaction, message.operationID, message.timestamp)
	case kindWaitDepth:
		s.handleWaitDepth(message.transaction, message.operationID, message.timestamp)
	case kindHolderDepth:
		s.handleHolderDepth(source, message)
	case kindConfirmReceipt:
		s.confirmReceipt(s.findParticipation(transaction), message)
	case kindConfirmGrant:
		s.confirmGrant(s.findParticipation(transaction), message.operationID)
	case kindDeadlock:
		s.handleDeadlock(message.transaction, message.operationID)
	case kindQueryRecipient:
		s.handleRecipientQuery(source, message.recipient)
	case kindReportRecipient:
		s.handleRecipientReport(source, message.recipient)
	case kindReject:
		s.handleReject(s.modifyParticipation(transaction), message.operationID)
	default:
		panic(fmt.Sprintf("engine: group %d sent a message of unknown kind %d", source, message.kind))
	}
}
