package engine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// This file has the two-phase commit of a participant that is not the transaction's home.

// handlePrepare promises that the effects can be applied: a later COMMIT cannot fail.
func (s *State) handlePrepare(transaction reference, effects []effect) {
	p := s.modifyOrCreateParticipation(transaction)
	if failure := s.checkEffects(p, effects); failure != nil {
		if s.awaitsPreparedChanges(p, effects) {
			p.effects = append(p.effects[:0], effects...)
			s.retainAccounts(p)
		} else {
			s.refusePrepare(transaction, failure)
		}
		return
	}
	s.root.Clock++
	p.prepareTimestamp, p.prepareTime, p.effects = s.root.Clock, s.getTimerTime(), append(p.effects[:0], effects...)
	s.markPrepared(p)
	s.addPrepare(p)
	s.prepareMessages(p)
	awaitsStartChecks := s.prepareStarts(p)
	if !awaitsStartChecks {
		s.confirmPrepare(p)
	}
}

// markPrepared makes reads of the addresses of p wait for its outcome.
func (s *State) markPrepared(p *participation) {
	s.retainAccounts(p)
	for address := range p.visitPreparedAddresses {
		s.accounts.getAccount(address).addPrepared(p.prepareTimestamp, p.getReference())
	}
}

// visitPreparedAddresses is an iterator over the addresses whose value or free amount the outcome of a prepared
// participation can change. An address may occur more than once.
func (p *participation) visitPreparedAddresses(yield func([]byte) bool) {
	if p.prepareTimestamp != 0 {
		p.visitAffectedAddresses(yield)
	}
}

// visitAffectedAddresses is visitPreparedAddresses for any participation.
func (p *participation) visitAffectedAddresses(yield func([]byte) bool) {
	for i := range p.effects {
		if e := &p.effects[i]; e.changesAccount() && !yield(e.address) {
			return
		}
	}
	for _, h := range p.holds {
		// A reservation is usually followed by a change of the same counter, which is often one of the first effects.
		isVisited := func(e effect) bool { return e.changesAccount() && bytes.Equal(e.address, h.address) }
		if h.isReservation() && !slices.ContainsFunc(getFirstElements(p.effects), isVisited) && !yield(h.address) {
			return
		}
	}
}

func (s *State) confirmPrepare(p *participation) {
	reply := s.newGroupMessage(kindPrepared, p.number)
	reply.timestamp = p.prepareTimestamp
	s.sendMessage(p.home, reply)
}

func (s *State) refusePrepare(transaction reference, failure *enginepb.Failure) {
	home, number := splitReference(transaction)
	reply := s.newGroupMessage(kindPrepared, number)
	reply.failure = failure
	s.sendMessage(home, reply)
}

func (s *State) handleCommit(transaction reference, commit *groupMessage) {
	p := s.participations.modifyRecord(transaction)
	if p == nil || p.prepareTimestamp == 0 {
		panic(fmt.Sprintf("engine: transaction reference %#x commits at %d without having prepared", transaction,
			commit.timestamp))
	}
	s.applyEffects(&p.participation, commit)
	s.endParticipation(p, true)
}

func (s *State) handleAbort(transaction reference) {
	if p := s.participations.modifyRecord(transaction); p != nil {
		s.discardEffects(&p.participation)
		s.endParticipation(p, false)
	}
	home, number := splitReference(transaction)
	s.sendMessage(home, s.newGroupMessage(kindAborted, number))
}

func (s *State) endParticipation(p *remoteParticipation, committed bool) {
	s.releaseHolds(&p.participation, committed)
	s.removePrepare(&p.participation)
	s.participations.deleteRecord(p)
	s.unmarkPrepared(&p.participation)
	if p.prepareTimestamp == 0 && s.mayCoverWaiters() {
		for address := range p.visitAffectedAddresses {
			s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, address))
		}
	}
}

// unmarkPrepared resumes the reads and reservations that wait for the outcome of p.
func (s *State) unmarkPrepared(p *participation) {
	for address := range p.visitPreparedAddresses {
		s.accounts.getAccount(address).removePrepared(p.prepareTimestamp)
		s.resumeBlockedWaiters(s.newContinuation(timerBlockedWaiters, address))
	}
}
