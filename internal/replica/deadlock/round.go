package deadlock

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

const (
	phaseScan            = peerpb.DeadlockPhase_DEADLOCK_PHASE_SCAN
	phaseConfirmAtHomes  = peerpb.DeadlockPhase_DEADLOCK_PHASE_CONFIRM_AT_HOMES
	phaseConfirmAtOwners = peerpb.DeadlockPhase_DEADLOCK_PHASE_CONFIRM_AT_OWNERS
	phaseFailVictims     = peerpb.DeadlockPhase_DEADLOCK_PHASE_FAIL_VICTIMS

	// pageLength limits the requests of a query or a reply, and thus the work of one event and of one log entry.
	pageLength = 4096
)

// Group is the state of one group. *engine.State implements it, and documents the methods.
type Group interface {
	GetLockWaitHash() uint64
	ScanLockRequests(cursor *peerpb.LockCursor, limit int, seed uint64) ([]*peerpb.LockRequest, *peerpb.LockCursor)
	ConfirmLockRequestAtHome(*peerpb.LockRequest) bool
	HasAppliedReleases(*peerpb.LockRequest) bool
	ConfirmLockRequestAtOwner(*peerpb.LockRequest) bool
}

// answerQuery returns the reply of group. It does not log the victims of phaseFailVictims.
func answerQuery(group Group, query *peerpb.DeadlockQuery) *peerpb.DeadlockReply {
	reply := &peerpb.DeadlockReply{Id: query.Id, SendTime: query.SendTime}
	if query.Phase == phaseScan {
		reply.Requests, reply.NextCursor = group.ScanLockRequests(query.Cursor, int(query.Limit), query.Seed)
	}
	for _, r := range query.Requests {
		if (query.Phase == phaseConfirmAtHomes && group.ConfirmLockRequestAtHome(r)) ||
			(query.Phase == phaseConfirmAtOwners && group.ConfirmLockRequestAtOwner(r)) {
			reply.Requests = append(reply.Requests, r)
		}
	}
	return reply
}

// listVictims returns the commands for a query of phaseFailVictims.
func listVictims(query *peerpb.DeadlockQuery) (victims []*enginepb.DeadlockVictim) {
	for _, r := range query.Requests {
		victims = append(victims, &enginepb.DeadlockVictim{Transaction: r.Transaction, Operation: r.Operation})
	}
	return victims
}

// round is one run of the phases, without I/O and time.
type round struct {
	phase peerpb.DeadlockPhase
	// queries has the unanswered queries of the phase, by group. Only the first of a group is in flight.
	queries [][]*peerpb.DeadlockQuery
	// requests collects the replies of the phase, and requestCount counts those of all phases.
	requests     []*peerpb.LockRequest
	requestCount int
}

func newRound(groupCount int, seed uint64) *round {
	r := &round{queries: make([][]*peerpb.DeadlockQuery, groupCount)}
	for group := range r.queries {
		r.queries[group] = []*peerpb.DeadlockQuery{{Limit: pageLength, Seed: seed}}
	}
	return r
}

// getQuery returns the next query for group, or nil.
func (r *round) getQuery(group int) *peerpb.DeadlockQuery {
	if group >= len(r.queries) || len(r.queries[group]) == 0 {
		return nil
	}
	return r.queries[group][0]
}

// addReply takes the reply to getQuery(group).
func (r *round) addReply(group int, reply *peerpb.DeadlockReply) {
	r.requests, r.requestCount = append(r.requests, reply.Requests...), r.requestCount+len(reply.Requests)
	if reply.NextCursor != nil {
		r.queries[group][0].Cursor = reply.NextCursor
	} else {
		r.queries[group] = r.queries[group][1:]
	}
}

// beginNextPhase replaces the replies by queries, and reports whether there are any.
func (r *round) beginNextPhase() bool {
	replies := r.requests
	r.phase, r.requests = r.phase+1, nil
	requests := selectCycles(replies)
	if r.phase == phaseFailVictims {
		requests = selectVictims(requests)
	}
	clear(r.queries)
	for index, request := range requests {
		group := int(request.Home)
		if r.phase == phaseConfirmAtOwners {
			group = int(request.Owner)
		}
		if group >= len(r.queries) {
			continue // The group was added during the round.
		}
		// The waits of a victim end in one entry.
		continuesVictim := r.phase == phaseFailVictims && index > 0 && requests[index-1].Transaction == request.Transaction
		if pages := r.queries[group]; len(pages) == 0 || (len(pages[len(pages)-1].Requests) >= pageLength && !continuesVictim) {
			r.queries[group] = append(pages, &peerpb.DeadlockQuery{Phase: r.phase})
		}
		page := r.queries[group][len(r.queries[group])-1]
		page.Requests = append(page.Requests, request)
	}
	return len(requests) > 0
}

// FindVictims runs one round on the groups of this process, of which a nil one is unreachable. It returns the
// Entry.deadlock_victims of each.
func FindVictims(groups []Group) (victims [][]*enginepb.DeadlockVictim) {
	victims = make([][]*enginepb.DeadlockVictim, len(groups))
	r := newRound(len(groups), 0)
	for hasQueries := true; hasQueries; hasQueries = r.beginNextPhase() {
		for index, group := range groups {
			for query := r.getQuery(index); query != nil && group != nil; query = r.getQuery(index) {
				if query.Phase == phaseFailVictims {
					victims[index] = append(victims[index], listVictims(query)...)
				}
				r.addReply(index, answerQuery(group, query))
			}
		}
	}
	return victims
}
