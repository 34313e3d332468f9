package lock

import (
	"bytes"
	"cmp"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
)

// This file has the owner's part of the rounds of package deadlock. It changes no state.

// GetWaitHash changes whenever a lock wait begins or ends. It is zero if there is none.
func (s *State) GetWaitHash() uint64 { return s.waiters.GetHash() }

// ScanRequests returns up to limit waits and holds of the locks that have waiters, from cursor on. A nil cursor is
// the beginning, and a nil nextCursor the end. A scan lists each wait that lasts throughout it, with the lasting holds of its lock.
func (s *State) ScanRequests(cursor *peerpb.LockCursor, limit int, seed uint64) (requests []*peerpb.LockRequest, nextCursor *peerpb.LockCursor) {
	addRequest := func(transaction core.Reference, h *holds.Hold) {
		home, number := core.SplitReference(transaction)
		r := &peerpb.LockRequest{
			Home: uint32(home), Transaction: number, Operation: h.ID, Owner: uint32(s.Group), Lock: xxh3.HashSeed(h.Address, seed),
		}
		if h.Position != 0 {
			r.IsWaiting, r.TimeoutTime = true, cmp.Or(h.TimeoutTime, math.MaxInt64)
		}
		requests = append(requests, r)
	}
	addressHash, isInHolds, rank := cursor.GetAddressHash(), cursor.GetIsInHolds(), cursor.GetRank()
	for len(requests) < limit {
		if isInHolds {
			if holder, exists := s.holders.SeekKey(addressHash, rank); exists {
				addRequest(holder.transaction, s.holds.PeekParticipation(holder.transaction).FindHold(holder.getOperationID()))
				rank = holder.rank + 1
				continue
			} else if addressHash == math.MaxUint64 {
				return requests, nil
			}
			addressHash, isInHolds, rank = addressHash+1, false, 0
		}
		switch waiter, exists := s.waiters.Seek(holds.Waiter{Key: addressHash, Position: rank}); {
		case rank > 0 && (!exists || waiter.Key != addressHash):
			isInHolds, rank = true, 0
		case !exists:
			return requests, nil
		default:
			addRequest(waiter.Transaction, s.holds.PeekParticipation(waiter.Transaction).FindWaitingHold(waiter.Position))
			addressHash, rank = waiter.Key, waiter.Position+1
		}
	}
	return requests, &peerpb.LockCursor{AddressHash: addressHash, IsInHolds: isInHolds, Rank: rank}
}

// HasAppliedReleases reports whether the chunks that may release r have arrived from its home.
func (s *State) HasAppliedReleases(r *peerpb.LockRequest) bool {
	return r.ReleaseSequence == 0 || s.exchange.GetLastHandled(int(r.Home)) >= r.ReleaseSequence
}

// ConfirmRequest reports whether the hold r is still granted, or the wait r is still blocked.
func (s *State) ConfirmRequest(r *peerpb.LockRequest) bool {
	p := s.holds.PeekParticipation(core.NewReference(int(r.Home), r.Transaction))
	h := p.FindHold(r.Operation)
	if h == nil || (h.Position != 0) != r.IsWaiting || !s.HasAppliedReleases(r) {
		return false
	}
	return !r.IsWaiting || s.isBlocked(p, h)
}

// isBlocked is false for a waiter that may be queued only because of a backlog: its timeout or that of the first waiter is due, or
// its lock is being passed on.
func (s *State) isBlocked(p *holds.Participation, h *holds.Hold) bool {
	var lock enginepb.LockState
	s.locks.Read(h.Address, &lock)
	switch {
	case h.IsTooLate(s.GetTimerTime()):
		return false
	case conflictsWithHolders(&lock, p, h):
		return true
	case lock.HasContinuation:
		return false
	}
	item, _ := s.waiters.SeekKey(s.HashAddress(h.Address), 0)
	for ; ; item, _ = s.waiters.SeekKey(item.Key, item.Position+1) {
		if first := s.holds.PeekParticipation(item.Transaction).FindWaitingHold(item.Position); bytes.Equal(first.Address, h.Address) {
			return first.Position != h.Position && !first.IsTooLate(s.GetTimerTime())
		}
	}
}
