package replica

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// ExtendDeadlines logs changes, and passes the IDs among them that can no longer commit to done.
func (s *TransactionService) ExtendDeadlines(changes []*enginepb.DeadlineChange, done func(endedIDs []string, err *request.Error)) {
	if s.leadership.checkServing() == nil {
		// The leader's clock may be slow, and the log's time old.
		limit := max(s.machine.state.GetTime(), s.loop.WallTime().UnixMicro()) + limits.MaxDuration.Microseconds()
		for index, change := range changes {
			if change.Deadline > limit {
				done(nil, request.NewError(request.InvalidArgument, "extensions[%d].deadline_micros: %d is more than MaxDuration = %v ahead",
					index, change.Deadline, limits.MaxDuration))
				return
			}
		}
	}
	proposeInParts(s, changes, s.proposeDeadlineChanges, done)
}

func (s *TransactionService) proposeDeadlineChanges(changes []*enginepb.DeadlineChange, done func([]string, *request.Error)) {
	answer := holdAnswer(s.leadership, request.OutcomeUnknown, done)
	s.leadership.leader.ExtendDeadlines(changes, func(isApplied bool) {
		if !isApplied || !s.leadership.isServing() {
			done(nil, leader.NewUnconfirmedError(request.OutcomeUnknown, s.self))
			return
		}
		answer(listEndedIDs(s.machine, changes))
	})
}

// listEndedIDs follows the entry of changes. It returns a retryable error if one of them was void for an open transaction.
func listEndedIDs(machine *stateMachine, changes []*enginepb.DeadlineChange) (ids []string, _ *request.Error) {
	state := machine.state
	for _, change := range changes {
		if err := machine.checkShardIsServed(keyspace.GetTransactionShard(change.TransactionId)); err != nil {
			return nil, err
		}
		if err := checkArchiveWait(state, change.TransactionId); err != nil {
			return nil, err
		}
		if number, isOpen := state.FindTransactionNumber(change.TransactionId); !isOpen && state.FindIDReservation(change.TransactionId) != nil {
			return nil, request.NewError(request.OutcomeUnknown, "transaction %q is about to start; repeat the call", change.TransactionId)
		} else if !isOpen || state.FindTransaction(number).Phase == enginepb.Phase_PHASE_ABORTING {
			ids = append(ids, change.TransactionId)
		} else if state.ExtendsDeadline(state.FindTransaction(number), change.Deadline) {
			// Other changes of the entry may have applied.
			return nil, request.NewError(request.OutcomeUnknown, "transaction %q has started or moved during the call; repeat it", change.TransactionId)
		}
	}
	return ids, nil
}
