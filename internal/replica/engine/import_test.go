package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestLockTimeoutsExcludeThePauseOfAnUpgrade(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		documents := reprise.NewMap[string, int]("paused").WithLockTimeout(2 * time.Second)
		startWriter := func(key string, holdDuration time.Duration) string {
			return c.runBody(home, func(tx *reprise.Tx) error {
				err := documents.Set(tx, key, 1)
				if holdDuration > 0 {
					tx.Sleep(holdDuration)
				}
				return err
			})
		}
		releasedKey, heldKey := c.findKey("released", 1), c.findKey("held", 1)
		startWriter(releasedKey, time.Second)
		startWriter(heldKey, time.Hour)
		granted, expiring := startWriter(releasedKey, 0), startWriter(heldKey, 0)
		c.convertStates(func(*exportpb.Batch) {})
		for _, state := range c.states {
			state.ExcludePauseFromLockTimeouts()
			testkit.RequireNoError(c, state.CheckInvariants())
		}
		c.time += (30 * time.Second).Microseconds()
		c.next[1].ElapsedTime = (1900 * time.Millisecond).Microseconds()
		c.runUntilIdle()
		c.requireOutcome(granted, "committed")
		c.requireOutcome(expiring, "")
		c.next[1].ElapsedTime = (100 * time.Millisecond).Microseconds()
		c.runUntilIdle()
		c.requireOutcome(expiring, "lock_timeout")
	})
}

func TestUnfinishedRestoreOfAnEarlierFormatIsHeld(t *testing.T) {
	for _, test := range []struct{ holdsTimers, mayHaveRunInSource bool }{{true, true}, {false, true}, {false, false}} {
		c := newCluster(t, 1)
		c.next[0].Configuration = &enginepb.Configuration{Endpoints: []*enginepb.EndpointDeclaration{{Name: "bank"}, {Name: "mail"}}}
		c.startWithOperations("payment", &programpb.Operation{Kind: progress.OperationFetch, Endpoint: "bank"})
		c.applyNext(0)
		c.convertStates(func(rows *exportpb.Batch) {
			rows.Header.Restorations = []*exportpb.Restoration{{BackupId: "backup", BackupTime: c.time - second, HoldsTimers: test.holdsTimers}}
			rows.Transactions[0].MayHaveRunInSource = test.mayHaveRunInSource
		})
		state := c.states[0]
		number, _ := state.home.FindTransactionNumber("payment")
		isHeld := state.home.FindTransaction(number).Pending[0].Fetch.GetHold().GetIsFromRestore()
		if isHeld != test.mayHaveRunInSource || state.restoration.IsEndpointHeld("mail") != isHeld || (state.shared.GetTimerLag() > 0) != test.holdsTimers {
			t.Errorf("%+v: the restoration is %v, and the request's hold is %t", test, state.restoration.GetRestoration(), isHeld)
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
		if isHeld := c.states[0].restoration.IsEndpointHeld("bank"); isHeld != mayHaveRunInSource {
			t.Errorf("IsEndpointHeld returns %t, expected %t", isHeld, mayHaveRunInSource)
		}
	}
}
