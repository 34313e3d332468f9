package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// handlePrepare promises that the effects can be applied: a later COMMIT cannot fail.
func (s *State) handlePrepare(transaction reference, effects []effect) {
	p := s.modifyOrCreateParticipation(transaction)
	for _, e := range effects {
		if failure := s.checkEffect(p, &e); failure != nil {
			s.refusePrepare(transaction, failure)
			return
		}
	}
	s.root.Clock++
	p.prepareTimestamp, p.effects = s.root.Clock, append(p.effects[:0], effects...)
	for _, e := range effects {
		if e.kind == effectAdd && e.delta > 0 {
			s.counters.addAmounts(e.address, 0, e.delta)
		}
	}
	s.visitPreparedItems(p, s.prepared.Insert)
	awaitsStartChecks := s.prepareStarts(p)
	if !awaitsStartChecks {
		s.confirmPrepare(p)
	}
}

func (s *State) confirmPrepare(p *participation) {
	home, number := splitReference(p.Number)
	reply := s.newGroupMessage(kindPrepared, number)
	reply.timestamp = p.prepareTimestamp
	s.sendMessage(home, reply)
}

func (s *State) refusePrepare(transaction reference, failure *enginepb.Failure) {
	home, number := splitReference(transaction)
	reply := s.newGroupMessage(kindPrepared, number)
	reply.failure = failure
	s.sendMessage(home, reply)
}

func (s *State) checkEffect(p *participation, e *effect) *enginepb.Failure {
	switch e.kind {
	case effectAdd:
		return s.checkCounterChange(p, e)
	case effectWrite:
		if _, exclusiveCount, _ := p.countGranted(operationLock, e.address); exclusiveCount == 0 {
			return newFailure(abortcode.InvalidArgument, "the write to %s has no exclusive lock", describeAddress(e.address))
		}
	case effectMessage, effectStart:
	default:
		return newFailure(abortcode.InvalidArgument, "an effect has the unknown kind %d", e.kind)
	}
	return nil
}

// visitPreparedItems visits the items that a prepared participation has in State.prepared: one for each
// address whose value or free amount its outcome can change.
func (s *State) visitPreparedItems(p *participation, visit func(memory.Item)) {
	visitAddress := func(address []byte) {
		visit(memory.Item{Key: s.hashAddress(address), Rank: uint64(p.prepareTimestamp), Value: p.Number})
	}
	for _, e := range p.effects {
		if e.kind == effectAdd || e.kind == effectWrite {
			visitAddress(e.address)
		}
	}
	for _, h := range p.holds {
		// A reservation is usually followed by a change of the same counter, which is often one of the first effects.
		isVisited := func(e effect) bool { return bytes.Equal(e.address, h.address) }
		if h.kind == operationReserve && !slices.ContainsFunc(p.effects[:min(4, len(p.effects))], isVisited) {
			visitAddress(h.address)
		}
	}
}

func (s *State) handleCommit(transaction reference, timestamp int64, mayHaveRunInSource bool) {
	p := s.participations.modifyRecord(transaction)
	if p == nil || p.prepareTimestamp == 0 {
		panic(fmt.Sprintf("engine: transaction reference %#x commits at %d without having prepared", transaction, timestamp))
	}
	s.root.Clock = max(s.root.Clock, timestamp)
	// A COMMIT that the backup contains was sent before its home group knew of the restore.
	mayHaveRunInSource = mayHaveRunInSource || p.prepareTimestamp <= s.root.Restoration.GetLastClock()
	hasCheckedStarts := s.endPreparedStarts(transaction, true, mayHaveRunInSource)
	for _, e := range p.effects {
		if e.kind == effectAdd {
			s.commitChange(Change{Address: e.address, Timestamp: timestamp, Delta: e.delta})
			continue
		}
		switch details := e.decodeDetails(); e.kind {
		case effectWrite:
			s.commitChange(Change{Address: e.address, Timestamp: timestamp, Value: details.Value})
		case effectMessage:
			s.acceptMessage(&enginepb.MessageContent{
				Address: e.address, Id: details.Id, Sender: details.Sender, Payload: details.Value, Attributes: details.Attributes,
			}, details.Duration, details.Consumers)
		case effectStart:
			if !hasCheckedStarts {
				s.scheduleStart(decodeStart(e.encoded), mayHaveRunInSource)
			}
		}
	}
	s.endParticipation(p, true)
}

func (s *State) handleAbort(transaction reference) {
	if p := s.participations.modifyRecord(transaction); p != nil {
		s.endPreparedStarts(transaction, false, false)
		s.endParticipation(p, false)
	}
	home, number := splitReference(transaction)
	s.sendMessage(home, s.newGroupMessage(kindAborted, number))
}

func (s *State) endParticipation(p *participation, committed bool) {
	// The waiters go first, so that nothing released below is granted to this transaction again.
	for _, h := range p.holds {
		s.removeWaiter(p, h)
	}
	p.deleted = true
	for _, h := range p.holds {
		s.releaseHold(p, h, committed)
	}
	if p.prepareTimestamp == 0 {
		return
	}
	for _, e := range p.effects {
		if e.kind == effectAdd && e.delta > 0 {
			s.counters.addAmounts(e.address, 0, -e.delta)
		}
	}
	s.visitPreparedItems(p, func(item memory.Item) {
		s.prepared.Delete(item)
		s.resumeBlockedWaiters(item.Key)
	})
}
