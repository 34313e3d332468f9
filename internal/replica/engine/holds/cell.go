package holds

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// The flags of a hold.
const (
	holdIsExclusive = 1 << iota
	holdIsRejected
	holdIsWaiting
	holdHasMessage
	holdOwnsMessage
	holdHasDefaultTTL
	holdHasStartTime
	holdIsScanning
)

// The encoding of a field must not depend on the value of another. A replica on which the record stays decoded would keep
// what the cell omits, and compute other results.

// AppendFields appends p to a cell, which it ends.
func (p *Participation) AppendFields(buffer []byte) []byte {
	buffer = tables.AppendNumber(tables.AppendNumber(buffer, p.PrepareTimestamp), len(p.Holds))
	for _, h := range p.Holds {
		buffer = h.appendFields(buffer)
	}
	buffer = tables.AppendNumber(buffer, len(p.Effects))
	for i := range p.Effects {
		buffer = tables.AppendBytes(buffer, p.Effects[i].Encoded)
	}
	if p.PrepareTime != 0 || p.OverflowCheck != (OverflowCheck{}) || p.remotePriority != 0 {
		buffer = tables.AppendNumber(buffer, p.PrepareTime)
		buffer = tables.AppendNumber(tables.AppendNumber(buffer, p.OverflowCheck.Clock), p.OverflowCheck.AmountsHash)
	}
	if p.remotePriority != 0 {
		buffer = append(buffer, p.remotePriority)
	}
	return buffer
}

// ReadFields reverses AppendFields.
func (p *Participation) ReadFields(r *tables.CellReader) {
	p.PrepareTimestamp = r.ReadInt64()
	for range r.ReadNumber() {
		h := p.AllocateHold()
		h.readFields(r)
		p.Holds = append(p.Holds, h)
	}
	for range r.ReadNumber() {
		p.Effects = progress.AppendEffect(p.Effects, r.ReadBytes())
	}
	if r.Offset < len(r.Content) {
		p.PrepareTime, p.OverflowCheck = r.ReadInt64(), OverflowCheck{r.ReadInt64(), r.ReadNumber()}
	}
	if r.Offset < len(r.Content) {
		p.remotePriority = r.ReadUint8()
	}
}

func (h *Hold) appendFields(buffer []byte) []byte {
	hasWait := h.Position != 0 || h.TimeoutTime|h.BlockingTimestamp|h.DeadlineTime != 0 || len(h.Cases)+len(h.Selectors)+len(h.TopicWaits) > 0
	hasMessage := h.Message != 0 || h.messageShard != 0
	flags := tables.EncodeFlag(holdIsExclusive, h.Exclusive) | tables.EncodeFlag(holdIsRejected, h.IsRejected) |
		tables.EncodeFlag(holdIsWaiting, hasWait) | tables.EncodeFlag(holdHasMessage, hasMessage) |
		tables.EncodeFlag(holdOwnsMessage, h.Owned.Content != nil) | tables.EncodeFlag(holdHasDefaultTTL, h.Owned.HasDefaultTTL) |
		tables.EncodeFlag(holdHasStartTime, h.StartTime != 0) | tables.EncodeFlag(holdIsScanning, h.IsScanning())
	buffer = tables.AppendNumber(append(buffer, flags, byte(h.Kind)), h.ID)
	buffer = tables.AppendNumber(tables.AppendBytes(buffer, h.Address), h.Amount)
	if hasWait {
		buffer = tables.AppendNumber(tables.AppendNumber(tables.AppendNumber(buffer, h.Position), h.TimeoutTime), h.BlockingTimestamp)
		buffer = tables.AppendBytes(tables.AppendBytes(buffer, h.Cases), h.Selectors)
		buffer = tables.AppendNumber(tables.AppendNumber(buffer, h.DeadlineTime), len(h.TopicWaits))
		for i := range h.TopicWaits {
			buffer = h.TopicWaits[i].appendFields(buffer)
		}
	}
	if h.StartTime != 0 {
		buffer = tables.AppendWord(buffer, h.StartTime)
	}
	if h.IsScanning() {
		buffer = tables.AppendNumber(buffer, len(h.ScanRanks))
		for _, rank := range h.ScanRanks {
			buffer = tables.AppendNumber(buffer, rank)
		}
	}
	if hasMessage {
		buffer = tables.AppendNumber(tables.AppendNumber(buffer, h.Message), int(h.messageShard))
	}
	if h.Owned.Content != nil {
		buffer = tables.AppendMessage(tables.AppendWord(tables.AppendWord(buffer, h.Owned.ExpiryTime), h.Owned.AcceptTime), h.Owned.Content)
	}
	return buffer
}

func (h *Hold) readFields(r *tables.CellReader) {
	flags := r.ReadUint8()
	h.Exclusive, h.IsRejected = flags&holdIsExclusive != 0, flags&holdIsRejected != 0
	h.Kind, h.ID = programpb.OperationKind(r.ReadUint8()), r.ReadUint32()
	h.Address, h.Amount = r.ReadBytes(), r.ReadInt64()
	if flags&holdIsWaiting != 0 {
		h.Position, h.TimeoutTime, h.BlockingTimestamp = r.ReadNumber(), r.ReadInt64(), r.ReadInt64()
		h.Cases, h.Selectors = r.ReadBytes(), r.ReadString()
		h.DeadlineTime = r.ReadInt64()
		for range r.ReadNumber() {
			h.TopicWaits = append(h.TopicWaits, readTopicWait(r))
		}
	}
	if flags&holdHasStartTime != 0 {
		h.StartTime = int64(r.ReadWord())
	}
	if flags&holdIsScanning != 0 {
		h.ScanRanks = make([]uint64, r.ReadNumber())
		for i := range h.ScanRanks {
			h.ScanRanks[i] = r.ReadNumber()
		}
	}
	if flags&holdHasMessage != 0 {
		h.Message, h.messageShard = r.ReadNumber(), uint16(r.ReadNumber())
	}
	if flags&holdOwnsMessage != 0 {
		h.Owned.ExpiryTime, h.Owned.AcceptTime = int64(r.ReadWord()), int64(r.ReadWord())
		h.Owned.Content, h.Owned.HasDefaultTTL = tables.ReadMessage[enginepb.MessageContent](r), flags&holdHasDefaultTTL != 0
	}
}

// The flags of a TopicWait.
const (
	topicWaitIsDue = 1 << iota
	topicWaitIsConfirmed
)

func (w *TopicWait) appendFields(buffer []byte) []byte {
	buffer = append(buffer, tables.EncodeFlag(topicWaitIsDue, w.IsDue)|tables.EncodeFlag(topicWaitIsConfirmed, w.IsConfirmed))
	buffer = tables.AppendNumber(tables.AppendNumber(buffer, w.Owner), w.StartTime)
	return tables.AppendNumber(tables.AppendNumber(buffer, w.Timeout.Time), w.Timeout.MonotonicTime)
}

func readTopicWait(r *tables.CellReader) TopicWait {
	flags := r.ReadUint8()
	return TopicWait{
		Owner: int(r.ReadNumber()), StartTime: r.ReadInt64(), Timeout: core.DueTime{Time: r.ReadInt64(), MonotonicTime: r.ReadInt64()},
		IsDue: flags&topicWaitIsDue != 0, IsConfirmed: flags&topicWaitIsConfirmed != 0,
	}
}
