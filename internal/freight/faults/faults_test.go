package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const leaderSlot = 3

// fakeCluster has a leader in leaderSlot while that node runs, and holds no election.
type fakeCluster struct {
	killDuration time.Duration
	mutex        sync.Mutex
	stopped      []platform.NodeID
	calls        []string
}

func (f *fakeCluster) recordCall(call string, stopped ...platform.NodeID) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.calls, f.stopped = append(f.calls, call), append(f.stopped, stopped...)
	return nil
}

func (f *fakeCluster) isRunning(id platform.NodeID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return !slices.Contains(f.stopped, id)
}

func (f *fakeCluster) FindLeader(ctx context.Context, group int) (platform.NodeID, error) {
	if leader := (platform.NodeID{Group: group, Slot: leaderSlot}); f.isRunning(leader) {
		return leader, nil
	}
	<-ctx.Done()
	return platform.NodeID{}, ctx.Err()
}

func (f *fakeCluster) GetRunningFollowers(leader platform.NodeID) (followers []platform.NodeID) {
	for slot := range platform.GroupSize {
		if id := (platform.NodeID{Group: leader.Group, Slot: slot}); id != leader && f.isRunning(id) {
			followers = append(followers, id)
		}
	}
	return followers
}

// recordNodeCall orders concurrent calls by slot, starting with the leader's.
func (f *fakeCluster) recordNodeCall(action string, id platform.NodeID, stopped ...platform.NodeID) error {
	time.Sleep(time.Duration((id.Slot + platform.GroupSize - leaderSlot) % platform.GroupSize))
	return f.recordCall(action+" "+id.String(), stopped...)
}

func (f *fakeCluster) Kill(id platform.NodeID) error {
	time.Sleep(f.killDuration)
	return f.recordNodeCall("kill", id)
}

func (f *fakeCluster) Terminate(id platform.NodeID) error {
	return f.recordNodeCall("terminate", id, id)
}

func (f *fakeCluster) Erase(id platform.NodeID) error { return f.recordNodeCall("erase", id) }
func (f *fakeCluster) Pause(id platform.NodeID) error { return f.recordNodeCall("pause", id, id) }

func (f *fakeCluster) Partition(group int, sides [][]int) error {
	return f.recordCall(fmt.Sprint("partition ", group, " ", sides))
}

func (f *fakeCluster) Recover() error {
	f.stopped = nil
	return f.recordCall("recover")
}

func TestApplyEvents(t *testing.T) {
	for _, test := range []struct {
		events, calls, err string
		killDuration       time.Duration
	}{
		{events: "1s,kill,group=1,leader,followers=1,erase", calls: "pause 1/3, pause 1/0, kill 1/3, kill 1/0, erase 1/3, erase 1/0"},
		{events: "1s,pause,group=0,followers=2 1s,pause,group=0,followers=1", calls: "pause 0/0, pause 0/1, pause 0/2"},
		{events: "1s,partition,group=0,sizes=2+3 2s,recover 2s,recover", calls: "partition 0 [[3 4] [0 1 2]], recover, recover"},
		{events: "1s,pause,group=0,leader 2s,pause,group=0,followers=1", calls: "pause 0/3, pause 0/0"},
		{events: "1s,pause,group=0,leader 1s,recover 1s,pause,group=0,leader", calls: "pause 0/3, recover, pause 0/3"},
		{events: "1s,pause,group=0,leader 2s,kill,group=0,leader", err: "group 0 has no leader"},
		{events: "1s,pause,group=0,followers=3 2s,kill,group=0,followers=2", err: "has 1 running followers"},
		{events: "1s,kill,group=0-3,leader,followers=2", killDuration: 900 * time.Millisecond},
		{events: "1s,kill,group=0,leader", killDuration: 1100 * time.Millisecond, err: "took effect after 1100 ms"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var events []trace.Event
			for text := range strings.FieldsSeq(test.events) {
				parsed, err := generator.ParseEvents(text)
				testkit.RequireNoError(t, err)
				events = append(events, parsed...)
			}
			cluster := &fakeCluster{killDuration: test.killDuration}
			injector := Injector{Cluster: cluster, Clock: trace.Clock{Origin: time.Now()}, Report: func(string) {}}
			err := injector.ApplyEvents(t.Context(), events)
			if (err == nil) != (test.err == "") || err != nil && !strings.Contains(err.Error(), test.err) {
				t.Errorf("%s: the error is %v; expected %q", test.events, err, test.err)
			}
			if calls := strings.Join(cluster.calls, ", "); test.calls != "" && calls != test.calls {
				t.Errorf("%s: the calls are %q; expected %q", test.events, calls, test.calls)
			}
		})
	}
}
