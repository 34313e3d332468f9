package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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

func (p *participation) appendFields(buffer []byte) []byte {
	buffer = appendNumber(appendNumber(buffer, p.prepareTimestamp), len(p.holds))
	for _, h := range p.holds {
		buffer = h.appendFields(buffer)
	}
	buffer = appendNumber(buffer, len(p.effects))
	for i := range p.effects {
		buffer = appendBytes(buffer, p.effects[i].encoded)
	}
	if p.prepareTimestamp != 0 {
		buffer = appendNumber(buffer, p.prepareTime)
	} else if len(p.effects) > 0 {
		buffer = appendNumber(appendNumber(buffer, p.overflowCheck.clock), p.overflowCheck.amountsHash)
	}
	return buffer
}

func (p *participation) readFields(r *cellReader) {
	p.prepareTimestamp = r.readInt64()
	for range r.readNumber() {
		h := p.allocateHold()
		h.readFields(r)
		p.holds = append(p.holds, h)
	}
	for range r.readNumber() {
		p.effects = appendEffect(p.effects, r.readBytes())
	}
	if p.prepareTimestamp != 0 {
		p.prepareTime = r.readInt64()
	} else if len(p.effects) > 0 {
		p.overflowCheck = overflowCheck{r.readInt64(), r.readNumber()}
	}
}

func (h *hold) appendFields(buffer []byte) []byte {
	flags := encodeFlag(holdIsExclusive, h.exclusive) | encodeFlag(holdIsRejected, h.isRejected) |
		encodeFlag(holdIsWaiting, h.position != 0) | encodeFlag(holdHasMessage, h.message != 0) |
		encodeFlag(holdOwnsMessage, h.owned.content != nil) | encodeFlag(holdHasDefaultTTL, h.owned.hasDefaultTTL) |
		encodeFlag(holdHasStartTime, h.startTime != 0) | encodeFlag(holdIsScanning, h.isScanning())
	buffer = appendNumber(append(buffer, flags, byte(h.kind)), h.id)
	buffer = appendNumber(appendBytes(buffer, h.address), h.amount)
	if h.position != 0 {
		buffer = appendNumber(appendNumber(appendNumber(buffer, h.position), h.timeoutTime), h.blockingTimestamp)
		buffer = appendBytes(appendBytes(buffer, h.cases), h.selectors)
		buffer = appendNumber(appendNumber(buffer, h.deadlineTime), len(h.topicWaits))
		for i := range h.topicWaits {
			buffer = h.topicWaits[i].appendFields(buffer)
		}
	}
	if h.startTime != 0 {
		buffer = appendWord(buffer, h.startTime)
	}
	if h.isScanning() {
		buffer = appendNumber(buffer, len(h.scanRanks))
		for _, rank := range h.scanRanks {
			buffer = appendNumber(buffer, rank)
		}
	}
	if h.message != 0 {
		buffer = appendNumber(buffer, h.message)
	}
	if h.owned.content != nil {
		buffer = appendMessage(appendWord(appendWord(buffer, h.owned.expiryTime), h.owned.acceptTime), h.owned.content)
	}
	return buffer
}

func (h *hold) readFields(r *cellReader) {
	flags := r.readByte()
	h.exclusive, h.isRejected = flags&holdIsExclusive != 0, flags&holdIsRejected != 0
	h.kind, h.id = programpb.OperationKind(r.readByte()), r.readUint32()
	h.address, h.amount = r.readBytes(), r.readInt64()
	if flags&holdIsWaiting != 0 {
		h.position, h.timeoutTime, h.blockingTimestamp = r.readNumber(), r.readInt64(), r.readInt64()
		h.cases, h.selectors = r.readBytes(), r.readString()
		h.deadlineTime = r.readInt64()
		for range r.readNumber() {
			h.topicWaits = append(h.topicWaits, readTopicWait(r))
		}
	}
	if flags&holdHasStartTime != 0 {
		h.startTime = int64(r.readWord())
	}
	if flags&holdIsScanning != 0 {
		for range r.readNumber() {
			h.scanRanks = append(h.scanRanks, r.readNumber())
		}
	}
	if flags&holdHasMessage != 0 {
		h.message = r.readNumber()
	}
	if flags&holdOwnsMessage != 0 {
		h.owned.expiryTime, h.owned.acceptTime = int64(r.readWord()), int64(r.readWord())
		h.owned.content, h.owned.hasDefaultTTL = readMessage[enginepb.MessageContent](r), flags&holdHasDefaultTTL != 0
	}
}

// The flags of a topicWait.
const (
	topicWaitIsDue = 1 << iota
	topicWaitIsConfirmed
)

func (w *topicWait) appendFields(buffer []byte) []byte {
	buffer = append(buffer, encodeFlag(topicWaitIsDue, w.isDue)|encodeFlag(topicWaitIsConfirmed, w.isConfirmed))
	buffer = appendNumber(appendNumber(buffer, w.owner), w.startTime)
	return appendNumber(appendNumber(buffer, w.timeout.time), w.timeout.monotonicTime)
}

func readTopicWait(r *cellReader) topicWait {
	flags := r.readByte()
	return topicWait{
		owner: int(r.readNumber()), startTime: r.readInt64(), timeout: dueTime{r.readInt64(), r.readInt64()},
		isDue: flags&topicWaitIsDue != 0, isConfirmed: flags&topicWaitIsConfirmed != 0,
	}
}
