package replica

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// ExtendDeadlines logs changes, and passes the IDs among them that can no longer commit to done.
func (s *TransactionService) ExtendDeadlines(changes []*enginepb.DeadlineChange, done func(endedIDs []string, err *request.Error)) {
	err := s.leadership.checkServing()
	for index := 0; err == nil && index < len(changes); index++ {
		err = s.shardMap.checkHome(changes[index].TransactionId)
	}
	if err != nil {
		done(nil, err)
		return
	}
	// The changes are idempotent, so the caller may repeat them at the next leader.
	answer := holdAnswer(s.leadership, request.NotLeader, done)
	s.leadership.leader.ExtendDeadlines(changes, func(isApplied bool) {
		if !isApplied || !s.leadership.isServing() {
			done(nil, leader.NewUnconfirmedError(request.NotLeader, s.self))
			return
		}
		answer(listEndedIDs(s.machine, changes))
	})
}

// listEndedIDs follows the entry of changes. It returns a redirect if a move has made one of them void.
func listEndedIDs(machine *stateMachine, changes []*enginepb.DeadlineChange) (ids []string, _ *request.Error) {
	state := machine.state
	for _, change := range changes {
		if err := machine.checkShardIsServed(keyspace.GetTransactionShard(change.TransactionId)); err != nil {
			return nil, err
		}
		if number, isOpen := state.FindTransactionNumber(change.TransactionId); !isOpen || state.FindTransaction(number).Phase == enginepb.Phase_PHASE_ABORTING {
			ids = append(ids, change.TransactionId)
		} else if state.HasSeenMove() && state.ExtendsDeadline(state.FindTransaction(number), change.Deadline) {
			return nil, request.NewRedirect(state.GetShardMap().GetEpoch(), "transaction %q is part of a move of shards", change.TransactionId)
		}
	}
	return ids, nil
}
