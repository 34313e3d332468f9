package leader

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// measureMemoryLoad returns the load of an idle leader with the given memory usage.
func measureMemoryLoad(limits MemoryLimits, usage engine.Usage, fetchCount int) overloadStatus {
	state, loop := &stateview.Summary{Usage: usage, Streams: make([]stateview.StreamPosition, 1)}, &manualLoop{}
	getZero := func() int { return 0 }
	return newLoadMeter(loadConfig{
		maxBacklog: 100, maxOpenTransactions: 100, memory: limits, state: state,
		proposals: newProposalQueue(loop, time.Millisecond), congestion: newCongestionControl(state, nil, 0, 1),
		steps:             newStepScheduler(stepConfig{tasks: taskqueue.New(taskqueue.Config{Loop: loop})}),
		getUndecidedCount: getZero, getStoreBacklog: getZero, getPacedCount: getZero,
		getFetchCount: func() int { return fetchCount },
	}).measureLoad(writeBacklog{})
}

func TestMemoryShortageRaisesAlarmAndThenRefusesOnlyStarts(t *testing.T) {
	limits := NewMemoryLimits(2 << 30)
	for _, test := range []struct {
		stateMiB, fetchCount int
		hasAlarm, isRefused  bool
	}{{100, 0, false, false}, {450, 0, true, false}, {512, 0, true, true}, {100, 500_000, true, true}} {
		usage := engine.Usage{RecordBytes: test.stateMiB << 20, LeaderWorkCount: test.fetchCount}
		status, alarm := measureMemoryLoad(limits, usage, test.fetchCount), limits.CheckUsage(usage, engine.BufferShare{})
		if (status.start != nil) != test.isRefused || (alarm != nil) != test.hasAlarm || status.resumption != nil {
			t.Errorf("with %+v the load is %+v and the alarm is %v", test, status, alarm)
		}
	}
}

func TestFullMessageBufferRefusesOnlySurplusMessages(t *testing.T) {
	newSend := func(sender, key string) request.Write {
		return request.Write{Kind: request.Send, ID: "proof", Name: "proofs", Key: []string{key}, Sender: sender}
	}
	surplus, awaited := newSend("faulty", "unknown"), newSend("faulty", "awaited")
	wait := wire.Encode(&programpb.Step{Operations: []*programpb.Operation{{
		Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Cases: []*programpb.SelectCase{{Address: awaited.NewAddress(), Sender: "faulty"}},
	}}})
	state, limits := engine.New(0, 1), NewMemoryLimits(64<<10)
	state.AttachData(emptyData{})
	digest, manifest := []byte("digest"), &programpb.Manifest{Channels: []string{"proofs"}}
	state.Apply(&enginepb.Entry{
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}},
		Starts:            []*enginepb.Start{{Id: "contract", Deployment: 1, Step: &enginepb.Step{Progress: wait}}},
		Messages: []*enginepb.Message{{Content: &enginepb.MessageContent{
			Address: surplus.NewAddress(), Sender: "faulty", Payload: make([]byte, limits.messageBytes),
		}}},
	})
	for _, test := range []struct {
		write       request.Write
		limitFactor int
		isAdmitted  bool
	}{
		{surplus, 1, false}, {newSend("other", "early"), 1, true},
		{awaited, 2, true}, {newSend("other", "awaited"), 2, false},
	} {
		overload := measureMemoryLoad(limits, engine.Usage{MessageBytes: test.limitFactor * limits.messageBytes}, 0)
		f := submitWrites(state, overload, []request.Write{test.write})
		f.completeChecks(history.Receipt{}, nil, "")
		if f.proposals.isEmpty() == test.isAdmitted {
			t.Errorf("%+v has the results %v", test, f.results)
		}
	}
}

func TestEndedFetchesLeaveTheBacklogWithoutAFreeSlot(t *testing.T) {
	queue := &endpointQueue{}
	f := &fetchScheduler{endpoints: []*endpointQueue{queue}}
	var keys []stateview.FetchKey
	for number := range uint64(100) {
		key, job := stateview.FetchKey{Transaction: number + 1}, &fetchJob{queue: queue}
		f.jobs.Put(key.GetHash(), key, job)
		queue.backlog.Push(job)
		keys = append(keys, key)
	}
	f.endOperations(keys[1:])
	f.removeEndedJobs()
	if queue.backlog.Len() != 1 || queue.backlog.Peek().isOperationEnded {
		t.Errorf("the backlog has %d jobs, expected only the pending one", queue.backlog.Len())
	}
}

func TestMemoryAlarmNamesWhatRetainsMessages(t *testing.T) {
	share := engine.BufferShare{Source: `channel "proofs"`, Retention: "an unanswered query to group 1", ByteCount: 70}
	alarm := MemoryLimits{stateBytes: 1000, messageBytes: 100}.CheckUsage(engine.Usage{MessageBytes: 80}, share)
	if expected := `70 bytes of channel "proofs" are retained by an unanswered query to group 1`; !strings.Contains(fmt.Sprint(alarm), expected) {
		t.Errorf("the alarm is %q, expected it to contain %q", alarm, expected)
	}
}
