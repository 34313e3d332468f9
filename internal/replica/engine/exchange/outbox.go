package exchange

import (
	"encoding/binary"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

const (
	// chunkTargetBytes is the size at which a chunk is sealed before the end of its entry.
	chunkTargetBytes = 256 << 10
	// The tags of the fields of enginepb.ChunkContent.
	chunkClockTag          = 1*wire.TagStride + wire.VarintTag
	ChunkMessagesTag       = 2*wire.TagStride + wire.BytesTag
	chunkFragmentTag       = 3*wire.TagStride + wire.BytesTag
	chunkIsLastFragmentTag = 4*wire.TagStride + wire.VarintTag
)

// outgoingChunk holds the encoded messages of the current entry for one group.
type outgoingChunk []byte

// SendMessage queues a message. Messages from one group to another arrive exactly once and in order.
func (s *State) SendMessage(group int, message *Message) {
	if s.listed.GetCount() > 0 && s.divertMessage(group, message) {
		return
	}
	if group == s.Group {
		s.localMessages = append(s.localMessages, message)
		return
	}
	if s.batch.timestamp != 0 {
		s.endBatch()
	}
	offset := len(s.outgoing[group])
	s.outgoing[group] = message.appendField(s.outgoing[group], ChunkMessagesTag)
	if len(s.outgoing[group])-offset > maxUnfragmentedBytes {
		s.sealFragments(group, offset)
	} else if len(s.outgoing[group]) >= chunkTargetBytes {
		s.sealChunk(group)
	}
}

// SendOperationMessage sends a message that only names an operation of a transaction.
func (s *State) SendOperationMessage(
	group int, kind enginepb.GroupMessageKind, transaction uint64, operationID uint32,
) {
	message := s.NewMessage(kind, transaction)
	message.OperationID = operationID
	s.SendMessage(group, message)
}

type chunkKey [10]byte

func (k *chunkKey) encodeKey(group int, sequence uint64) []byte {
	binary.BigEndian.PutUint16(k[:], uint16(group))
	binary.BigEndian.PutUint64(k[2:], sequence)
	return k[:]
}

func (s *State) sealChunk(group int) {
	if len(s.outgoing[group]) == 0 || s.ShardMap.IsRemoved(group) {
		s.outgoing[group] = s.outgoing[group][:0]
		return
	}
	content := wire.Append(s.outgoing[group], &enginepb.ChunkContent{Clock: s.Root.Clock})
	stream := s.Root.Streams[group]
	stream.LastSent++
	stream.UnacknowledgedBytes += uint64(len(content))
	var key chunkKey
	s.outbox.Put(key.encodeKey(group, stream.LastSent), content)
	s.outgoing[group] = content[:0]
}

// GetStream returns the position of the streams to and from group. The caller must not modify it.
func (s *State) GetStream(group int) *enginepb.Stream {
	if group >= len(s.Root.Streams) {
		return &enginepb.Stream{} // The group is about to be added.
	}
	return s.Root.Streams[group]
}

// GetChunk returns the content of an unacknowledged chunk, which is valid until the next Apply.
func (s *State) GetChunk(group int, sequence uint64) []byte {
	var key chunkKey
	content, _ := s.outbox.Get(key.encodeKey(group, sequence))
	return content
}

// TrimOutbox deletes the acknowledged chunks.
func (s *State) TrimOutbox(acknowledgment *enginepb.Acknowledgment) {
	group := int(acknowledgment.Group)
	stream := s.Root.Streams[group]
	var key chunkKey
	for stream.LastAcknowledged < min(acknowledgment.Sequence, stream.LastSent) {
		stream.LastAcknowledged++
		stream.UnacknowledgedBytes -= uint64(len(s.GetChunk(group, stream.LastAcknowledged)))
		s.outbox.Delete(key.encodeKey(group, stream.LastAcknowledged))
	}
}

// AcceptChunk returns nil unless chunk is the next of its stream. It then advances the stream and the clock, and returns the
// content for DecodeMessageBatches. The caller must handle every COMMIT of it in this entry, or defer it by DeferChunk or as a
// tasks.RemoteOutcome.
func (s *State) AcceptChunk(chunk *enginepb.Chunk) (content []byte) {
	stream := s.Root.Streams[chunk.Group]
	if chunk.Sequence != stream.LastReceived+1 {
		return nil
	}
	stream.LastReceived++
	content = chunk.Content
	reader := wire.NewReader(chunk.Content)
	for reader.Next() {
		switch reader.Tag {
		case chunkClockTag:
			s.Root.Clock = max(s.Root.Clock, int64(reader.Number))
			stream.ReceivedClock = int64(reader.Number)
		case chunkFragmentTag:
			var key chunkKey
			s.fragments.Put(key.encodeKey(int(chunk.Group), chunk.Sequence), reader.Bytes)
		case chunkIsLastFragmentTag:
			content = s.takeFragments(int(chunk.Group))
		}
	}
	tables.RequireWellFormed(!reader.IsMalformed)
	return content
}

// DecodeMessageBatches calls handle for the messages of a chunk's content, which are valid during the call. Unless
// accepts is nil, it selects them by their encoding. A HANDOVER ends its batch, so its handler may finish commands.
func (s *State) DecodeMessageBatches(content []byte, accepts func([]byte) bool, handle func([]*Message)) {
	reader := wire.NewReader(content)
	for isFull := true; isFull; s.ResetMessages() {
		batch := s.messageBatch[:0]
		for isFull = false; !isFull && reader.Next(); {
			if reader.Tag == ChunkMessagesTag && (accepts == nil || accepts(reader.Bytes)) {
				batch = append(batch, s.messages.AllocateElement())
				batch[len(batch)-1].DecodeFields(reader.Bytes, s)
				isFull = len(batch) == tables.PrefetchBatchSize || batch[len(batch)-1].Kind == KindHandover
			}
		}
		handle(batch)
	}
}

// SealChunks adds the messages of the entry to the outbox.
func (s *State) SealChunks() {
	s.endBatch()
	for group := range s.outgoing {
		s.sealChunk(group)
	}
}

// GetOutboxBytes returns the size of the unacknowledged chunks.
func (s *State) GetOutboxBytes() int { return s.outbox.GetLiveByteCount() }
