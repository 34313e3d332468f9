package version2

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	// chunkTargetBytes is the size at which a chunk is sealed before the end of its entry.
	chunkTargetBytes = 256 << 10
	// The tags of the fields of version2pb.ChunkContent.
	chunkClockTag    = 1*wire.TagStride + wire.VarintTag
	chunkMessagesTag = 2*wire.TagStride + wire.BytesTag
)

// outgoingChunk holds the encoded messages of the current entry for one group.
type outgoingChunk []byte

// sendMessage queues a message. Messages from one group to another arrive exactly once and in order.
func (s *State) sendMessage(group int, message *groupMessage) {
	if group == s.group {
		s.localQueue = append(s.localQueue, message)
		return
	}
	s.outgoing[group] = message.appendField(s.outgoing[group], chunkMessagesTag)
	if len(s.outgoing[group]) >= chunkTargetBytes {
		s.sealChunk(group)
	}
}

func (s *State) drainLocalQueue() {
	for i := 0; i < len(s.localQueue); i++ {
		s.handleGroupMessage(s.group, s.localQueue[i])
	}
	s.localQueue = s.localQueue[:0]
}

type chunkKey [10]byte

func (k *chunkKey) encodeKey(group int, sequence uint64) []byte {
	binary.BigEndian.PutUint16(k[:], uint16(group))
	binary.BigEndian.PutUint64(k[2:], sequence)
	return k[:]
}

func (k chunkKey) decodeKey() (group int, sequence uint64) {
	return int(binary.BigEndian.Uint16(k[:])), binary.BigEndian.Uint64(k[2:])
}

func (s *State) sealChunk(group int) {
	if len(s.outgoing[group]) == 0 {
		return
	}
	content := wire.Append(s.outgoing[group], &version2pb.ChunkContent{Clock: s.root.Clock})
	stream := s.root.Streams[group]
	stream.LastSent++
	stream.UnacknowledgedBytes += uint64(len(content))
	var key chunkKey
	s.outbox.Put(key.encodeKey(group, stream.LastSent), content)
	s.outgoing[group] = content[:0]
}

func (s *State) trimOutbox(acknowledgment *version2pb.Acknowledgment) {
	group := int(acknowledgment.Group)
	stream := s.root.Streams[group]
	var key chunkKey
	for stream.LastAcknowledged < min(acknowledgment.Sequence, stream.LastSent) {
		stream.LastAcknowledged++
		content, _ := s.outbox.Get(key.encodeKey(group, stream.LastAcknowledged))
		stream.UnacknowledgedBytes -= uint64(len(content))
		s.outbox.Delete(key.encodeKey(group, stream.LastAcknowledged))
	}
}

func (s *State) receiveChunk(chunk *version2pb.Chunk) {
	stream := s.root.Streams[chunk.Group]
	if chunk.Sequence != stream.LastReceived+1 {
		return
	}
	stream.LastReceived++
	reader := wire.NewReader(chunk.Content)
	for reader.Next() {
		if reader.Tag == chunkClockTag {
			s.root.Clock = max(s.root.Clock, int64(reader.Number))
		}
	}
	requireWellFormed(!reader.IsMalformed)
	for message := range decodeChunkMessages(chunk) {
		s.handleGroupMessage(int(chunk.Group), message)
		s.drainLocalQueue()
	}
}

func decodeChunkMessages(chunk *version2pb.Chunk) iter.Seq[*groupMessage] {
	return func(yield func(*groupMessage) bool) {
		for reader := wire.NewReader(chunk.Content); reader.Next(); {
			if reader.Tag != chunkMessagesTag {
				continue
			}
			message := &groupMessage{}
			message.decodeFields(reader.Bytes)
			if !yield(message) {
				return
			}
		}
	}
}

// handleGroupMessage never blocks the stream: a request that has to wait becomes a waiting Hold.
func (s *State) handleGroupMessage(source int, message *groupMessage) {
	transaction := newReference(source, message.transaction)
	switch message.kind {
	case kindRequest:
		s.handleRequest(transaction, message.request)
	case kindRelease:
		s.handleRelease(transaction, message.operationID)
	case kindPrepare:
		s.handlePrepare(transaction, message.effects)
	case kindCommit:
		s.handleCommit(transaction, message.timestamp)
	case kindAbort:
		s.handleAbort(transaction)
	case kindAnswer:
		s.handleAnswer(source, message.transaction, message.choice)
	case kindPrepared:
		s.handlePrepared(source, message)
	case kindAborted:
		s.handleAborted(source, message.transaction)
	case kindSubscribe:
		s.handleSubscribe(source, message.topic)
	case kindUnsubscribe:
		s.handleUnsubscribe(source, message.topic)
	case kindPublication:
		s.handlePublication(message.topic)
	default:
		panic(fmt.Sprintf("version2: group %d sent a message of unknown kind %d", source, message.kind))
	}
}
