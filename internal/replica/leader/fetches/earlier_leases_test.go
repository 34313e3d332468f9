package fetches

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestDeferralEndsWithTheLastInheritedFetch(t *testing.T) {
	f, _, loop := newSchedulerWithJob()
	f.Lease, f.Outputs = platform.NewLease(loop), &attestation.OutputGate{}
	keys := []stateview.FetchKey{{Transaction: 1, Operation: 1}, {Transaction: 1, Operation: 2}, {Transaction: 2, Operation: 1}}
	for _, key := range keys {
		fetch := stateview.Fetch{Operation: key.Operation, Deadline: 1000}
		fetch.Transaction.Number = key.Transaction
		f.deferDeadline(&fetch)
	}
	for index, expected := range [][]uint64{{1, 2}, {2}, nil} {
		f.EndOperations(&stateview.AppliedEntry{EndedFetches: keys[index : index+1]})
		if deferred := f.ListDeferredDeadlines(); !slices.Equal(deferred, expected) {
			t.Errorf("after the end of fetch %+v, the deferred deadlines are %v, expected %v", keys[index], deferred, expected)
		}
	}
}
