package participant

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// This file has the two-phase commit of a participant that is not the transaction's home.

// HandlePrepare promises that the effects can be applied: a later COMMIT cannot fail.
func (s *State) HandlePrepare(transaction core.Reference, effects []progress.Effect) {
	p := s.holds.ModifyOrCreateParticipation(transaction)
	if s.AwaitsPredecessor(transaction) {
		s.storeUnpreparedEffects(p, effects)
		s.tasks.Add(tasks.New(tasks.Prepare, transaction, 0))
		return
	}
	if failure := s.checkEffects(p, effects); failure != nil {
		if s.counter.AwaitsPreparedChanges(p, effects) {
			s.storeUnpreparedEffects(p, effects)
		} else {
			s.refusePrepare(transaction, failure)
		}
		return
	}
	if s.counter.AwaitsIntentEnd(p, effects) || s.awaitsEarlierWrites(p, effects) {
		s.storeUnpreparedEffects(p, effects)
		return
	}
	s.Root.Clock++
	p.PrepareTimestamp, p.PrepareTime, p.Effects = s.Root.Clock, s.GetTimerTime(), append(p.Effects[:0], effects...)
	s.markPrepared(p)
	s.addPrepare(p)
	s.channel.PrepareMessages(p)
	awaitsStartChecks := s.children.PrepareStarts(p)
	if !awaitsStartChecks {
		s.confirmPrepare(p)
	}
}

func (s *State) storeUnpreparedEffects(p *holds.Participation, effects []progress.Effect) {
	p.Effects = append(p.Effects[:0], effects...)
	s.retainAccounts(p)
}

// markPrepared makes reads of the addresses of p wait for its outcome.
func (s *State) markPrepared(p *holds.Participation) {
	s.retainAccounts(p)
	for address := range p.VisitPreparedAddresses {
		s.accounts.GetAccount(address).AddPrepared(p.PrepareTimestamp, p.GetReference())
	}
}

func (s *State) confirmPrepare(p *holds.Participation) {
	reply := s.exchange.NewMessage(exchange.KindPrepared, p.Number)
	reply.Timestamp = p.PrepareTimestamp
	if s.channel.HasLastingMessages(p) {
		reply.OperationID = exchange.HasConsumedMessages
	}
	s.exchange.SendMessage(p.Home, reply)
}

func (s *State) refusePrepare(transaction core.Reference, failure *enginepb.Failure) {
	home, number := core.SplitReference(transaction)
	reply := s.exchange.NewMessage(exchange.KindPrepared, number)
	reply.Failure = failure
	s.exchange.SendMessage(home, reply)
}

func (s *State) handleCommit(transaction core.Reference, commit *exchange.Message) {
	p := s.holds.ModifyParticipation(transaction)
	if p == nil || p.PrepareTimestamp == 0 {
		panic(fmt.Sprintf("engine: transaction reference %#x commits at %d without having prepared", transaction,
			commit.Timestamp))
	}
	s.applyEffects(p, commit)
	s.endParticipation(p, true)
}

func (s *State) handleAbort(transaction core.Reference, abort *exchange.Message) {
	if p := s.holds.ModifyParticipation(transaction); p != nil {
		s.discardEffects(p)
		s.endParticipation(p, false)
	}
	home, _ := core.SplitReference(transaction)
	s.sendAborted(home, abort, 0)
}

// sendAborted answers abort. flag is zero or exchange.DeferredAbort.
func (s *State) sendAborted(home int, abort *exchange.Message, flag uint32) {
	reply := s.exchange.NewMessage(exchange.KindAborted, abort.Transaction)
	reply.Sequence, reply.OperationID = abort.Sequence, flag
	s.exchange.SendMessage(home, reply)
}

func (s *State) endParticipation(p *holds.Participation, committed bool) {
	s.releaseHolds(p, committed)
	s.removePrepare(p)
	s.holds.DeleteParticipation(p)
	s.unmarkPrepared(p)
	if p.PrepareTimestamp == 0 && s.counter.MayCoverWaiters() {
		s.counter.ResumeAffectedWaiters(p)
	}
}

// unmarkPrepared resumes the reads and reservations that wait for the outcome of p.
func (s *State) unmarkPrepared(p *holds.Participation) {
	for address := range p.VisitPreparedAddresses {
		a := s.accounts.GetAccount(address)
		a.RemovePrepared(p.PrepareTimestamp)
		s.trimLastWrite(a)
		s.counter.ResumeBlockedWaiters(tasks.NewContinuation(tasks.BlockedWaiters, address))
	}
}

// RepeatPrepare is called when a credit or a write without a lock has waited for a barrier.
func (s *State) RepeatPrepare(transaction core.Reference) {
	if p := s.holds.FindParticipation(transaction); p != nil && len(p.Effects) > 0 { // An UNPREPARE removes them.
		s.ContinuePrepare(transaction)
	}
}

// ContinuePrepare handles a PREPARE whose effects are stored, unless its transaction has aborted.
func (s *State) ContinuePrepare(transaction core.Reference) {
	if p := s.holds.ModifyParticipation(transaction); p != nil && p.PrepareTimestamp == 0 {
		effects := slices.Clone(p.Effects)
		s.UsedWork += len(effects)
		s.discardEffects(p)
		p.Effects = p.Effects[:0]
		s.HandlePrepare(transaction, effects)
	}
}

// ApplyStartCheck answers the PREPARE of a parent once the checks of its starts have decided it.
func (s *State) ApplyStartCheck(check *enginepb.StartCheck) {
	switch parent, isDecided := s.children.RecordStartCheck(check); {
	case !isDecided:
	case check.FailureCode != "":
		// The home's ABORT releases the parent's other starts.
		s.refusePrepare(parent, &enginepb.Failure{Code: check.FailureCode, Message: check.FailureMessage})
	default:
		s.confirmPrepare(s.holds.FindParticipation(parent))
	}
}

// HandleOutcome applies a COMMIT or an ABORT from the group source, or defers it for lack of budget.
func (s *State) HandleOutcome(source int, message *exchange.Message) {
	transaction := core.NewReference(source, message.Transaction)
	successor := core.NewReference(source, message.Sequence)
	if stream := s.Root.Streams[source]; message.Kind == exchange.KindAbort {
		stream.LastFollowUp = max(stream.LastFollowUp, message.Sequence)
	}
	p, work := s.holds.ModifyParticipation(transaction), 0
	if p != nil {
		work = max(0, len(p.Holds)+len(p.Effects)-core.FreeOutcomeWork) + s.GetByteWork(p.SumEffectBytes())
	}
	if s.AwaitsPredecessor(transaction) || !s.prepareOutcome(p, message) || !s.TakeWork(work) {
		c := tasks.NewContinuation(tasks.RemoteOutcome, message.EncodeStored())
		c.Group = uint32(source)
		s.tasks.DeferContinuation(c)
		if message.Sequence != 0 {
			if message.Kind == exchange.KindAbort && !s.AwaitsPredecessor(successor) {
				s.sendAborted(source, message, exchange.DeferredAbort)
			}
			s.DeferSuccessor(successor)
		}
		return
	}
	if p != nil && message.Sequence != 0 {
		s.passHolds(p, successor, message)
	}
	if message.Kind == exchange.KindCommit {
		s.handleCommit(transaction, message)
	} else {
		s.handleAbort(transaction, message)
	}
}

// prepareOutcome reports whether the budget covers what outcome loads apart from p, which may be nil. A commit consumes only
// messages that fit a choice record, but an abort may return any number.
func (s *State) prepareOutcome(p *holds.Participation, outcome *exchange.Message) bool {
	return outcome.Kind == exchange.KindCommit || p == nil || s.channel.LoadHeldMessages(p)
}

// ContinueOutcome is the turn of a tasks.RemoteOutcome.
func (s *State) ContinueOutcome(c tasks.Continuation) {
	outcome := s.exchange.DecodeStoredMessage(c.Address)
	if s.prepareOutcome(s.holds.ModifyParticipation(core.NewReference(int(c.Group), outcome.Transaction)), outcome) {
		s.HandleOutcome(int(c.Group), outcome)
	} else {
		s.tasks.DeferContinuation(c)
	}
}

// HandleUnprepare revokes a prepare, and keeps the holds.
func (s *State) HandleUnprepare(transaction core.Reference) {
	s.tasks.Remove(tasks.New(tasks.Prepare, transaction, 0))
	if p := s.holds.ModifyParticipation(transaction); p != nil {
		s.UsedWork += len(p.Effects)
		s.discardEffects(p)
		s.removePrepare(p)
		s.unmarkPrepared(p)
		p.PrepareTimestamp, p.PrepareTime, p.Effects, p.OverflowCheck = 0, 0, nil, holds.OverflowCheck{}
	}
	home, number := core.SplitReference(transaction)
	s.exchange.SendMessage(home, s.exchange.NewMessage(exchange.KindUnprepared, number))
}

// PrepareLocal is called when the program of a transaction of this group has ended with the effects in p. Unlike a
// PREPARE it promises nothing. One of CommitLocal, AbortLocal and UnprepareLocal must follow with markSequence.
func (s *State) PrepareLocal(p *holds.Participation) (markSequence uint64, awaitsStartChecks bool) {
	s.retainAccounts(p)
	markSequence = s.TakeSequence()
	s.counter.InsertMarks(p, markSequence)
	return markSequence, s.children.PrepareStarts(p)
}

// CheckLocal returns the reason why the effects of p cannot be applied now, or nil. If isWaiting is set, they cannot be
// applied yet, and a timers.OverflowCheck follows.
func (s *State) CheckLocal(p *holds.Participation) (failure *enginepb.Failure, isWaiting bool) {
	if failure := s.checkEffects(p, p.Effects); failure != nil {
		return failure, s.counter.AwaitsPreparedChanges(p, p.Effects)
	}
	return nil, s.counter.AwaitsIntentEnd(p, p.Effects) || s.awaitsEarlierWrites(p, p.Effects)
}

// CommitLocal applies the effects of p, which CheckLocal has just accepted, and releases its holds.
func (s *State) CommitLocal(p *holds.Participation, markSequence uint64, commit *exchange.Message) {
	s.applyEffects(p, commit)
	s.releaseHolds(p, true)
	s.counter.UnmarkUndecided(p, markSequence)
}

// AbortLocal empties p. markSequence is zero without a preceding PrepareLocal.
func (s *State) AbortLocal(p *holds.Participation, markSequence uint64) {
	s.discardEffects(p)
	s.releaseHolds(p, false)
	s.counter.UnmarkUndecided(p, markSequence)
	p.ClearLists()
}

// UnprepareLocal undoes PrepareLocal, and keeps the holds.
func (s *State) UnprepareLocal(p *holds.Participation, markSequence uint64) {
	s.discardEffects(p)
	s.counter.UnmarkUndecided(p, markSequence)
	p.Effects, p.OverflowCheck = nil, holds.OverflowCheck{}
}
