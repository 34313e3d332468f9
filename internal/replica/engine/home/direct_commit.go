package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// This file has the commit of a transaction with Ending.awaits_intents; see package intents.

// addRequestParticipant is addParticipant for the owner of requested. A RESERVE or a READ needs no prepare.
func (t *Transaction) addRequestParticipant(owner int, requested *progress.Request) {
	isTracked := requested.Kind == progress.OperationRead
	if requested.Kind == progress.OperationReserve && owner != t.local.Home && !t.NeedsPrepare {
		t.RemoteReservations, isTracked = intents.Reservations(t.RemoteReservations).AddRequest(requested)
	}
	if isTracked {
		t.insertParticipant(owner)
	} else {
		t.addParticipant(owner)
	}
}

func (t *Transaction) advanceReservation(operationID uint32, status intents.ReservationStatus) {
	t.RemoteReservations = intents.Reservations(t.RemoteReservations).AdvanceStatus(operationID, status)
}

// requirePrepare is called when another group may get a hold of t that Transaction.remote_reservations cannot describe.
func (t *Transaction) requirePrepare() { t.NeedsPrepare, t.RemoteReservations = true, nil }

// commitDirectly follows the decision that certifies t. If the commit cannot follow at once, the participants prepare, so no
// transaction has to remember an intent.
func (s *State) commitDirectly(t *Transaction, decision *enginepb.Decision) {
	isReady := s.isReadyToCommit(t)
	if !t.Ending.AwaitsIntents {
		return // It has aborted, or is held.
	}
	s.completionEffects = progress.AppendCompletionEffects(s.completionEffects[:0], t.Ending.Completion)
	effects := s.completionEffects
	s.intents.StopAwaiting(t.Number, t.Ending)
	if !isReady || !s.intents.TryUseIntents(decision, t.RemoteReservations, effects) {
		s.report.IntentFallbackCount++
		s.sendPrepares(t, effects)
		return
	}
	// The changes of counters commute, so they need no order among themselves.
	mayShare := !slices.ContainsFunc(effects, func(e progress.Effect) bool { return e.Kind != progress.EffectAdd })
	commit := s.exchange.NewMessage(exchange.KindCommit, t.Number)
	commit.Timestamp = s.exchange.BeginDirectCommit(mayShare)
	var ownerBuffer [8]int
	owners := s.appendOwners(ownerBuffer[:0], effects)
	for _, group := range t.Participants {
		if int(group) != s.Group {
			s.exchange.SendDirectCommit(int(group), t.Number, s.selectOwnedEffects(effects, owners, int(group)))
		}
	}
	for i, owner := range owners {
		if !slices.Contains(t.Participants, uint32(owner)) {
			s.exchange.AddCredit(owner, effects[i].Address, effects[i].Delta)
		}
	}
	s.report.DirectCommitCount++
	s.completeCommit(t, commit, s.History.NewOutcome())
}

// PrepareAwaitingTransactions sends the PREPARE messages of all transactions with Ending.awaits_intents.
func (s *State) PrepareAwaitingTransactions() {
	for _, number := range s.intents.ListAwaiting() {
		t := s.transactions.ModifyRecord(number)
		s.intents.StopAwaiting(number, t.Ending)
		s.sendPrepares(t, progress.AppendCompletionEffects(nil, t.Ending.Completion))
		s.FinishCommand()
	}
}
