package exchange

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The receiver logs each chunk in one entry, but the messages of a move have no size limit. Such a message travels as fragments
// in consecutive chunks, and the receiver handles it with the last one.
const (
	// maxUnfragmentedBytes exceeds every message of a transaction, which has the requests or effects of one step, or one value.
	// Those must stay whole, because a replica loads the values that it finds in the chunks of an entry before it applies that.
	maxUnfragmentedBytes = 4 << 20
	// MaxChunkBytes bounds the content of a chunk.
	MaxChunkBytes = chunkTargetBytes + maxUnfragmentedBytes + 16
)

// sealFragments seals the outgoing messages for group. The last of them begins at offset, and is fragmented.
func (s *State) sealFragments(group, offset int) {
	remaining := s.outgoing[group][offset:]
	s.outgoing[group] = bytes.Clone(s.outgoing[group][:offset])
	s.sealChunk(group)
	for fragment := range slices.Chunk(remaining, chunkTargetBytes) {
		remaining = remaining[len(fragment):]
		s.outgoing[group] = wire.Append(s.outgoing[group], &enginepb.ChunkContent{Fragment: fragment, IsLastFragment: len(remaining) == 0})
		s.sealChunk(group)
	}
}

// takeFragments deletes the stored fragments from group, which end with its last accepted chunk, and returns their concatenation.
func (s *State) takeFragments(group int) []byte {
	var fragments [][]byte
	var key chunkKey
	for sequence := s.Root.Streams[group].LastReceived; ; sequence-- {
		fragment, exists := s.fragments.Get(key.encodeKey(group, sequence))
		if !exists {
			slices.Reverse(fragments)
			return bytes.Join(fragments, nil)
		}
		fragments = append(fragments, bytes.Clone(fragment))
		s.fragments.Delete(key.encodeKey(group, sequence))
	}
}
