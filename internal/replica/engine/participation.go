package engine

import (
	"bytes"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// maxScannedHolds is the number of holds up to which a search among them needs no holdIndex.
const maxScannedHolds = 8

// participation is what one transaction holds and waits for in this group. It is part of the Transaction in the home
// group, and a remoteParticipation in any other. It ends only by the transaction's outcome, never by a timeout.
type participation struct {
	// record is the header of the record that contains the participation. transaction is nil unless home is this group.
	record      *recordHeader
	transaction *Transaction
	home        int
	number      uint64
	// holds is sorted by operation ID. index is derived from it on demand.
	holds []*hold
	index *holdIndex
	// effects is set once the program has ended. prepareTimestamp stays zero in the home group; see commitIfReady.
	effects          []effect
	prepareTimestamp int64
	// prepareTime is the time of the prepare on the timer clock.
	prepareTime int64
	// overflowCheck is zero unless the prepare or the commit has waited for a barrier.
	overflowCheck overflowCheck
	// The first holds and effects are in the record itself, so that one prefetch reaches them.
	createdHoldCount int
	holdPointers     [2]*hold
	holdStorage      [2]hold
	effectStorage    [2]effect
}

// hold is a request that is granted or waiting. enginepb.Hold documents the fields. While a hold is part of a
// participation, position and message change only through participation.grantHold and moveWaiter.
type hold struct {
	request
	position, message uint64
	blockingTimestamp int64
	timeoutTime       int64
	// selectors is empty, or has one byte per case of a waiting SELECT; see waiterIndex.
	selectors  string
	isRejected bool
	owned      ownedMessage
	// deadlineTime is zero, or when the wait of another group's transaction ends without an answer.
	deadlineTime int64
	// startTime is when a SELECT began to wait. A granted one has the due time of its timerHeldMessage instead, or zero.
	startTime  int64
	topicWaits []topicWait
	// scanRanks is nil, or has for each case of a scanning waiter the rank at which its search continues.
	scanRanks []uint64
}

// isReservation reports whether h is part of the reserved amount of its counter.
func (h *hold) isReservation() bool {
	return h.kind == operationReserve && h.position == 0 && h.amount != 0
}

// ownedMessage is a granted message that nothing else refers to. It has a record of its own again only if the
// transaction gives it back. content is nil if there is none.
type ownedMessage struct {
	content                *enginepb.MessageContent
	expiryTime, acceptTime int64
	hasDefaultTTL          bool
}

// clearFields omits the fields that initializeFields sets.
func (p *participation) clearFields() {
	p.index, p.prepareTimestamp, p.prepareTime, p.overflowCheck, p.createdHoldCount = nil, 0, 0, overflowCheck{}, 0
}

func (p *participation) initializeLists(record *recordHeader) {
	p.record, p.holds, p.effects = record, p.holdPointers[:0], p.effectStorage[:0]
}

func (p *participation) getReference() reference { return newReference(p.home, p.number) }

// getRecordBytes returns the size of the transaction's choice record if it is in this group, and otherwise zero.
func (p *participation) getRecordBytes() int {
	if p.transaction == nil {
		return 0
	}
	return len(p.transaction.Record)
}

// allocateHold returns a zero hold, which is valid until the end of the command even if it is never inserted.
func (p *participation) allocateHold() *hold {
	p.createdHoldCount++
	if p.createdHoldCount <= len(p.holdStorage) {
		return clearValue(&p.holdStorage[p.createdHoldCount-1])
	}
	return &hold{}
}

func (p *participation) insertHold(h *hold) {
	p.holds = insertSorted(p.holds, h, func(other *hold) bool { return other.id > h.id })
	p.index.updateTotals(h, 1)
}

// searchHolds returns the index of the first hold whose operation ID is at least id.
func (p *participation) searchHolds(id uint32) int {
	return sort.Search(len(p.holds), func(i int) bool { return p.holds[i].id >= id })
}

// findHold returns the hold of an operation, or nil. p may be nil.
func (p *participation) findHold(id uint32) *hold {
	if p == nil {
		return nil
	}
	if index := p.searchHolds(id); index < len(p.holds) && p.holds[index].id == id {
		return p.holds[index]
	}
	return nil
}

func (p *participation) removeHold(h *hold) {
	first := p.searchHolds(h.id)
	p.holds = deleteElement(p.holds, first+slices.Index(p.holds[first:], h))
	p.index.updateTotals(h, -1)
	p.record.modified = true
}

// grantHold ends the wait of h, or inserts a new h. message is zero unless h is a SELECT.
func (p *participation) grantHold(h *hold, message uint64) {
	if h.position == 0 {
		p.insertHold(h)
	}
	p.index.updateTotals(h, -1)
	h.position, h.timeoutTime, h.blockingTimestamp, h.cases, h.selectors, h.message = 0, 0, 0, nil, "", message
	h.deadlineTime, h.startTime, h.topicWaits = 0, 0, nil
	p.index.updateTotals(h, 1)
}

// moveWaiter changes the position of a waiting hold.
func (p *participation) moveWaiter(h *hold, position uint64) {
	if p.index != nil {
		delete(p.index.waiters, h.position)
		p.index.waiters[position] = h
	}
	h.position = position
}

// listLockWaiters returns the waiting LOCK holds on address, in an order that must not affect a result.
func (p *participation) listLockWaiters(address []byte) (waiters []*hold) {
	if index := p.getIndex(); index != nil {
		return index.lockWaiters[string(address)]
	}
	for _, h := range p.holds {
		if h.kind == operationLock && h.position != 0 && bytes.Equal(h.address, address) {
			waiters = append(waiters, h)
		}
	}
	return waiters
}

// dropHold removes h if it is waiting. Otherwise h is new, and was never inserted.
func (p *participation) dropHold(h *hold) {
	if h.position != 0 {
		p.removeHold(h)
	}
}

// grantTotals sums the granted holds of one participation on one address.
type grantTotals struct {
	lockCount, exclusiveCount uint32
	reserved                  int64
}

// addHold adds h if sign is 1, and subtracts it if sign is -1.
func (g grantTotals) addHold(h *hold, sign int) grantTotals {
	if h.kind == operationReserve {
		g.reserved += int64(sign) * h.amount
	} else if h.kind == operationLock {
		g.lockCount += uint32(sign)
		if h.exclusive {
			g.exclusiveCount += uint32(sign)
		}
	}
	return g
}

// holdIndex keeps the cost of an operation independent of the number of holds.
type holdIndex struct {
	// waiters is keyed by position, grants by address, and messageCounts by message sequence.
	waiters       map[uint64]*hold
	grants        map[string]grantTotals
	messageCounts map[uint64]int
	// lockWaiters is keyed by address.
	lockWaiters map[string][]*hold
}

// updateTotals takes sign as grantTotals.addHold does. x may be nil.
func (x *holdIndex) updateTotals(h *hold, sign int) {
	if x != nil && h.kind == operationLock && h.position != 0 {
		if waiters := x.lockWaiters[string(h.address)]; sign > 0 {
			x.lockWaiters[string(h.address)] = append(waiters, h)
		} else {
			x.lockWaiters[string(h.address)] = deleteElement(waiters, slices.Index(waiters, h))
		}
	}
	switch {
	case x == nil:
	case h.position != 0 && sign > 0:
		x.waiters[h.position] = h
	case h.position != 0:
		delete(x.waiters, h.position)
	case h.message != 0:
		x.messageCounts[h.message] += sign
	default:
		x.grants[string(h.address)] = x.grants[string(h.address)].addHold(h, sign)
	}
}

// getIndex returns nil if the holds are few.
func (p *participation) getIndex() *holdIndex {
	if p.index == nil && len(p.holds) > maxScannedHolds {
		p.index = &holdIndex{map[uint64]*hold{}, map[string]grantTotals{}, map[uint64]int{}, map[string][]*hold{}}
		for _, h := range p.holds {
			p.index.updateTotals(h, 1)
		}
	}
	return p.index
}

// findWaitingHold returns the hold at a position of a queue, or nil.
func (p *participation) findWaitingHold(position uint64) *hold {
	if index := p.getIndex(); index != nil {
		return index.waiters[position]
	}
	for _, h := range p.holds {
		if h.position == position {
			return h
		}
	}
	return nil
}

func (p *participation) sumGrants(address []byte) (totals grantTotals) {
	if index := p.getIndex(); index != nil {
		return index.grants[string(address)]
	}
	for _, h := range p.holds {
		if h.position == 0 && bytes.Equal(h.address, address) {
			totals = totals.addHold(h, 1)
		}
	}
	return totals
}

// hasMessage reports whether the transaction holds or has rejected the message with the given sequence.
func (p *participation) hasMessage(sequence uint64) bool {
	if index := p.getIndex(); index != nil {
		return index.messageCounts[sequence] > 0
	}
	return slices.ContainsFunc(p.holds, func(h *hold) bool { return h.message == sequence })
}

// remoteParticipation is the record of a transaction whose home is another group. Its Number is the reference.
type remoteParticipation struct {
	recordHeader
	participation
}

func (p *remoteParticipation) initializeFields() {
	p.home, p.number = splitReference(p.Number)
	p.initializeLists(&p.recordHeader)
}

func (p *remoteParticipation) appendCell(buffer []byte) []byte { return p.appendFields(buffer) }

func (p *remoteParticipation) decodeCell(content []byte) { p.readFields(&cellReader{content: content}) }

// isCold holds for a waiter, and for a reservation or lock of a transaction that goes on in its home group. A large
// record is evicted only when it is idle, so that a series of entries does not decode it again and again.
func (p *remoteParticipation) isCold() bool {
	count := len(p.holds)
	return p.prepareTimestamp == 0 && count > 0 && count <= maxScannedHolds && p.holds[count-1].message == 0
}
