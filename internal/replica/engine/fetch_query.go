package engine

import (
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A page of ListUnresolvedRequests ends after this many transactions, or with the one that reaches this size.
const (
	maxPageTransactions = 1024
	maxPageBytes        = 1 << 20
)

// UnresolvedRequest shares no memory with the state.
type UnresolvedRequest struct {
	TransactionID, IdempotencyKey string
	Pending                       *enginepb.PendingOperation
	IsInDoubt, HasHeldID          bool
}

// UnresolvedPage is a bounded part of a group's unresolved requests.
type UnresolvedPage struct {
	Requests []UnresolvedRequest
	// NextNumber is the first transaction number of the next page, or zero after the last page.
	NextNumber uint64
}

// ListUnresolvedRequests returns the pending requests of which an ended attempt may have been processed. The first page
// begins at the transaction number 0.
func (s *State) ListUnresolvedRequests(first uint64) (page UnresolvedPage) {
	byteCount := 0
	for index, number := range s.ListTransactionWork(first, maxPageTransactions+1) {
		if index == maxPageTransactions || byteCount >= maxPageBytes {
			page.NextNumber = number
			break
		}
		t := s.FindTransaction(number)
		if t == nil {
			continue // It has ended since the first page.
		}
		for _, pending := range t.Pending {
			if pending.Fetch.GetMayBeProcessed() {
				encoded, copied := wire.Encode(pending), &enginepb.PendingOperation{}
				decodeMessage(encoded, copied)
				page.Requests = append(page.Requests, UnresolvedRequest{
					strings.Clone(t.Id), s.GetIdempotencyKey(t, pending), copied, s.isInDoubt(pending), s.isIDHeld(t.Id),
				})
				byteCount += len(t.Id) + len(encoded)
			}
		}
	}
	return page
}
