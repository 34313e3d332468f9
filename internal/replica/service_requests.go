package replica

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// ListUnresolvedRequests passes the page that begins at the transaction number first to done.
func (s *TransactionService) ListUnresolvedRequests(first uint64, done func(engine.UnresolvedPage, *request.Error)) {
	runAfterReadIndex(s.leadership, done, func() {
		if err := s.leadership.checkServing(); err != nil {
			done(engine.UnresolvedPage{}, err)
			return
		}
		holdAnswer(s.leadership, request.NotLeader, done)(s.machine.state.ListUnresolvedRequests(first), nil)
	})
}

// ResolveRequests logs resolutions. done gets one element for each, which is nil unless it was refused.
func (s *TransactionService) ResolveRequests(resolutions []*enginepb.FetchResolution, done func([]*request.Error, *request.Error)) {
	err := s.leadership.checkServing()
	for index := 0; err == nil && index < len(resolutions); index++ {
		err = s.shardMap.checkHome(resolutions[index].TransactionId)
	}
	if err != nil {
		done(nil, err)
		return
	}
	answer := holdAnswer(s.leadership, request.OutcomeUnknown, done)
	s.leadership.leader.ResolveRequests(resolutions, func(refusals []*request.Error) {
		if refusals == nil {
			done(nil, s.leadership.newLostLeaderError("resolved the requests"))
		} else {
			answer(refusals, nil)
		}
	})
}
