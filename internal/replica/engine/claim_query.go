package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// maxClaimSearchCount bounds the transactions that HasClaimedFetch decodes.
const maxClaimSearchCount = 4096

// HasClaimedFetch reports whether a request to an endpoint that is not idempotent may be in flight. It errs towards
// true if maxClaimSearchCount transactions wait for the leader.
func (s *State) HasClaimedFetch() bool {
	needsClaims := func(declared *enginepb.EndpointDeclaration) bool { return !declared.Idempotent }
	if !slices.ContainsFunc(s.GetConfiguration().GetEndpoints(), needsClaims) {
		return false
	}
	numbers := s.ListTransactionWork(0, maxClaimSearchCount)
	return len(numbers) == maxClaimSearchCount || slices.ContainsFunc(numbers, func(number uint64) bool {
		return slices.ContainsFunc(s.FindTransaction(number).Pending, (*enginepb.PendingOperation).GetClaimed)
	})
}
