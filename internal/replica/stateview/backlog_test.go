package stateview

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// The claim belongs to the oldest transaction, and the recent ones fill the slice.
func TestFirstSliceOfALongBacklogHasEveryClaim(t *testing.T) {
	step := wire.Encode(&programpb.Step{Operations: []*programpb.Operation{{Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Endpoint: "payments"}}})
	state, entry := engine.New(0, 1), &enginepb.Entry{Time: 1}
	state.AttachData(emptyData{})
	for index := range maxRecentTransactions + 1 {
		entry.Starts = append(entry.Starts, &enginepb.Start{Id: fmt.Sprint("id-", index), Step: &enginepb.Step{Progress: step}})
	}
	state.Apply(entry)
	number, _ := state.FindTransactionNumber("id-0")
	state.Apply(&enginepb.Entry{Time: 2, FetchClaims: []*enginepb.FetchClaim{{Transaction: number, Claimant: 1}}})
	slice := NewCopier(state).CopyBacklog(0, 16)
	if !slices.ContainsFunc(slice.Fetches, func(fetch Fetch) bool { return fetch.IsClaimed && fetch.Transaction.Number == number }) {
		t.Errorf("none of the %d fetches of the first slice is the claimed one of transaction %d", len(slice.Fetches), number)
	}
}
