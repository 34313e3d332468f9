package holds

import (
	"bytes"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// MaxScannedHolds is the number of holds up to which a search among them needs no holdIndex.
const MaxScannedHolds = 8

// Participation is what one transaction holds and waits for in this group. It is part of the Transaction in the home
// group, and a RemoteParticipation in any other. It ends only by the transaction's outcome, never by a timeout.
type Participation struct {
	// Record is the header of the record that contains the participation. transaction is nil unless home is this group.
	Record      *tables.RecordHeader
	Transaction *enginepb.Transaction
	Home        int
	Number      uint64
	// Holds is sorted by operation ID. index is derived from it on demand.
	Holds []*Hold
	index *holdIndex
	// Effects is set once the program has ended. PrepareTimestamp stays zero in the home group; see commitIfReady.
	Effects          []progress.Effect
	PrepareTimestamp int64
	// PrepareTime is the time of the prepare on the timer clock.
	PrepareTime int64
	// OverflowCheck is zero unless the prepare or the commit has waited for a barrier.
	OverflowCheck OverflowCheck
	// remotePriority is zero in the home group.
	remotePriority uint8
	// The first holds and effects are in the record itself, so that one prefetch reaches them.
	createdHoldCount int
	holdPointers     [2]*Hold
	holdStorage      [2]Hold
	effectStorage    [2]progress.Effect
}

// Hold is a request that is granted or waiting. enginepb.Hold documents the fields. While a hold is part of a
// participation, position and message change only through participation.GrantHold and MoveWaiter.
type Hold struct {
	progress.Request
	Position, Message uint64
	BlockingTimestamp int64
	TimeoutTime       int64
	// Selectors is empty, or has one byte per case of a waiting SELECT; see waiterIndex.
	Selectors  string
	IsRejected bool
	// messageShard is zero, or 1 plus the shard of Message.
	messageShard uint16
	Owned        OwnedMessage
	// DeadlineTime is zero, or when the wait of another group's transaction ends without an answer.
	DeadlineTime int64
	// StartTime is when a SELECT began to wait. A granted one has the due time of its timers.HeldMessage instead, or zero.
	StartTime  int64
	TopicWaits []TopicWait
	// ScanRanks is nil, or has for each case of a scanning waiter the rank at which its search continues.
	ScanRanks []uint64
}

// CopyFields returns a copy of h for an operator.
func (h *Hold) CopyFields() *enginepb.Hold {
	const operationTag = 1*wire.TagStride + wire.BytesTag
	copied := &enginepb.Hold{
		Position: h.Position, BlockingTimestamp: h.BlockingTimestamp, Message: h.Message, TimeoutTime: h.TimeoutTime,
		IsRejected: h.IsRejected,
	}
	tables.DecodeMessage(h.AppendField(nil, operationTag), copied)
	return copied
}

// IsScanning reports whether the search for a message for h is unfinished.
func (h *Hold) IsScanning() bool { return h.ScanRanks != nil }

// IsReservation reports whether h is part of the reserved amount of its counter.
func (h *Hold) IsReservation() bool {
	return h.Kind == progress.OperationReserve && h.Position == 0 && h.Amount != 0
}

// FindTopicWait returns nil unless h waits for a topic key of owner. h may be nil.
func (h *Hold) FindTopicWait(owner int) *TopicWait {
	for i := 0; h != nil && i < len(h.TopicWaits); i++ {
		if h.TopicWaits[i].Owner == owner {
			return &h.TopicWaits[i]
		}
	}
	return nil
}

// AwaitsTopicOwner reports whether the owner of a topic has yet to confirm the timeout of h.
func (h *Hold) AwaitsTopicOwner() bool {
	return slices.ContainsFunc(h.TopicWaits, func(w TopicWait) bool { return !w.IsConfirmed })
}

// DefersTimeouts reports whether the withdrawable grant of h delays the timeouts of other waiters.
func (h *Hold) DefersTimeouts() bool {
	return h.IsWithdrawable() && h.Amount != progress.WithdrawableAmount
}

// OwnedMessage is a granted message that nothing else refers to. It has a record of its own again only if the
// transaction gives it back. content is nil if there is none.
type OwnedMessage struct {
	Content                *enginepb.MessageContent
	ExpiryTime, AcceptTime int64
	HasDefaultTTL          bool
}

// ClearFields omits the fields that InitializeFields sets.
func (p *Participation) ClearFields() {
	p.index, p.PrepareTimestamp, p.PrepareTime, p.OverflowCheck, p.createdHoldCount = nil, 0, 0, OverflowCheck{}, 0
	p.remotePriority = 0
}

// InitializeLists makes p a part of record, without holds and effects.
func (p *Participation) InitializeLists(record *tables.RecordHeader) {
	p.Record, p.Holds, p.Effects = record, p.holdPointers[:0], p.effectStorage[:0]
}

// GetReference returns that of the transaction.
func (p *Participation) GetReference() core.Reference { return core.NewReference(p.Home, p.Number) }

// GetRecordBytes returns the size of the transaction's choice record if it is in this group, and otherwise zero.
func (p *Participation) GetRecordBytes() int {
	if p.Transaction == nil {
		return 0
	}
	return len(p.Transaction.Record)
}

// GetPriority returns core.GetRecordPriority. Another group than the home has the value of the last request.
func (p *Participation) GetPriority() uint8 {
	return max(p.remotePriority, uint8(core.GetRecordPriority(p.GetRecordBytes())))
}

// InheritPriority records a result of GetPriority from another group. It has no effect in the home group.
func (p *Participation) InheritPriority(priority uint8) {
	if p.Transaction == nil {
		p.remotePriority = max(p.remotePriority, priority)
	}
}

// RowItemBytes is what GetRowBytes counts for the fixed fields of a hold, an effect or a pending operation.
const RowItemBytes = 64

// GetRowBytes returns about the size of the holds and effects.
func (p *Participation) GetRowBytes() int {
	byteCount := RowItemBytes*(len(p.Holds)+len(p.Effects)) + p.SumEffectBytes()
	for _, h := range p.Holds {
		byteCount += len(h.Address) + len(h.Cases) + len(h.Owned.Content.GetPayload())
	}
	return byteCount
}

// AllocateHold returns a zero hold, which is valid until the end of the command even if it is never inserted.
func (p *Participation) AllocateHold() *Hold {
	p.createdHoldCount++
	if p.createdHoldCount <= len(p.holdStorage) {
		return tables.ClearValue(&p.holdStorage[p.createdHoldCount-1])
	}
	return &Hold{}
}

// InsertHold adds h to the list, and to no queue.
func (p *Participation) InsertHold(h *Hold) {
	p.Holds = tables.InsertSorted(p.Holds, h, func(other *Hold) bool { return other.ID > h.ID })
	p.index.updateTotals(h, 1)
}

// searchHolds returns the index of the first hold whose operation ID is at least id.
func (p *Participation) searchHolds(id uint32) int {
	return sort.Search(len(p.Holds), func(i int) bool { return p.Holds[i].ID >= id })
}

// FindHold returns the hold of an operation, or nil. p may be nil.
func (p *Participation) FindHold(id uint32) *Hold {
	if p == nil {
		return nil
	}
	if index := p.searchHolds(id); index < len(p.Holds) && p.Holds[index].ID == id {
		return p.Holds[index]
	}
	return nil
}

// RemoveHold reverses InsertHold.
func (p *Participation) RemoveHold(h *Hold) {
	first := p.searchHolds(h.ID)
	p.Holds = tables.DeleteElement(p.Holds, first+slices.Index(p.Holds[first:], h))
	p.index.updateTotals(h, -1)
	p.Record.Modified = true
}

// GrantHold ends the wait of h, or inserts a new h. message is zero unless h is a SELECT.
func (p *Participation) GrantHold(h *Hold, message uint64) {
	if h.Position == 0 {
		p.InsertHold(h)
	}
	p.index.updateTotals(h, -1)
	h.Position, h.TimeoutTime, h.BlockingTimestamp, h.Cases, h.Selectors, h.Message = 0, 0, 0, nil, "", message
	h.DeadlineTime, h.StartTime, h.TopicWaits = 0, 0, nil
	p.index.updateTotals(h, 1)
}

// MoveWaiter changes the position of a waiting hold.
func (p *Participation) MoveWaiter(h *Hold, position uint64) {
	if p.index != nil {
		delete(p.index.waiters, h.Position)
		p.index.waiters[position] = h
	}
	h.Position = position
}

// ListLockWaiters returns the waiting LOCK holds on address, in an order that must not affect a result.
func (p *Participation) ListLockWaiters(address []byte) (waiters []*Hold) {
	if index := p.getIndex(); index != nil {
		return index.lockWaiters[string(address)]
	}
	for _, h := range p.Holds {
		if h.Kind == progress.OperationLock && h.Position != 0 && bytes.Equal(h.Address, address) {
			waiters = append(waiters, h)
		}
	}
	return waiters
}

// DropHold removes h if it is waiting. Otherwise h is new, and was never inserted.
func (p *Participation) DropHold(h *Hold) {
	if h.Position != 0 {
		p.RemoveHold(h)
	}
}

// grantTotals sums the granted holds of one participation on one address.
type grantTotals struct {
	LockCount, ExclusiveCount uint32
	Reserved                  int64
}

// addHold adds h if sign is 1, and subtracts it if sign is -1.
func (g grantTotals) addHold(h *Hold, sign int) grantTotals {
	if h.Kind == progress.OperationReserve {
		g.Reserved += int64(sign) * h.Amount
	} else if h.Kind == progress.OperationLock {
		g.LockCount += uint32(sign)
		if h.Exclusive {
			g.ExclusiveCount += uint32(sign)
		}
	}
	return g
}

// holdIndex keeps the cost of an operation independent of the number of holds.
type holdIndex struct {
	// waiters is keyed by position, grants by address, and messageCounts by message sequence.
	waiters       map[uint64]*Hold
	grants        map[string]grantTotals
	messageCounts map[uint64]int
	// lockWaiters is keyed by address.
	lockWaiters map[string][]*Hold
}

// updateTotals takes sign as grantTotals.addHold does. x may be nil.
func (x *holdIndex) updateTotals(h *Hold, sign int) {
	if x != nil && h.Kind == progress.OperationLock && h.Position != 0 {
		if waiters := x.lockWaiters[string(h.Address)]; sign > 0 {
			x.lockWaiters[string(h.Address)] = append(waiters, h)
		} else {
			x.lockWaiters[string(h.Address)] = tables.DeleteElement(waiters, slices.Index(waiters, h))
		}
	}
	switch {
	case x == nil:
	case h.Position != 0 && sign > 0:
		x.waiters[h.Position] = h
	case h.Position != 0:
		delete(x.waiters, h.Position)
	case h.Message != 0:
		x.messageCounts[h.Message] += sign
	default:
		x.grants[string(h.Address)] = x.grants[string(h.Address)].addHold(h, sign)
	}
}

// getIndex returns nil if the holds are few.
func (p *Participation) getIndex() *holdIndex {
	if p.index == nil && len(p.Holds) > MaxScannedHolds {
		p.index = &holdIndex{map[uint64]*Hold{}, map[string]grantTotals{}, map[uint64]int{}, map[string][]*Hold{}}
		for _, h := range p.Holds {
			p.index.updateTotals(h, 1)
		}
	}
	return p.index
}

// FindWaitingHold returns the hold at a position of a queue, or nil.
func (p *Participation) FindWaitingHold(position uint64) *Hold {
	if index := p.getIndex(); index != nil {
		return index.waiters[position]
	}
	for _, h := range p.Holds {
		if h.Position == position {
			return h
		}
	}
	return nil
}

// SumGrants sums the granted holds of p on address.
func (p *Participation) SumGrants(address []byte) (totals grantTotals) {
	if index := p.getIndex(); index != nil {
		return index.grants[string(address)]
	}
	for _, h := range p.Holds {
		if h.Position == 0 && bytes.Equal(h.Address, address) {
			totals = totals.addHold(h, 1)
		}
	}
	return totals
}

// HasMessage reports whether the transaction holds or has rejected the message with the given sequence.
func (p *Participation) HasMessage(sequence uint64) bool {
	if index := p.getIndex(); index != nil {
		return index.messageCounts[sequence] > 0
	}
	return slices.ContainsFunc(p.Holds, func(h *Hold) bool { return h.Message == sequence })
}

// RemoteParticipation is the record of a transaction whose home is another group. Its Number is the reference.
type RemoteParticipation struct {
	tables.RecordHeader
	Participation
}

// InitializeFields lets a tables.RecordTable store the record.
func (p *RemoteParticipation) InitializeFields() {
	p.Home, p.Participation.Number = core.SplitReference(p.RecordHeader.Number)
	p.InitializeLists(&p.RecordHeader)
}

// AppendCell lets a tables.RecordTable store the record.
func (p *RemoteParticipation) AppendCell(buffer []byte) []byte { return p.AppendFields(buffer) }

// DecodeCell lets a tables.RecordTable store the record.
func (p *RemoteParticipation) DecodeCell(content []byte) {
	p.ReadFields(&tables.CellReader{Content: content})
}

// IsCold holds for a waiter, and for a reservation or lock of a transaction that goes on in its home group. A large
// record is evicted only when it is idle, so that a series of entries does not decode it again and again.
func (p *RemoteParticipation) IsCold() bool {
	count := len(p.Holds)
	return p.PrepareTimestamp == 0 && count > 0 && count <= MaxScannedHolds && p.Holds[count-1].Message == 0
}

// ClearLists forgets the holds and effects, which the caller has released.
func (p *Participation) ClearLists() { p.Effects, p.Holds, p.index = nil, nil, nil }

// SumEffectBytes returns the encoded size of the effects.
func (p *Participation) SumEffectBytes() (byteCount int) {
	for i := range p.Effects {
		byteCount += len(p.Effects[i].Encoded)
	}
	return byteCount
}

// GetPreparedCredit returns the amount for which the prepare of p keeps room in the counter of e.
func (p *Participation) GetPreparedCredit(e *progress.Effect) int64 {
	if p.PrepareTimestamp == 0 || e.Kind != progress.EffectAdd {
		return 0
	}
	return max(0, e.Delta)
}

// FindPending returns a pending operation of a transaction of this group, or nil.
func (p *Participation) FindPending(id uint32) *enginepb.PendingOperation {
	if p.Record.Deleted {
		return nil
	}
	return progress.FindPending(p.Transaction.Pending, id)
}

// VisitPreparedAddresses is an iterator over the addresses whose value or free amount the outcome of a prepared
// participation can change. An address may occur more than once.
func (p *Participation) VisitPreparedAddresses(yield func([]byte) bool) {
	if p.PrepareTimestamp != 0 {
		p.VisitAffectedAddresses(yield)
	}
}

// VisitAffectedAddresses is VisitPreparedAddresses for any participation.
func (p *Participation) VisitAffectedAddresses(yield func([]byte) bool) {
	for i := range p.Effects {
		if e := &p.Effects[i]; e.ChangesAccount() && !yield(e.Address) {
			return
		}
	}
	for _, h := range p.Holds {
		// A reservation is usually followed by a change of the same counter, which is often one of the first effects.
		isVisited := func(e progress.Effect) bool { return e.ChangesAccount() && bytes.Equal(e.Address, h.Address) }
		if h.IsReservation() && !slices.ContainsFunc(tables.GetFirstElements(p.Effects), isVisited) && !yield(h.Address) {
			return
		}
	}
}

// OverflowCheck is the state of that wait.
type OverflowCheck struct {
	// Clock is Root.clock when the credited counters had the amounts that AmountsHash covers, or when a write without a lock began to wait.
	Clock       int64
	AmountsHash uint64
}
