package home

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// An unreachable participant keeps a sender undecided, and the fences of its messages would stop receivers that do not
// involve that participant. The home group knows that no commit has been reported, so after withdrawalTimeout it
// withdraws the positions of those messages. It then commits only after their owners have reserved new positions.
//
// The withdrawal is a RELEASE of PositionsOperation, and the renewal an EXPIRE of it.
const (
	// withdrawalTimeout doubles with each renewal, so that a transaction also commits over slow links.
	withdrawalTimeout  = time.Second
	maxWithdrawalShift = 20
)

// recordMessageOwners is called when the program of t has ended. owners has the group of each effect.
func (s *State) recordMessageOwners(t *Transaction, effects []progress.Effect, owners []int) {
	for i, owner := range owners {
		if effects[i].Kind == progress.EffectMessage && owner != s.Group &&
			!slices.Contains(t.Ending.MessageOwners, uint32(owner)) {
			t.Ending.MessageOwners = append(t.Ending.MessageOwners, uint32(owner))
		}
	}
	if len(t.Ending.MessageOwners) > 0 {
		s.startWithdrawalTimer(t)
	}
}

func (s *State) startWithdrawalTimer(t *Transaction) {
	timeout := withdrawalTimeout << min(t.Ending.RenewalCount, maxWithdrawalShift)
	t.Ending.WithdrawalTime = s.Root.Time + timeout.Microseconds()
	s.timers.Insert(timers.New(t.Ending.WithdrawalTime, timers.Withdrawal, 0, t.Number))
}

func (s *State) stopWithdrawalTimer(t *Transaction) {
	if t.Ending.WithdrawalTime != 0 {
		s.timers.Delete(timers.New(t.Ending.WithdrawalTime, timers.Withdrawal, 0, t.Number))
		t.Ending.WithdrawalTime = 0
	}
}

// WithdrawPositions is called when the timers.Withdrawal of a transaction has fired.
func (s *State) WithdrawPositions(number uint64) {
	t := s.transactions.ModifyRecord(number)
	t.Ending.WithdrawalTime = 0
	for _, owner := range t.Ending.MessageOwners {
		s.exchange.SendOperationMessage(int(owner), exchange.KindRelease, t.Number, exchange.PositionsOperation)
	}
}

func (t *Transaction) hasWithdrawnPositions() bool {
	return len(t.Ending.MessageOwners) > 0 && t.Ending.WithdrawalTime == 0
}

// renewPositions is called when t is otherwise ready to commit. The confirmations count as PREPARED.
func (s *State) renewPositions(t *Transaction) {
	t.Ending.Awaited = append(t.Ending.Awaited, t.Ending.MessageOwners...)
	t.Ending.RenewalCount++
	s.startWithdrawalTimer(t)
	for _, owner := range t.Ending.MessageOwners {
		s.exchange.SendOperationMessage(int(owner), exchange.KindExpire, t.Number, exchange.PositionsOperation)
	}
}

// HandleRenewedPositions counts the confirmation of a renewal as PREPARED.
func (s *State) HandleRenewedPositions(source int, message *exchange.Message) {
	if t := s.transactions.FindRecord(message.Transaction); t != nil && t.Phase == phaseFinished && t.Ending.RenewalCount > 0 {
		s.HandlePrepared(source, message)
	}
}
