package engine

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/wire"
)

const (
	// chunkTargetBytes is the size at which a chunk is sealed before the end of its entry.
	chunkTargetBytes = 256 << 10
	// chunkMessagesField is the field number of ChunkContent.messages.
	chunkMessagesField = 2
)

// outgoingChunk holds the encoded messages of the current entry for one group.
type outgoingChunk []byte

// send queues a message. Messages from one group to another arrive exactly once and in order.
func (s *State) send(group int, message *enginepb.GroupMessage) {
	if group == s.group {
		s.localQueue = append(s.localQueue, message)
		return
	}
	s.outgoing[group] = wire.AppendField(s.outgoing[group], chunkMessagesField, message)
	if len(s.outgoing[group]) >= chunkTargetBytes {
		s.sealChunk(group)
	}
}

func (s *State) drainLocalQueue() {
	for i := 0; i < len(s.localQueue); i++ {
		s.handleGroupMessage(s.group, s.localQueue[i])
	}
	s.localQueue = truncate(s.localQueue)
}

type chunkKey [10]byte

func (k *chunkKey) encode(group int, sequence uint64) []byte {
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
	s.outbox.Put(key.encode(group, stream.LastSent), content)
	s.outgoing[group] = content[:0]
}

// GetStream returns the position of the streams to and from group. The caller must not modify it.
func (s *State) GetStream(group int) *enginepb.Stream { return s.root.Streams[group] }

// GetChunk returns the content of an unacknowledged chunk, which is valid until the next Apply.
func (s *State) GetChunk(group int, sequence uint64) []byte {
	var key chunkKey
	content, _ := s.outbox.Get(key.encode(group, sequence))
	return content
}

func (s *State) trimOutbox(acknowledgment *enginepb.Acknowledgment) {
	group := int(acknowledgment.Group)
	stream := s.root.Streams[group]
	var key chunkKey
	for stream.LastAcknowledged < min(acknowledgment.Sequence, stream.LastSent) {
		stream.LastAcknowledged++
		stream.UnacknowledgedBytes -= uint64(len(s.GetChunk(group, stream.LastAcknowledged)))
		s.outbox.Delete(key.encode(group, stream.LastAcknowledged))
	}
}

func (s *State) receiveChunk(chunk *enginepb.Chunk) {
	stream := s.root.Streams[chunk.Group]
	if chunk.Sequence != stream.LastReceived+1 {
		return
	}
	stream.LastReceived++
	messages, clock := s.decodeChunk(chunk.Content)
	s.root.Clock = max(s.root.Clock, clock)
	source := int(chunk.Group)
	applyPrefetched(s, messages,
		func(batch []*enginepb.GroupMessage) { s.prefetchGroupMessages(source, batch) },
		func(message *enginepb.GroupMessage) { s.handleGroupMessage(source, message) })
}

// decodeChunk decodes what sealChunk wrote into scratch memory: the messages, and then the clock.
func (s *State) decodeChunk(content []byte) ([]*enginepb.GroupMessage, int64) {
	messages := s.scratch.chunkMessages[:0]
	for {
		field, _, tagLength := protowire.ConsumeTag(content)
		if field != chunkMessagesField {
			break
		}
		encoded, length := protowire.ConsumeBytes(content[tagLength:])
		requireDecoded(protowire.ParseError(length))
		messages = append(messages, s.scratch.groupMessages.allocate())
		decode(encoded, messages[len(messages)-1])
		content = content[tagLength+length:]
	}
	s.scratch.chunkMessages = messages
	var rest enginepb.ChunkContent
	requireDecoded(rest.UnmarshalVTUnsafe(content))
	return messages, rest.Clock
}

// The kinds of group messages.
const (
	kindRequest     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REQUEST
	kindRelease     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_RELEASE
	kindPrepare     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARE
	kindCommit      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_COMMIT
	kindAbort       = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORT
	kindAnswer      = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ANSWER
	kindPrepared    = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PREPARED
	kindAborted     = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_ABORTED
	kindSubscribe   = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE
	kindUnsubscribe = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_UNSUBSCRIBE
	kindPublication = enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_PUBLICATION
)

// handleGroupMessage never blocks the stream: a request that has to wait becomes a waiting Hold.
func (s *State) handleGroupMessage(source int, message *enginepb.GroupMessage) {
	transaction := newReference(source, message.Transaction)
	switch message.Kind {
	case kindRequest:
		s.handleRequest(transaction, message.Operation)
	case kindRelease:
		s.handleRelease(transaction, message.OperationId)
	case kindPrepare:
		s.handlePrepare(transaction, message.Effects)
	case kindCommit:
		s.handleCommit(transaction, message.Timestamp)
	case kindAbort:
		s.handleAbort(transaction)
	case kindAnswer:
		s.handleAnswer(source, message.Transaction, message.Choice)
	case kindPrepared:
		s.handlePrepared(source, message)
	case kindAborted:
		s.handleAborted(source, message.Transaction)
	case kindSubscribe:
		s.handleSubscribe(source, message.Topic)
	case kindUnsubscribe:
		s.handleUnsubscribe(source, message.Topic)
	case kindPublication:
		s.handlePublication(message.Topic)
	default:
		panic(fmt.Sprintf("engine: group %d sent a message of unknown kind %d", source, message.Kind))
	}
}
