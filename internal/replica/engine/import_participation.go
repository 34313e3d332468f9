package engine

import "github.com/gendry-freight/reprise/internal/format/wire"

// importedParticipation is a view of an enginepb.Participation. The generated decoder would allocate a dozen messages
// for each transaction, whose requests and effects would then have to be encoded again.
type importedParticipation struct {
	prepareTimestamp int64
	holds            []hold
	effects          []effect
}

// The tags of the fields of enginepb.Participation and enginepb.Hold.
const (
	participationHoldsTag     = 1*wire.TagStride + wire.BytesTag
	participationTimestampTag = 2*wire.TagStride + wire.VarintTag
	participationEffectsTag   = 3*wire.TagStride + wire.BytesTag

	holdOperationTag = 1*wire.TagStride + wire.BytesTag
	holdPositionTag  = 2*wire.TagStride + wire.VarintTag
	holdBlockingTag  = 3*wire.TagStride + wire.VarintTag
	holdMessageTag   = 4*wire.TagStride + wire.VarintTag
	holdTimeoutTag   = 5*wire.TagStride + wire.VarintTag
	holdRejectedTag  = 6*wire.TagStride + wire.VarintTag
)

// decodeFields reuses the lists of p.
func (p *importedParticipation) decodeFields(encoded []byte) {
	*p = importedParticipation{holds: p.holds[:0], effects: p.effects[:0]}
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case participationHoldsTag:
			p.holds = append(p.holds, hold{})
			p.holds[len(p.holds)-1].importFields(reader.Bytes)
		case participationTimestampTag:
			p.prepareTimestamp = int64(reader.Number)
		case participationEffectsTag:
			p.effects = appendEffect(p.effects, reader.Bytes)
		}
	}
	requireWellFormed(!reader.IsMalformed)
}

func (h *hold) importFields(encoded []byte) {
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case holdOperationTag:
			h.request = decodeRequest(reader.Bytes)
		case holdPositionTag:
			h.position = reader.Number
		case holdBlockingTag:
			h.blockingTimestamp = int64(reader.Number)
		case holdMessageTag:
			h.message = reader.Number
		case holdTimeoutTag:
			h.timeoutTime = int64(reader.Number)
		case holdRejectedTag:
			h.isRejected = reader.Number != 0
		}
	}
	requireWellFormed(!reader.IsMalformed)
}
