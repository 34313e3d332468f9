package exchange

import (
	"iter"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// VisitSubjects returns an iterator over the kind and the transaction number of each message in a chunk's content that begins
// with those two fields. It decodes nothing else, and ends at malformed input.
func VisitSubjects(content []byte) iter.Seq2[enginepb.GroupMessageKind, uint64] {
	return func(yield func(enginepb.GroupMessageKind, uint64) bool) {
		reader := wire.NewReader(content)
		for reader.Next() {
			fields := wire.NewReader(reader.Bytes)
			if reader.Tag != ChunkMessagesTag || !fields.Next() || fields.Tag != messageKindTag {
				continue
			}
			kind := enginepb.GroupMessageKind(fields.Number)
			if fields.Next() && fields.Tag == messageTransactionTag && !yield(kind, fields.Number) {
				return
			}
		}
	}
}
