package importtest

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestEarlierRepliesAreListedUnlessAllEndpointsAreReadOnly(t *testing.T) {
	var record []byte
	for operation, status := range []programpb.ChoiceStatus{programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, programpb.ChoiceStatus_CHOICE_STATUS_OK} {
		record = engine.AppendChoice(record, &programpb.Choice{
			Operation: uint32(operation), Kind: programpb.OperationKind_OPERATION_KIND_FETCH, Status: status, FetchId: 7,
		})
	}
	for isReadOnly, expectedCount := range map[bool]int{false: 1, true: 0} {
		_, rows := importGroup(t, 4, 0)
		rows.Header.Configuration = &exportpb.Configuration{Endpoints: []*exportpb.Endpoint{{Name: "bank", ReadOnly: isReadOnly}}}
		row := &exportpb.Transaction{Number: 1, Id: "paid", Deployment: rows.Transactions[0].Deployment, Record: record, OperationCount: 2, IsRunnable: true, Deadline: 1}
		state := engine.New(0, groupCount)
		state.AttachData(mapData{})
		testkit.RequireNoError(t, state.Import(func(add func(*exportpb.Batch) error) error {
			return errors.Join(add(&exportpb.Batch{Header: rows.Header}), add(&exportpb.Batch{Transactions: []*exportpb.Transaction{row}}))
		}))
		listed := state.ListSentRequests(state.FindTransaction(1))
		if len(listed) != expectedCount || expectedCount > 0 && (listed[0].Operation != 1 || !listed[0].HasReply) {
			t.Errorf("with isReadOnly %t, the requests are %v, expected %d with a reply", isReadOnly, listed, expectedCount)
		}
	}
}
