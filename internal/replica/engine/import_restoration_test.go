package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func TestUnfinishedRestoreOfAnEarlierFormatIsHeld(t *testing.T) {
	for _, test := range []struct{ holdsTimers, mayHaveRunInSource bool }{{true, true}, {false, true}, {false, false}} {
		c := newCluster(t, 1)
		c.next[0].Configuration = &enginepb.Configuration{Endpoints: []*enginepb.EndpointDeclaration{{Name: "bank"}, {Name: "mail"}}}
		c.startWithOperations("payment", &programpb.Operation{Kind: operationFetch, Endpoint: "bank"})
		c.applyNext(0)
		c.convertStates(func(rows *exportpb.Batch) {
			rows.Header.Restorations = []*exportpb.Restoration{{BackupId: "backup", BackupTime: c.time - second, HoldsTimers: test.holdsTimers}}
			rows.Transactions[0].MayHaveRunInSource = test.mayHaveRunInSource
		})
		state := c.states[0]
		number, _ := state.FindTransactionNumber("payment")
		isHeld := state.FindTransaction(number).findRestoreHold() != nil
		if isHeld != test.mayHaveRunInSource || state.IsEndpointHeld("mail") != isHeld || (state.GetTimerLag() > 0) != test.holdsTimers {
			t.Errorf("%+v: the restoration is %v, and the request's hold is %t", test, state.GetRestoration(), isHeld)
		}
	}
}

func TestScheduledStartThatTheSourceMayHaveRunHoldsTheEndpoints(t *testing.T) {
	for _, mayHaveRunInSource := range []bool{true, false} {
		c := newCluster(t, 1)
		c.next[0].Configuration = &enginepb.Configuration{Endpoints: []*enginepb.EndpointDeclaration{{Name: "bank"}}}
		c.applyNext(0)
		c.convertStates(func(rows *exportpb.Batch) {
			rows.Header.Restorations = []*exportpb.Restoration{{BackupId: "backup", BackupTime: c.time - second}}
			rows.ScheduledStarts = []*exportpb.ScheduledStart{{Sequence: 1, Id: "child", Program: "pay", MayHaveRunInSource: mayHaveRunInSource}}
		})
		if isHeld := c.states[0].IsEndpointHeld("bank"); isHeld != mayHaveRunInSource {
			t.Errorf("IsEndpointHeld returns %t, expected %t", isHeld, mayHaveRunInSource)
		}
	}
}
