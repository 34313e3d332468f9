package version2

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The tags of the fields of version2pb.Participation and version2pb.Hold.
const (
	participationHoldsTag     = 1*wire.TagStride + wire.BytesTag
	participationTimestampTag = 2*wire.TagStride + wire.VarintTag
	participationEffectsTag   = 3*wire.TagStride + wire.BytesTag

	holdOperationTag = 1*wire.TagStride + wire.BytesTag
	holdPositionTag  = 2*wire.TagStride + wire.VarintTag
	holdBlockingTag  = 3*wire.TagStride + wire.VarintTag
	holdMessageTag   = 4*wire.TagStride + wire.VarintTag
)

// participation is what one transaction holds in this group, stored as an version2pb.Participation. Its Number is
// the transaction's reference. It ends only by a COMMIT or ABORT from the home group, never by a timeout.
type participation struct {
	recordHeader
	prepareTimestamp int64
	holds            []*hold
	effects          []effect
}

// hold is an version2pb.Hold.
type hold struct {
	request
	position, message uint64
	blockingTimestamp int64
}

// addHold returns a zero hold.
func (p *participation) addHold() *hold {
	added := &hold{}
	p.holds = append(p.holds, added)
	return added
}

func (p *participation) removeHold(h *hold) {
	position := slices.Index(p.holds, h)
	p.holds = slices.Delete(p.holds, position, position+1)
}

// countGranted returns the number of granted holds of one kind on address, and the sum of their amounts.
func (p *participation) countGranted(
	kind programpb.OperationKind, address []byte,
) (count, exclusiveCount uint32, amount int64) {
	for _, h := range p.holds {
		if h.position == 0 && h.kind == kind && bytes.Equal(h.address, address) {
			count++
			amount += h.amount
			if h.exclusive {
				exclusiveCount++
			}
		}
	}
	return count, exclusiveCount, amount
}

func (p *participation) appendEncoding(buffer []byte) []byte {
	for _, h := range p.holds {
		var offset int
		buffer, offset = wire.BeginField(buffer, participationHoldsTag)
		buffer = wire.AppendNumber(h.appendField(buffer, holdOperationTag), holdPositionTag, h.position)
		buffer = wire.AppendNumber(buffer, holdBlockingTag, uint64(h.blockingTimestamp))
		buffer = wire.EndField(wire.AppendNumber(buffer, holdMessageTag, h.message), offset)
	}
	buffer = wire.AppendNumber(buffer, participationTimestampTag, uint64(p.prepareTimestamp))
	for i := range p.effects {
		buffer = wire.AppendBytes(buffer, participationEffectsTag, p.effects[i].encoded)
	}
	return buffer
}

func (p *participation) decodeFields(encoded []byte) {
	reader := wire.NewReader(encoded)
	for reader.Next() {
		switch reader.Tag {
		case participationHoldsTag:
			p.addHold().decodeFields(reader.Bytes)
		case participationTimestampTag:
			p.prepareTimestamp = int64(reader.Number)
		case participationEffectsTag:
			p.effects = appendEffect(p.effects, reader.Bytes)
		}
	}
	requireWellFormed(!reader.IsMalformed)
}

func (h *hold) decodeFields(encoded []byte) {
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
		}
	}
	requireWellFormed(!reader.IsMalformed)
}
