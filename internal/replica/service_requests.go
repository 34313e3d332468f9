package replica

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// ListUnresolvedRequests passes the page that begins at the transaction number first to done.
func (s *TransactionService) ListUnresolvedRequests(first uint64, done func(engine.UnresolvedPage, *request.Error)) {
	queryConfirmedState(s.leadership, done, func() engine.UnresolvedPage { return s.machine.state.ListUnresolvedRequests(first) })
}

// queryConfirmedState runs query on the current state, and passes its result to done once a follower has confirmed that state.
func queryConfirmedState[Result any](l *leadership, done func(Result, *request.Error), query func() Result) {
	runAfterReadIndex(l, done, func() {
		if err := l.checkServing(); err != nil {
			done(*new(Result), err)
			return
		}
		holdAnswer(l, request.NotLeader, done)(query(), nil)
	})
}

// ResolveRequests logs resolutions. done gets one element for each, which is nil unless it was refused.
func (s *TransactionService) ResolveRequests(resolutions []*enginepb.FetchResolution, done func([]*request.Error, *request.Error)) {
	proposeInParts(s, resolutions, s.proposeResolutions, done)
}

func (s *TransactionService) proposeResolutions(resolutions []*enginepb.FetchResolution, done func([]*request.Error, *request.Error)) {
	answer := holdAnswer(s.leadership, request.OutcomeUnknown, done)
	s.leadership.leader.ResolveRequests(resolutions, func(refusals []*request.Error) {
		if refusals == nil {
			done(nil, s.leadership.newLostLeaderError("resolved the requests"))
			return
		}
		for index, refusal := range refusals {
			if refusal.GetCode() != request.NotFound {
				continue
			}
			if err := checkArchiveWait(s.machine.state, resolutions[index].TransactionId); err != nil {
				answer(nil, err)
				return
			}
		}
		answer(refusals, nil)
	})
}
