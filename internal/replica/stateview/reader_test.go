package stateview

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// emptyData is a data store without values.
type emptyData struct{ engine.Data }

func (emptyData) GetHash() uint64 { return 0 }

func (emptyData) ListAddresses(*keyspace.ShardSet) [][]byte { return nil }

// A damaged leader may request the replay of any operation.
func TestFindFetchReturnsNoOtherKindOfOperation(t *testing.T) {
	step := &programpb.Step{Operations: []*programpb.Operation{
		{Id: 0, Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Timeout: 1_000_000},
		{Id: 1, Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Endpoint: "quotes"},
	}}
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	state.Apply(&enginepb.Entry{
		FormatVersion: formatversion.Latest, Time: 1,
		Starts: []*enginepb.Start{{Id: "id", Step: &enginepb.Step{Progress: wire.Encode(step)}}},
	})
	number, _ := state.FindTransactionNumber("id")
	if pendingCount := len(state.FindTransaction(number).Pending); pendingCount != 2 {
		t.Fatalf("%d operations are pending, expected 2", pendingCount)
	}
	for operation, expected := range []bool{false, true, false} {
		if _, isPending := NewReader(state).FindFetch(FetchKey{number, uint32(operation)}); isPending != expected {
			t.Errorf("FindFetch returns %t for operation %d, expected %t", isPending, operation, expected)
		}
	}
}
