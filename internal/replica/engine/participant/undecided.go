package participant

import (
	"time"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A transaction stays prepared while any of its participants is unreachable, but a program's read depends only on its home group.
// A group therefore sends barriers to the home of a lasting prepare, after which no earlier read has to wait for it.
//
// A reservation that its outcome may cover still waits, because the transaction first gets the marks of package counter.

// prepareRow is a prepared transaction. Its queue is its home, plus markedQueueOffset once its marks exist.
type prepareRow struct {
	queueAndNumber, markSequence uint64
	transaction                  core.Reference
}

const (
	PrepareBarrierInterval = 100 * time.Millisecond
	markedQueueOffset      = 1 << core.HomeBits
	prepareQueueShift      = 63 - core.HomeBits
)

func getPrepareKey(queue int, number uint64) uint64 { return uint64(queue)<<prepareQueueShift | number }

func (s *State) findFirstPrepare(queue int) (item prepareRow, exists bool) {
	item, exists = s.prepares.Seek(prepareRow{queueAndNumber: getPrepareKey(queue, 0)})
	return item, exists && item.queueAndNumber>>prepareQueueShift == uint64(queue)
}

// addPrepare is called when p has prepared.
func (s *State) addPrepare(p *holds.Participation) {
	if s.prepares.GetCount() == 0 {
		s.startPrepareTimer(0)
	}
	s.prepares.Insert(prepareRow{queueAndNumber: getPrepareKey(p.Home, p.Number), markSequence: s.TakeSequence(), transaction: p.GetReference()})
}

// startPrepareTimer rounds the due time, so that repeated calls set one timer. Its subject is for VisitPrepares.
func (s *State) startPrepareTimer(lastingSequence uint64) {
	interval := PrepareBarrierInterval.Microseconds()
	s.timers.Insert(timers.New((s.Root.Time/interval+1)*interval, timers.Prepares, 0, lastingSequence))
}

func (s *State) findMarkedPrepare(p *holds.Participation) (item prepareRow, exists bool) {
	return s.prepares.SeekKey(getPrepareKey(p.Home+markedQueueOffset, p.Number), 0)
}

// removePrepare is called when p ends.
func (s *State) removePrepare(p *holds.Participation) {
	if item, exists := s.findMarkedPrepare(p); exists {
		s.prepares.Delete(item)
		s.counter.DeleteMarks(p, item.markSequence)
	} else if item, exists := s.prepares.SeekKey(getPrepareKey(p.Home, p.Number), 0); exists {
		s.prepares.Delete(item)
	}
}

// hasLastingPrepare reads no record, and only the rows that have been added since lastingSequence.
func (s *State) hasLastingPrepare(home int, lastingSequence uint64) bool {
	_, isLasting := s.findFirstPrepare(home + markedQueueOffset)
	item, exists := s.findFirstPrepare(home)
	for !isLasting && exists && item.queueAndNumber < getPrepareKey(home+1, 0) {
		isLasting = item.markSequence <= lastingSequence
		item, exists = s.prepares.Seek(prepareRow{queueAndNumber: item.queueAndNumber + 1})
	}
	return isLasting
}

// VisitPrepares marks the prepared transactions of each home that has a lasting one, and sends it a barrier.
// lastingSequence is Root.Sequence as of the previous visit, or zero.
func (s *State) VisitPrepares(lastingSequence uint64) {
	for home := range s.GroupCount {
		if !s.hasLastingPrepare(home, lastingSequence) {
			continue
		}
		markedCount := 0
		for item, exists := s.findFirstPrepare(home); exists; item, exists = s.findFirstPrepare(home) {
			if markedCount%tables.PrefetchBatchSize == 0 {
				s.prefetchPrepares(home, item)
			}
			markedCount++
			p := s.holds.FindParticipation(item.transaction)
			if !s.TakeWork(1 + len(p.Holds) + len(p.Effects)) {
				s.tasks.Add(tasks.New(tasks.Prepares, lastingSequence, 0))
				return
			}
			s.prepares.Delete(item)
			item.queueAndNumber = getPrepareKey(home+markedQueueOffset, p.Number)
			s.prepares.Insert(item)
			s.counter.InsertMarks(p, item.markSequence)
			s.ReleaseRecords()
		}
		s.exchange.SendBarrier(home)
	}
	if s.prepares.GetCount() > 0 {
		s.startPrepareTimer(s.Root.Sequence)
	}
}

// prefetchPrepares loads the records and the marks of a batch of the unmarked prepares of home, from first on.
func (s *State) prefetchPrepares(home int, first prepareRow) {
	item, exists := first, true
	for count := 0; exists && item.queueAndNumber < getPrepareKey(home+1, 0) && count < tables.PrefetchBatchSize; count++ {
		s.holds.AddPrefetch(item.transaction)
		item, exists = s.prepares.Seek(prepareRow{queueAndNumber: item.queueAndNumber + 1})
	}
	s.PrefetchRecords()
}

// HasPrepares reports whether a transaction of another group is prepared here.
func (s *State) HasPrepares() bool { return s.prepares.GetCount() > 0 }

// The arguments of a tasks.Positions.
const (
	positionsWithdrawal uint32 = iota
	positionsRenewal
)

// UpdatePositions is the owner's side of a withdrawal or a renewal. The two alternate, and each replaces a deferred
// one. A replaced renewal is still confirmed, because the home group sends the next one only then.
func (s *State) UpdatePositions(transaction core.Reference, action uint32) {
	p := s.holds.ModifyParticipation(transaction)
	if p == nil {
		return
	}
	s.tasks.Remove(tasks.New(tasks.Positions, transaction, uint64(positionsWithdrawal)))
	if s.tasks.Remove(tasks.New(tasks.Positions, transaction, uint64(positionsRenewal))) {
		s.exchange.SendOperationMessage(p.Home, exchange.KindExpired, p.Number, exchange.PositionsOperation)
	}
	if !s.TakeWork(max(0, len(p.Effects)-core.FreeOutcomeWork) + s.GetByteWork(p.SumEffectBytes())) {
		s.tasks.Add(tasks.New(tasks.Positions, transaction, uint64(action)))
		return
	}
	s.channel.EndPreparedMessages(p, nil)
	if action == positionsRenewal {
		s.channel.PrepareMessages(p)
		s.exchange.SendOperationMessage(p.Home, exchange.KindExpired, p.Number, exchange.PositionsOperation)
	}
}

// HandlePositionsMessage reports whether a RELEASE or an EXPIRE is a withdrawal or a renewal, and then handles it.
func (s *State) HandlePositionsMessage(transaction core.Reference, message *exchange.Message) bool {
	if message.OperationID != exchange.PositionsOperation {
		return false
	}
	switch p := s.holds.FindParticipation(transaction); {
	case p == nil || p.PrepareTimestamp == 0:
		return false
	case message.Kind == exchange.KindRelease:
		s.UpdatePositions(transaction, positionsWithdrawal)
	default:
		s.UpdatePositions(transaction, positionsRenewal)
	}
	return true
}
