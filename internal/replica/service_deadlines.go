package replica

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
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
		if isApplied && s.leadership.isServing() {
			answer(listEndedIDs(s.machine.state, changes), nil)
		} else {
			done(nil, leader.NewUnconfirmedError(request.NotLeader, s.self))
		}
	})
}

func listEndedIDs(state *engine.State, changes []*enginepb.DeadlineChange) (ids []string) {
	for _, change := range changes {
		if number, isOpen := state.FindTransactionNumber(change.TransactionId); !isOpen || state.FindTransaction(number).Phase == enginepb.Phase_PHASE_ABORTING {
			ids = append(ids, change.TransactionId)
		}
	}
	return ids
}
