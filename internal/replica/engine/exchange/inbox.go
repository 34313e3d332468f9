package exchange

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A short message can name a large record, so an entry may lack the budget for all messages of its chunks. The others wait in
// the inbox, and all later chunks of their stream behind them. To the roles, that is a delay in the network.
//
// A chunk in the inbox counts as received, so a snapshot or a backup needs no other copy. It is not acknowledged, so the
// sender's window bounds the inbox. The inbox waits for nothing but later entries, so two groups cannot block each other.

// inbox has the unhandled parts of accepted chunks.
type inbox struct {
	// contents maps a chunkKey to the remaining messages of that chunk.
	contents memory.Table
	chunks   tables.Set[deferredChunk]
	// turns has each group of chunks once, in the order of their next turns.
	turns tables.Set[inboxTurn]
}

type deferredChunk struct{ group, sequence uint64 }

type inboxTurn struct{ position, group uint64 }

// HasDeferredChunks reports whether the inbox has a chunk of any group.
func (s *State) HasDeferredChunks() bool { return s.inbox.chunks.GetCount() > 0 }

// GetLastHandled returns the sequence up to which all messages of the chunks from group have reached their roles.
func (s *State) GetLastHandled(group int) uint64 {
	if first, exists := s.inbox.chunks.SeekKey(uint64(group), 0); exists {
		return first.sequence - 1
	}
	return s.GetStream(group).LastReceived
}

// IsStreamDeferred reports whether the inbox has a chunk of group.
func (s *State) IsStreamDeferred(group int) bool {
	return s.HasDeferredChunks() && s.inbox.chunks.HasKey(uint64(group))
}

// DeferChunk stores the messages of content that follow the first handledCount.
func (s *State) DeferChunk(group int, sequence uint64, content []byte, handledCount int) {
	if !s.IsStreamDeferred(group) {
		s.inbox.turns.Insert(inboxTurn{s.TakeSequence(), uint64(group)})
	}
	reader := wire.NewReader(content)
	for handledCount > 0 && reader.Next() {
		if reader.Tag == ChunkMessagesTag {
			handledCount--
		}
	}
	var key chunkKey
	s.inbox.contents.Put(key.encodeKey(group, sequence), content[reader.End:])
	s.inbox.chunks.Insert(deferredChunk{uint64(group), sequence})
}

// TakeDeferredChunk removes the first chunk of the group whose turn it is. It requires HasDeferredChunks. The caller
// handles or defers each message of content, as after AcceptChunk.
func (s *State) TakeDeferredChunk() (group int, sequence uint64, content []byte) {
	turn, _ := s.inbox.turns.Seek(inboxTurn{})
	first, _ := s.inbox.chunks.SeekKey(turn.group, 0)
	group = int(turn.group)
	var key chunkKey
	content, _ = s.inbox.contents.Get(key.encodeKey(group, first.sequence))
	content = bytes.Clone(content) // The records that its messages create share its memory.
	s.inbox.contents.Delete(key.encodeKey(group, first.sequence))
	s.inbox.chunks.Delete(first)
	s.inbox.turns.Delete(turn)
	if s.IsStreamDeferred(group) {
		s.inbox.turns.Insert(inboxTurn{s.TakeSequence(), turn.group})
	}
	return group, first.sequence, content
}
