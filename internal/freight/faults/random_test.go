package faults

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// applySchedule returns the calls of an hour of faults in two groups, of which only group 0 is restartable.
func applySchedule(t *testing.T, seed uint64, catchUpErr error) (calls []string, err error) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		injector := Injector{Cluster: cluster, Clock: trace.Clock{Origin: time.Now()}, Report: func(string) {}}
		_, err = injector.ApplyRandomFaults(t.Context(), RandomSchedule{
			Seed: seed, GroupCount: 2, RestartableGroupCount: 1, MeanGap: time.Second,
			WaitUntilCaughtUp: func(_ context.Context, id platform.NodeID, needsHistory bool) error {
				time.Sleep(time.Duration(id.Slot) * time.Second)
				if needsHistory && id.Slot == platform.GroupSize-1 {
					return errors.Join(cluster.recordCall("caught-up"), catchUpErr)
				}
				return nil
			},
		}, 3600*trace.Second)
		calls = cluster.calls
	})
	return calls, err
}

func TestRandomFaultsStayWithinToleratedLoss(t *testing.T) {
	calls, err := applySchedule(t, 1, nil)
	testkit.RequireNoError(t, err)
	actionCounts, affectedNodes := map[string]int{}, map[string]bool{}
	for _, call := range calls {
		action, target, _ := strings.Cut(call, " ")
		actionCounts[action]++
		switch action {
		case "caught-up":
			clear(affectedNodes)
		case "kill", "erase", "terminate":
			if !strings.HasPrefix(target, "0/") {
				t.Fatalf("the call %q ends a process outside the restartable group 0", call)
			}
			fallthrough
		case "pause":
			affectedNodes[target] = true
			if len(affectedNodes) > 2 {
				t.Fatalf("the nodes %v are affected at once; expected at most 2", affectedNodes)
			}
		}
	}
	for _, action := range []string{"kill", "erase", "terminate", "pause", "partition"} {
		if actionCounts[action] == 0 {
			t.Errorf("the calls are %v; expected %q among them", actionCounts, action)
		}
	}
}

func TestSeedDeterminesRandomFaults(t *testing.T) {
	first, _ := applySchedule(t, 1, nil)
	repeated, _ := applySchedule(t, 1, nil)
	other, _ := applySchedule(t, 2, nil)
	if !slices.Equal(first, repeated) || slices.Equal(first, other) {
		t.Error("expected equal calls for equal seeds only")
	}
}

func TestRandomFaultsEndIfGroupDoesNotCatchUp(t *testing.T) {
	calls, err := applySchedule(t, 1, context.DeadlineExceeded)
	if !errors.Is(err, context.DeadlineExceeded) || slices.Index(calls, "caught-up") != len(calls)-1 {
		t.Errorf("the error is %v after the calls %q; expected that the first failed catch-up is the last call", err, calls)
	}
}
