package groupview

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestScanTellsASleepFromTheReceiveBeforeIt(t *testing.T) {
	var slice replica.OpenSlice
	for _, groups := range [][]uint32{{0}, nil} {
		pending := &enginepb.PendingOperation{Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Groups: groups}
		encoded := wire.Encode(&enginepb.Transaction{Pending: []*enginepb.PendingOperation{pending}})
		slice.Transactions = append(slice.Transactions, engine.ScannedTransaction{Encoded: encoded})
	}
	scan := &Scan{filter: &reprisev1.TransactionFilter{}, maxCount: 10}
	testkit.RequireNoError(t, scan.AddOpen(slice))
	for index, expected := range []reprisev1.WaitKind{reprisev1.WaitKind_WAIT_KIND_MESSAGE, reprisev1.WaitKind_WAIT_KIND_SLEEP} {
		if actual := scan.response.Transactions[index].WaitsFor; len(actual) != 1 || actual[0] != expected {
			t.Errorf("transaction %d waits for %v, expected %v", index, actual, expected)
		}
	}
}
