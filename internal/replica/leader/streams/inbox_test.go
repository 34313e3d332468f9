package streams

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/scheduler"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestBacklogOfOneGroupDelaysNoOtherAndIsReported(t *testing.T) {
	const window = 64
	queue, slots := proposals.NewQueue(&leadertest.ManualLoop{}, time.Millisecond), scheduler.New(0, window)
	var predictedGroups []uint32
	inbox := NewInbox(queue, slots, func(chunk *enginepb.Chunk) { predictedGroups = append(predictedGroups, chunk.Group) })
	for _, group := range append(slices.Repeat([]uint32{1}, 10*window), 2) {
		inbox.addChunk(&enginepb.Chunk{Group: group}, 0)
	}
	inbox.ProposeChunks()
	if count := inbox.GetActiveCount(); count < window/directDivisor || count > 2*window/directDivisor {
		t.Fatalf("chunks occupy %d slots without the scheduler, expected about %d", count, window/directDivisor)
	}
	slots.Dispatch(0, inbox.GetActiveCount())
	if count := inbox.GetActiveCount(); count < window || count > window+window/directDivisor {
		t.Fatalf("chunks occupy %d slots of an idle group, expected about %d", count, window)
	}
	if inbox.getQueueDelay(1, time.Second) != time.Second || inbox.getQueueDelay(2, time.Second) != 0 || !slices.Equal(predictedGroups, []uint32{2}) {
		t.Fatalf("the answers of groups %v are predicted, expected those of group 2, and a queue only for group 1", predictedGroups)
	}
	queue.FlushEntries(func(entry *enginepb.Entry, _ int, _ time.Duration) bool {
		_, isBacklog := inbox.HandleApplied(entry)
		for _, chunk := range entry.Chunks {
			if isBacklog != (chunk.Group == 1) {
				t.Errorf("isBacklog is %t for an entry with a chunk of group %d", isBacklog, chunk.Group)
			}
		}
		return true
	})
}

func TestBacklogIsPacedFromItsFirstDispatch(t *testing.T) {
	const window = 128
	queue, slots := proposals.NewQueue(&leadertest.ManualLoop{}, time.Millisecond), scheduler.New(0, window)
	inbox := NewInbox(queue, slots, func(*enginepb.Chunk) {})
	slots.NewFlow(scheduler.ClassStart, func(limit int) int { return limit }).AddItem()
	slots.Dispatch(0, 0)
	for _, chunkCount := range []int{window / 2, 10 * window} {
		for range chunkCount {
			inbox.addChunk(&enginepb.Chunk{Group: 1}, 0)
		}
		inbox.ProposeChunks()
		slots.Dispatch(0, inbox.GetActiveCount())
	}
	if count := inbox.GetActiveCount(); count < window/2 || count > window*3/4 {
		t.Errorf("a backlog occupies %d of %d slots beside clients, expected about 60%%", count, window)
	}
}

func TestOnlyAnInterruptedStreamHasABacklog(t *testing.T) {
	const window, flowDuration = 128, 3 * time.Second
	for name, test := range map[string]struct {
		silence, lag time.Duration
		isBacklog    bool
	}{
		"stall": {silence: maxQueueLag / 2, lag: maxQueueLag / 2}, "silence": {silence: maxQueueLag, isBacklog: true},
		"answers": {silence: maxQueueLag / 2, lag: maxQueueLag, isBacklog: true},
	} {
		queue, slots := proposals.NewQueue(&leadertest.ManualLoop{}, time.Millisecond), scheduler.New(0, window)
		inbox := NewInbox(queue, slots, func(*enginepb.Chunk) {})
		for now := time.Duration(0); now <= flowDuration; now += flowDuration / 10 {
			inbox.addChunk(&enginepb.Chunk{Group: 1}, now)
		}
		now := flowDuration + test.silence
		inbox.recordLag(1, test.lag, now)
		for range 10 * window {
			inbox.addChunk(&enginepb.Chunk{Group: 1}, now)
		}
		if actual := inbox.queues[1].isBacklog; actual != test.isBacklog {
			t.Errorf("%s: isBacklog is %t, expected %t", name, actual, test.isBacklog)
		}
	}
}

func TestQueueDelayRefusesOnlyStartsThatNameItsGroup(t *testing.T) {
	address := keyspace.NewAddress(keyspace.Counter, "balances", "account")
	owner := keyspace.GetOwner(address, 2)
	step := &enginepb.Step{Progress: wire.Encode(&programpb.Step{
		Operations: []*programpb.Operation{{Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: address}},
	})}
	state := &stateview.Summary{Streams: make([]stateview.StreamPosition, 2), ShardMap: keyspace.NewInitialShardMap(2)}
	c := NewCongestionControl(state, 1-owner, 1)
	for _, slowGroup := range []int{owner, 1 - owner} {
		var delays [2]time.Duration
		delays[slowGroup] = time.Second
		c.UpdateQueueDelays(func(group int) time.Duration { return delays[group] }, time.Millisecond)
		refusal := c.CheckStart(step)
		if isRefused := refusal != nil; isRefused != (slowGroup == owner) ||
			isRefused && (refusal.Scope != request.ScopeDestination || refusal.DestinationGroup != owner) {
			t.Errorf("with a delay in group %d, a start for group %d has the refusal %+v", slowGroup, owner, refusal)
		}
	}
}
