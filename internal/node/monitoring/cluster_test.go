package monitoring

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/monitoring/activity"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica"
)

func newHealthyAnswers() (answers [platform.GroupSize]nodeAnswer) {
	for slot := range answers {
		answers[slot].report = &reprisev1.NodeReport{
			State:       &reprisev1.ReplicaState{Serving: slot == 0, Term: 2, CommitIndex: 30, AppliedIndex: 30, HistoryComplete: true},
			Activity:    activity.New(),
			StateHashes: []*reprisev1.IndexedStateHash{{Index: 10, Hash: 0xa}, {Index: 20, Hash: 0xb}, {Index: 30, Hash: 0xc}},
		}
	}
	return answers
}

func TestGroupAssessment(t *testing.T) {
	const healthy, degraded, unavailable = reprisev1.Health_HEALTH_HEALTHY, reprisev1.Health_HEALTH_DEGRADED, reprisev1.Health_HEALTH_UNAVAILABLE
	for name, test := range map[string]struct {
		change            func(answers []nodeAnswer)
		expectedHealth    reprisev1.Health
		expectedProblem   string
		expectedHashIndex uint64
		expectedSafeSlots []uint32
	}{
		"healthy": {func([]nodeAnswer) {}, healthy, "", 30, []uint32{0, 1, 2, 3, 4}},
		"hashes are compared where a lagging replica has one": {
			func(a []nodeAnswer) { a[1].report.StateHashes = a[1].report.StateHashes[:2] }, healthy, "", 20, []uint32{0, 1, 2, 3, 4}},
		"different hash": {
			func(a []nodeAnswer) { a[1].report.StateHashes[2].Hash++ }, degraded, "different state hashes at log index 30", 30, []uint32{0, 1, 2, 3, 4}},
		"unreachable": {
			func(a []nodeAnswer) { a[3] = nodeAnswer{err: errors.New("refused")} }, degraded, "node 7/3 is unreachable (refused)", 30, []uint32{3}},
		"incomplete history": {
			func(a []nodeAnswer) { a[2].report.State.HistoryComplete = false }, degraded, "node 7/2 is still copying", 30, []uint32{2}},
		"no leader": {func(a []nodeAnswer) { a[0].report.State.Serving = false }, unavailable, "group 7 has no serving leader", 30, nil},
		"an exclusion is one problem": {func(a []nodeAnswer) {
			for _, answer := range a {
				answer.report.State.Alarms = []*reprisev1.ReplicaAlarm{{Kind: "exclusion", Text: "excluded"}}
			}
		}, degraded, "alarm exclusion: excluded", 30, []uint32{0, 1, 2, 3, 4}},
	} {
		answers := newHealthyAnswers()
		test.change(answers[:])
		group := assessGroup(7, make([]string, platform.GroupSize), answers)
		var safeSlots []uint32
		for _, replica := range group.Replicas {
			if replica.SafeToStop {
				safeSlots = append(safeSlots, replica.Slot)
			}
		}
		if group.Health != test.expectedHealth || len(group.Problems) > 1 || !strings.Contains(strings.Join(group.Problems, ""), test.expectedProblem) ||
			group.StateHashIndex != test.expectedHashIndex || !slices.Equal(safeSlots, test.expectedSafeSlots) {
			t.Errorf("%s: the health is %v with problems %q, hash index %d and safe slots %v", name, group.Health, group.Problems, group.StateHashIndex, safeSlots)
		}
	}
}

func TestNoPeerOfAReplicaThatCannotRunProgramsIsSafeToStop(t *testing.T) {
	answers := newHealthyAnswers()
	answers[3].report.State.Alarms = []*reprisev1.ReplicaAlarm{{Kind: "executor", Text: "permission denied"}}
	for slot, replica := range assessGroup(0, make([]string, platform.GroupSize), answers).Replicas {
		if replica.SafeToStop != (slot == 3) {
			t.Errorf("SafeToStop of slot %d is %t", slot, replica.SafeToStop)
		}
	}
}

func TestDeposedLeaderIsNotShown(t *testing.T) {
	answers := newHealthyAnswers()
	answers[3].report.State = &reprisev1.ReplicaState{Serving: true, Term: 3, CommitIndex: 35, AppliedIndex: 35}
	if group := assessGroup(0, make([]string, platform.GroupSize), answers); group.GetLeaderSlot() != 3 || group.Replicas[0].Lag != 5 {
		t.Errorf("the leader is slot %d and the lag of slot 0 is %d, expected 3 and 5", group.GetLeaderSlot(), group.Replicas[0].Lag)
	}
}

// fakeGroup has nodes whose reports a test changes. A node without a report is silent.
type fakeGroup struct {
	mutex   sync.Mutex
	answers [platform.GroupSize]nodeAnswer
}

func (f *fakeGroup) readReport(ctx context.Context, id platform.NodeID) (*reprisev1.NodeReport, error) {
	f.mutex.Lock()
	report := proto.CloneOf(f.answers[id.Slot].report)
	f.mutex.Unlock()
	if report == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return report, nil
}

func (f *fakeGroup) setReport(slot int, report *reprisev1.NodeReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.answers[slot].report = report
}

func newFakeCluster() (*clusterMonitor, *fakeGroup) {
	topology := &reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: make([]string, platform.GroupSize)}}}
	group := &fakeGroup{answers: newHealthyAnswers()}
	return newClusterMonitor(func() *reprisev1.Topology { return topology }, group.readReport), group
}

func TestSilentNodeDelaysOnlyTheFirstPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, group := newFakeCluster()
		cluster.getStatus()
		group.setReport(2, nil)
		for poll, limit := 0, nodeWaitLimit; poll < 20; poll, limit = poll+1, silentNodeWaitLimit {
			startTime := time.Now()
			replica := cluster.getStatus().Groups[0].Replicas[2]
			if duration := time.Since(startTime); duration > limit || replica.Error == "" || replica.State != nil {
				t.Fatalf("poll %d took %v and has the replica %v, expected at most %v and an error", poll, duration, replica, limit)
			}
			time.Sleep(time.Second)
		}
		group.setReport(2, newHealthyAnswers()[2].report)
		time.Sleep(nodeTimeout)
		if status := cluster.getStatus(); status.Health != reprisev1.Health_HEALTH_HEALTHY {
			t.Errorf("the problems after the node's return are %q", status.Groups[0].Problems)
		}
	})
}

func TestActivityNeverDecreases(t *testing.T) {
	cluster, group := newFakeCluster()
	for _, step := range []struct {
		slot                       int
		startTime                  int64
		commitCount, expectedTotal uint64
	}{
		{0, 1, 1000, 0}, // The baseline.
		{0, 1, 1005, 5},
		{1, 0, 7, 12}, // A new leader.
		{0, 2, 3, 15}, // A new process.
	} {
		report := newHealthyAnswers()[step.slot].report
		report.State.StartTimeMicros, report.Activity.CommitCount = step.startTime, step.commitCount
		var counts replica.Counts
		counts.OutcomeLatency.ObserveLatency(time.Millisecond, step.commitCount)
		report.Activity.OutcomeLatency = replicaapi.NewActivity(counts).OutcomeLatency
		group.setReport(step.slot, report)
		total, bucket := cluster.getStatus().Activity, slices.Index(activity.BucketBoundsMicros, 1000)
		if latency := total.OutcomeLatency; total.CommitCount != step.expectedTotal || latency.Counts[bucket] != step.expectedTotal || latency.SumMicros != 1000*step.expectedTotal {
			t.Errorf("after %+v the activity is %v", step, total)
		}
	}
}

func TestReturningNodeAddsNoEarlierActivity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, group := newFakeCluster()
		cluster.getStatus()
		group.setReport(0, nil)
		cluster.getStatus()
		time.Sleep(2 * nodeTimeout)
		for _, step := range []struct{ commitCount, expectedTotal uint64 }{{393, 0}, {400, 7}} {
			report := newHealthyAnswers()[0].report
			report.Activity.CommitCount = step.commitCount
			group.setReport(0, report)
			total := cluster.getStatus().Activity.CommitCount
			if total != step.expectedTotal {
				t.Errorf("after %+v the status has %d commits", step, total)
			}
		}
	})
}

func TestGroupWithoutLeaderHasNoTransactionCounts(t *testing.T) {
	for _, hasLeader := range []bool{false, true} {
		answers := newHealthyAnswers()
		answers[0].report.State.Serving = hasLeader
		group := assessGroup(0, make([]string, platform.GroupSize), answers)
		if (group.OpenTransactionCount != nil) != hasLeader || (group.HeldTransactionCount != nil) != hasLeader {
			t.Errorf("hasLeader is %t, and the report is %v", hasLeader, group)
		}
	}
}
