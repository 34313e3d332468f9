package replica

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// maxEarlyConfirmationCount bounds the memory of the confirmed IDs that are not open to about 250 MB.
const maxEarlyConfirmationCount = 8 << 20

// ConfirmTransactions logs confirmations. done gets the status of each ID afterwards, except that IsUnconfirmed is that before the call.
func (s *TransactionService) ConfirmTransactions(confirmations []*enginepb.Confirmation, done func([]engine.ConfirmationStatus, *request.Error)) {
	proposeInParts(s, confirmations, s.proposeConfirmations, done)
}

func (s *TransactionService) proposeConfirmations(confirmations []*enginepb.Confirmation, done func([]engine.ConfirmationStatus, *request.Error)) {
	state, statuses := s.machine.state, make([]engine.ConfirmationStatus, len(confirmations))
	if state.GetRestoration() == nil {
		done(nil, request.NewError(request.FailedPrecondition, "group %d was not restored, so no transaction needs a confirmation", s.self.Group))
		return
	}
	_, earlyCount := state.GetConfirmationCounts()
	for index, confirmation := range confirmations {
		statuses[index] = state.GetConfirmationStatus(confirmation.TransactionId)
		if earlyCount >= maxEarlyConfirmationCount && !statuses[index].IsUnconfirmed {
			done(nil, request.NewError(request.FailedPrecondition, "group %d has %d confirmed IDs that are not open, which is the limit, and %q is not "+
				"unconfirmed; confirm only the IDs of 'reprise restore unconfirmed'", s.self.Group, earlyCount, confirmation.TransactionId))
			return
		}
	}
	answer := holdAnswer(s.leadership, request.OutcomeUnknown, done)
	s.leadership.leader.ConfirmTransactions(confirmations, func(isApplied bool) {
		if !isApplied || !s.leadership.isServing() {
			done(nil, leader.NewUnconfirmedError(request.OutcomeUnknown, s.self))
			return
		}
		answer(statuses, s.updateConfirmationStatuses(confirmations, statuses))
	})
}

// updateConfirmationStatuses follows the entry of confirmations. It returns a retryable error if a move may have made one void.
func (s *TransactionService) updateConfirmationStatuses(confirmations []*enginepb.Confirmation, statuses []engine.ConfirmationStatus) *request.Error {
	for index, confirmation := range confirmations {
		id := confirmation.TransactionId
		if err := s.machine.checkShardIsServed(keyspace.GetTransactionShard(id)); err != nil {
			return err
		}
		status := s.machine.state.GetConfirmationStatus(id)
		if status.IsUnconfirmed || status.HasSourceAborted && confirmation.UndoesAbort {
			return request.NewError(request.OutcomeUnknown, "the shard of transaction %q has been frozen during the call; repeat it", id)
		}
		status.IsUnconfirmed = statuses[index].IsUnconfirmed
		statuses[index] = status
	}
	return nil
}

// UnconfirmedPage is the result of engine.State.ListUnconfirmedIDs.
type UnconfirmedPage struct {
	IDs       []string
	NextShard int
}

// ListUnconfirmedTransactions passes the page that begins at firstShard to done.
func (s *RestoreService) ListUnconfirmedTransactions(firstShard int, done func(UnconfirmedPage, *request.Error)) {
	queryConfirmedState(s.leadership, done, func() (page UnconfirmedPage) {
		page.IDs, page.NextShard = s.machine.state.ListUnconfirmedIDs(firstShard)
		return page
	})
}
