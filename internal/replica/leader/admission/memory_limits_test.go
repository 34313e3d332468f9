package admission

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/streams"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// measureMemoryLoad returns the load of an idle leader with the given memory usage.
func measureMemoryLoad(limits MemoryLimits, usage engine.Usage, fetchCount int) OverloadStatus {
	return newIdleMeter(limits, usage, fetchCount).MeasureLoad(Backlog{})
}

func newIdleMeter(limits MemoryLimits, usage engine.Usage, fetchCount int) *LoadMeter {
	state, loop := &stateview.Summary{Usage: usage, Streams: make([]stateview.StreamPosition, 1)}, &leadertest.ManualLoop{}
	getZero := func() int { return 0 }
	return NewLoadMeter(LoadConfig{
		MaxBacklog: 100, Memory: limits, State: state,
		Proposals: proposals.NewQueue(loop, time.Millisecond), Congestion: streams.NewCongestionControl(state, 0, 1),
		GetUndecidedCount: getZero, GetStoreBacklog: getZero,
		GetFetchCount: func() int { return fetchCount },
	})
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

func TestLimitsFollowMemoryAndDisk(t *testing.T) {
	limits := NewMemoryLimits(3 << 30).AddDisk(120 << 30)
	for _, test := range []struct {
		transactionCount, messageCount, rowBytes int
		isInMemory, isRefused                    bool
	}{
		{transactionCount: 8e6, rowBytes: 300}, {transactionCount: 11e6, rowBytes: 300, isRefused: true},
		{transactionCount: 15e5, rowBytes: 4400}, {transactionCount: 5e6, rowBytes: 4400, isRefused: true},
		{transactionCount: 15e5, rowBytes: 4400, isInMemory: true, isRefused: true},
		{messageCount: 24e5, rowBytes: 150}, {messageCount: 32e5, rowBytes: 150, isRefused: true},
		{messageCount: 5e5, rowBytes: 4400}, {messageCount: 1e6, rowBytes: 4400, isRefused: true},
		{messageCount: 1e5, rowBytes: 4400, isInMemory: true, isRefused: true},
	} {
		usage := engine.Usage{
			OpenTransactionCount: test.transactionCount, MessageCount: test.messageCount,
			RecordBytes: (test.transactionCount + test.messageCount) * test.rowBytes, MessageBytes: test.messageCount * test.rowBytes,
		}
		if !test.isInMemory {
			usage.DiskBytes, usage.MessageDiskBytes = usage.RecordBytes, usage.MessageBytes
		}
		status, alarm := measureMemoryLoad(limits, usage, 0), limits.CheckUsage(usage, engine.BufferShare{})
		if (status.start != nil) != (test.isRefused && test.transactionCount > 0) ||
			(status.messageWithoutWaiter != nil) != (test.isRefused && test.messageCount > 0) || (alarm != nil) != test.isRefused {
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
		if f.proposals.IsEmpty() == test.isAdmitted {
			t.Errorf("%+v has the results %v", test, f.results)
		}
	}
}

func TestMemoryAlarmNamesWhatRetainsMessages(t *testing.T) {
	share := engine.BufferShare{Source: `channel "proofs"`, Retention: "an unanswered query to group 1", ByteCount: 70}
	alarm := MemoryLimits{stateBytes: 1000, messageBytes: 100}.CheckUsage(engine.Usage{MessageBytes: 80}, share)
	if expected := `70 bytes of channel "proofs" are retained by an unanswered query to group 1`; !strings.Contains(fmt.Sprint(alarm), expected) {
		t.Errorf("the alarm is %q, expected it to contain %q", alarm, expected)
	}
}

func TestFullMessageBufferAdmitsPublicationForWaiterInOtherGroup(t *testing.T) {
	writes := []request.Write{
		{Kind: request.Publication, ID: "m", Name: "subscribed", Key: []string{"key"}},
		{Kind: request.Publication, ID: "m", Name: "unsubscribed", Key: []string{"key"}},
	}
	address := writes[0].NewAddress()
	owner := keyspace.GetOwner(address, 2)
	subscription := wire.Encode(&enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{{
		Kind:  enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_SUBSCRIBE,
		Topic: &enginepb.TopicMessage{Generation: 1, Content: &enginepb.MessageContent{Address: address}},
	}}})
	state := engine.New(owner, 2)
	state.AttachData(emptyData{})
	digest, manifest := []byte("digest"), &programpb.Manifest{Topics: []string{"subscribed", "unsubscribed"}}
	state.Apply(&enginepb.Entry{
		DeploymentChanges: []*enginepb.DeploymentChange{{Digest: digest, Manifest: manifest}, {Digest: digest}},
		Chunks:            []*enginepb.Chunk{{Group: uint32(1 - owner), Sequence: 1, Content: subscription}},
	})
	getRefusal := func(index int, overload OverloadStatus) *request.Error {
		f := submitWrites(state, overload, writes[index:index+1])
		if f.results == nil {
			f.completeChecks(history.Receipt{}, nil, "")
		}
		if !f.proposals.IsEmpty() {
			return nil
		}
		return f.results[0].Error
	}

	full := OverloadStatus{messageWithoutWaiter: &request.Error{Code: request.Overloaded}}
	for index, expected := range []*request.Error{nil, full.messageWithoutWaiter} {
		if refusal := getRefusal(index, full); refusal != expected {
			t.Errorf("the publication on %q has the refusal %v, expected %v",
				writes[index].Name, refusal, expected)
		}
	}

	for bufferedMiB, isRefused := range map[int]bool{2047: false, 2048: true} {
		buffer := measureMemoryLoad(NewMemoryLimits(0), engine.Usage{MessageBytes: bufferedMiB << 20}, 0)
		full.messageWithoutWaiter, full.message = buffer.messageWithoutWaiter, buffer.message
		refusal := getRefusal(0, full)
		if (refusal != nil) != isRefused {
			t.Errorf("at %d MiB the subscribed key has the refusal %v, expected one: %t", bufferedMiB, refusal, isRefused)
		}
	}
}

func TestSubscribedPublisherLeavesBufferCapacityForOtherSenders(t *testing.T) {
	limits, publisher := NewMemoryLimits(512<<20), messageUsage{subscribedGroups: []int{1}}
	var overload OverloadStatus
	for overload.checkMessage(publisher) == nil {
		publisher.senderBytes += 60_000
		overload = measureMemoryLoad(limits, engine.Usage{MessageBytes: publisher.senderBytes}, 0)
	}
	for _, other := range []messageUsage{{}, {subscribedGroups: []int{1}}} {
		if err := overload.checkMessage(other); err != nil {
			t.Errorf("a message of another sender with %+v is refused: %v", other, err)
		}
	}
}

// A publication needs buffer space for its TTL, also if a waiter of another group matches it.
func TestFullBufferRefusesASubscribedPublicationUntilItHasSpace(t *testing.T) {
	limits, publisher := NewMemoryLimits(512<<20), messageUsage{subscribedGroups: []int{1}}
	fullBytes := resumptionFactor * limits.messageBytes
	for byteCount, isRefused := range map[int]bool{fullBytes: true, fullBytes - 1: false} {
		overload := measureMemoryLoad(limits, engine.Usage{MessageBytes: byteCount}, 0)
		if err := overload.checkMessage(publisher); (err != nil) != isRefused {
			t.Errorf("with %d buffered bytes the result is %v, expected isRefused=%t", byteCount, err, isRefused)
		}
	}
}

func TestUnmatchedPublicationsOfOneSenderRefuseNoStart(t *testing.T) {
	limits := NewMemoryLimits(512 << 20)
	publisher := messageUsage{subscribedGroups: []int{1}}
	var overload OverloadStatus
	for overload.start == nil && overload.checkMessage(publisher) == nil {
		publisher.senderBytes += 60_000
		usage := engine.Usage{MessageBytes: publisher.senderBytes, RecordBytes: publisher.senderBytes}
		overload = measureMemoryLoad(limits, usage, 0)
	}
	if overload.start != nil {
		t.Errorf("a start is refused after %d bytes from one sender: %v", publisher.senderBytes, overload.start)
	}
}
