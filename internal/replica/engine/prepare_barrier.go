package engine

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A transaction stays prepared while any of its participants is unreachable, but a read depends only on its home group.
// A group therefore sends barriers to the home of a lasting prepare, after which no earlier read has to wait for it.
//
// A reservation that its outcome may cover still waits, because the transaction first gets the marks of undecided.go.
//
// State.prepares holds (queue and transaction number, rank of the marks, reference). The queue is the home, plus
// markedQueueOffset once the marks exist.
const (
	prepareBarrierInterval = 100 * time.Millisecond
	markedQueueOffset      = 1 << homeBits
	prepareQueueShift      = 63 - homeBits
)

func getPrepareKey(queue int, number uint64) uint64 { return uint64(queue)<<prepareQueueShift | number }

func (s *State) findFirstPrepare(queue int) (item memory.Item, exists bool) {
	item, exists = s.prepares.Seek(memory.Item{Key: getPrepareKey(queue, 0)})
	return item, exists && item.Key>>prepareQueueShift == uint64(queue)
}

// addPrepare is called when p has prepared.
func (s *State) addPrepare(p *participation) {
	if s.prepares.GetCount() == 0 {
		s.startPrepareTimer()
	}
	s.prepares.Insert(memory.Item{Key: getPrepareKey(p.home, p.number), Rank: s.takeSequence(), Value: p.getReference()})
}

// startPrepareTimer rounds the due time, so that repeated calls set one timer.
func (s *State) startPrepareTimer() {
	interval := prepareBarrierInterval.Microseconds()
	s.timers.Insert(newTimer((s.root.Time/interval+1)*interval, timerPrepares, 0, 0))
}

func (s *State) findMarkedPrepare(p *participation) (item memory.Item, exists bool) {
	return s.prepares.SeekKey(getPrepareKey(p.home+markedQueueOffset, p.number), 0)
}

// removePrepare is called when p ends.
func (s *State) removePrepare(p *participation) {
	if item, exists := s.findMarkedPrepare(p); exists {
		s.prepares.Delete(item)
		s.deleteMarks(p, item.Rank)
	} else if item, exists := s.prepares.SeekKey(getPrepareKey(p.home, p.number), 0); exists {
		s.prepares.Delete(item)
	}
}

// visitPrepares marks the prepared transactions, and sends a barrier to each home that had a marked one already.
func (s *State) visitPrepares() {
	for home := range s.groupCount {
		_, isLasting := s.findFirstPrepare(home + markedQueueOffset)
		for item, exists := s.findFirstPrepare(home); exists; item, exists = s.findFirstPrepare(home) {
			p := s.findParticipation(item.Value)
			if !s.takeWork(1 + len(p.holds) + len(p.effects)) {
				s.timers.Insert(newTimer(s.root.Time, timerPrepares, 0, 0))
				return
			}
			s.prepares.Delete(item)
			item.Key = getPrepareKey(home+markedQueueOffset, p.number)
			s.prepares.Insert(item)
			s.insertMarks(p, item.Rank)
			s.releaseRecords()
		}
		if isLasting {
			s.sendBarrier(home)
		}
	}
	if s.prepares.GetCount() > 0 {
		s.startPrepareTimer()
	}
}

// resumeAllBlockedWaiters visits State.blockedWaiters from the address hash in c.address on. Another address with an
// equal hash is resumed by a later barrier or by the outcome.
func (s *State) resumeAllBlockedWaiters(c continuation) {
	item, exists := s.blockedWaiters.Seek(memory.Item{Key: binary.LittleEndian.Uint64(c.address)})
	for ; exists; item, exists = s.blockedWaiters.Seek(memory.Item{Key: item.Key, Rank: math.MaxUint64}) {
		if s.usedWork >= s.workBudget {
			c.address = appendWord(nil, item.Key)
			s.deferContinuation(c)
			return
		}
		_, h := s.findWaiter(item)
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, h.address))
		s.usedWork++
	}
}
