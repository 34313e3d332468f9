package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
)

// The functions of this file start background reads of the records on disk that commands will probably use. None of them
// affects a result, and each accepts malformed input.

// The tags of enginepb.Entry.Chunks, of two fields of enginepb.Chunk, and of enginepb.MessageContent.Address.
const (
	entryChunksTag    = 11*wire.TagStride + wire.BytesTag
	chunkGroupTag     = 1*wire.TagStride + wire.VarintTag
	chunkContentTag   = 3*wire.TagStride + wire.BytesTag
	contentAddressTag = 1*wire.TagStride + wire.BytesTag
)

// CanReadAhead reports whether the functions of this file may have an effect.
func (s *State) CanReadAhead() bool { return s.cells.CanReadAhead() }

// ReadAheadEntry covers the client messages and the chunks of an encoded entry, which need not be the next one.
func (s *State) ReadAheadEntry(encoded []byte) {
	if !s.CanReadAhead() {
		return
	}
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case entryMessagesTag:
			s.channel.AddMatchReadAhead(findField(findField(reader.Bytes, clientMessageContentTag).Bytes, contentAddressTag).Bytes)
		case entryChunksTag:
			// The rows are read in the order of their use.
			s.channel.ResolveReadAhead()
			s.addChunkReadAhead(int(findField(reader.Bytes, chunkGroupTag).Number), findField(reader.Bytes, chunkContentTag).Bytes)
		}
	}
	s.startReadAhead()
}

// ReadAheadReceivers prepares for PredictReceivers.
func (s *State) ReadAheadReceivers(messages []*enginepb.Message) {
	if !s.CanReadAhead() {
		return
	}
	for _, message := range messages {
		s.channel.AddMatchReadAhead(message.Content.GetAddress())
	}
	s.startReadAhead()
}

// ReadAheadAnswers prepares for PredictAnswers.
func (s *State) ReadAheadAnswers(chunkContents [][]byte) {
	if !s.CanReadAhead() {
		return
	}
	for _, content := range chunkContents {
		for kind, number := range exchange.VisitSubjects(content) {
			if kind == exchange.KindAnswer {
				s.home.AddReadAhead(number)
			}
		}
	}
	s.startReadAhead()
}

func (s *State) addChunkReadAhead(source int, content []byte) {
	for kind, number := range exchange.VisitSubjects(content) {
		switch kind {
		case exchange.KindPrepare, exchange.KindCommit, exchange.KindDirectCommit, exchange.KindAbort:
			s.holds.AddReadAhead(core.NewReference(source, number))
		case exchange.KindAnswer:
			s.home.AddReadAhead(number)
		default:
		}
	}
}

func (s *State) startReadAhead() {
	s.channel.ResolveReadAhead()
	s.cells.StartReadAhead()
}

// findField returns a reader at the first field with the given tag, or the zero value.
func findField(encoded []byte, tag uint64) (found wire.Reader) {
	reader := wire.NewReader(encoded)
	for reader.Next() {
		if reader.Tag == tag {
			return reader
		}
	}
	return found
}
