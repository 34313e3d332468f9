package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// CountPossibleFetches returns an upper bound of the fetches that t has issued. It includes all cancelled operations,
// whose kinds are not stored.
func (t *Transaction) CountPossibleFetches() int {
	count := int(t.CancellationCount)
	for _, operation := range t.Pending {
		if IsFetch(operation) {
			count++
		}
	}
	for reader := wire.NewReader(t.Record); reader.Next(); {
		if decodeChoice(&reader).Kind == programpb.OperationKind_OPERATION_KIND_FETCH {
			count++
		}
	}
	return count
}

func decodeChoice(reader *wire.Reader) *programpb.Choice {
	choice := &programpb.Choice{}
	if reader.Tag != recordChoicesField*wire.TagStride+wire.BytesTag || choice.UnmarshalVTUnsafe(reader.Bytes) != nil {
		choice.Reset()
	}
	return choice
}
