package version2

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The tags of the fields of programpb.Step and programpb.Completion.
const (
	stepOperationsTag           = 1*wire.TagStride + wire.BytesTag
	stepCancelledTag            = 2*wire.TagStride + wire.BytesTag
	stepCancellationDisabledTag = 3*wire.TagStride + wire.VarintTag
	stepCompletionTag           = 4*wire.TagStride + wire.BytesTag
	stepDiagnosticTag           = 5*wire.TagStride + wire.BytesTag
	stepHeldTag                 = 6*wire.TagStride + wire.VarintTag

	completionErrorCodeTag    = 1*wire.TagStride + wire.BytesTag
	completionErrorMessageTag = 2*wire.TagStride + wire.BytesTag
	completionResultTag       = 3*wire.TagStride + wire.BytesTag
	completionEffectsTag      = 4*wire.TagStride + wire.BytesTag
)

// progress is a view of a programpb.Step and of its completion. It is the only input of Apply that user code
// has produced, so decodeFields checks all of it, and the views of its parts cannot fail later.
type progress struct {
	isMalformed, isCompletionMalformed bool
	cancellationDisabled, held         bool
	operations                         []operation
	cancelledOperations                []uint32
	completion, diagnostic             []byte

	errorCode, errorMessage, result []byte
	effects                         []effect
}

// decodeFields reuses the lists of p.
func (p *progress) decodeFields(encoded []byte) {
	*p = progress{operations: p.operations[:0], cancelledOperations: p.cancelledOperations[:0], effects: p.effects[:0]}
	reader := wire.NewReader(encoded)
	for !p.isMalformed && reader.Next() {
		switch reader.Tag {
		case stepOperationsTag:
			p.decodeOperation(reader.Bytes)
		case stepCancelledTag:
			p.decodeCancelledOperations(reader.Bytes)
		case stepCancellationDisabledTag:
			p.cancellationDisabled = reader.Number != 0
		case stepCompletionTag:
			p.completion = reader.Bytes
		case stepDiagnosticTag:
			p.diagnostic = reader.Bytes
		case stepHeldTag:
			p.held = reader.Number != 0
		}
	}
	p.isMalformed = p.isMalformed || reader.IsMalformed
	p.isCompletionMalformed = !p.decodeCompletion()
}

func (p *progress) decodeOperation(encoded []byte) {
	p.operations = append(p.operations, operation{})
	decoded := &p.operations[len(p.operations)-1]
	p.isMalformed = !decoded.decodeFields(encoded)
	for c := range decoded.visitCases {
		p.isMalformed = p.isMalformed || c.isMalformed
		if c.hasAttributes {
			for attribute := range c.visitAttributes {
				p.isMalformed = p.isMalformed || attribute == nil
			}
		}
	}
}

func (p *progress) decodeCancelledOperations(packed []byte) {
	for len(packed) > 0 {
		id, length := protowire.ConsumeVarint(packed)
		p.isMalformed = length < 0
		if p.isMalformed {
			return
		}
		p.cancelledOperations, packed = append(p.cancelledOperations, uint32(id)), packed[length:]
	}
}

func (p *progress) decodeCompletion() (isWellFormed bool) {
	reader := wire.NewReader(p.completion)
	for reader.Next() {
		switch reader.Tag {
		case completionErrorCodeTag:
			p.errorCode = reader.Bytes
		case completionErrorMessageTag:
			p.errorMessage = reader.Bytes
		case completionResultTag:
			p.result = reader.Bytes
		case completionEffectsTag:
			e, isWellFormed := decodeEffect(reader.Bytes)
			if !isWellFormed || (e.kind != effectAdd && new(programpb.Effect).UnmarshalVTUnsafe(e.encoded) != nil) {
				return false
			}
			p.effects = append(p.effects, e)
		}
	}
	return !reader.IsMalformed
}
