package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// decodeChoice returns the choice at the position of reader in a record, or an empty one for any other field.
func decodeChoice(reader *wire.Reader) *programpb.Choice {
	choice := &programpb.Choice{}
	if reader.Tag != recordChoicesField*wire.TagStride+wire.BytesTag || choice.UnmarshalVTUnsafe(reader.Bytes) != nil {
		choice.Reset()
	}
	return choice
}
