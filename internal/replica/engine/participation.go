package engine

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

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

// participation is what one transaction holds in this group, stored as an enginepb.Participation. Its Number is
// the transaction's reference. It ends only by a COMMIT or ABORT from the home group, never by a timeout.
type participation struct {
	recordHeader
	prepareTimestamp int64
	holds            []*hold
	effects          []effect

	// The first holds and effects are in the record itself, so that one prefetch reaches them.
	createdHoldCount int
	holdPointers     [2]*hold
	holdStorage      [2]hold
	effectStorage    [2]effect
}

// hold is an enginepb.Hold.
type hold struct {
	request
	position, message uint64
	blockingTimestamp int64
	timeoutTime       int64
	isRejected        bool
}

func (p *participation) initializeFields() {
	p.holds, p.effects = p.holdPointers[:0], p.effectStorage[:0]
}

// isCold holds for a waiter, and for a reservation or lock of a transaction that goes on in another group.
func (p *participation) isCold(s *State) bool {
	if p.prepareTimestamp != 0 || len(p.holds) == 0 {
		return false
	}
	home, _ := splitReference(p.Number)
	last := p.holds[len(p.holds)-1]
	return last.position != 0 || (home != s.group && last.message == 0)
}

func (*participation) writeIndexes(*State) {}

// addHold returns a zero hold. A removed hold stays valid until the next entry.
func (p *participation) addHold() (added *hold) {
	if p.createdHoldCount < len(p.holdStorage) {
		added = &p.holdStorage[p.createdHoldCount]
	} else {
		added = &hold{}
	}
	p.createdHoldCount++
	p.holds = append(p.holds, added)
	return added
}

func (p *participation) removeHold(h *hold) {
	position := slices.Index(p.holds, h)
	p.holds = slices.Delete(p.holds, position, position+1)
}

// countGranted returns the number of granted holds of one kind on address, and the sum of their amounts.
func (p *participation) countGranted(kind programpb.OperationKind, address []byte) (count, exclusiveCount uint32, amount int64) {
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
		buffer = wire.AppendNumber(buffer, holdMessageTag, h.message)
		buffer = wire.AppendNumber(buffer, holdTimeoutTag, uint64(h.timeoutTime))
		if h.isRejected {
			buffer = wire.AppendNumber(buffer, holdRejectedTag, 1)
		}
		buffer = wire.EndField(buffer, offset)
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
		case holdTimeoutTag:
			h.timeoutTime = int64(reader.Number)
		case holdRejectedTag:
			h.isRejected = reader.Number != 0
		}
	}
	requireWellFormed(!reader.IsMalformed)
}
