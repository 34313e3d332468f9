package progress

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// recordChoicesField is the field number of Record.choices.
const recordChoicesField = 1

// AppendAnswer appends the answer to a pending operation to record. It completes choice with the operation's kind
// and digest.
func AppendAnswer(record []byte, operation *enginepb.PendingOperation, choice *programpb.Choice) []byte {
	choice.Kind, choice.Digest, choice.FetchId = operation.Kind, operation.Digest, operation.FetchId
	choice.KeyHasDigest, choice.KeyReplacementCount = operation.Fetch.GetKeyHasDigest(), operation.Fetch.GetKeyReplacementCount()
	choice.ResolutionId = cmp.Or(choice.ResolutionId, operation.Fetch.GetSendCallId())
	requestID := choice.Operation
	choice.Operation = GetOperationID(requestID)
	record = AppendChoice(record, choice)
	choice.Operation = requestID
	return record
}

// AppendChoice appends a choice that has the kind and the digest of its operation to record.
func AppendChoice(record []byte, choice *programpb.Choice) []byte {
	return wire.AppendField(record, recordChoicesField, choice)
}

// DecodeChoice returns the choice at the position of reader in a record, or an empty one for any other field.
func DecodeChoice(reader *wire.Reader) *programpb.Choice {
	choice := &programpb.Choice{}
	if reader.Tag != recordChoicesField*wire.TagStride+wire.BytesTag || choice.UnmarshalVTUnsafe(reader.Bytes) != nil {
		choice.Reset()
	}
	return choice
}
