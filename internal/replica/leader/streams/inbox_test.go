package streams

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/leadertest"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

func TestBacklogOfOneGroupDelaysNoOtherAndIsReported(t *testing.T) {
	const maxMessageCount = 4
	queue := proposals.NewQueue(&leadertest.ManualLoop{}, time.Millisecond)
	inbox := NewInbox(queue, 3, func(*enginepb.Chunk) {})
	for _, group := range []uint32{1, 1, 1, 1, 1, 1, 2} {
		inbox.addChunk(&enginepb.Chunk{Group: group}, 0)
	}
	inbox.ProposeChunks(maxMessageCount)
	entry := queue.GetOpenEntry()
	if len(entry.Chunks) != maxMessageCount || inbox.getQueueDelay(1, time.Second) != time.Second || inbox.getQueueDelay(2, time.Second) != 0 {
		t.Fatalf("the entry is {%v}, expected %d chunks and a queue only for group 1", entry, maxMessageCount)
	}
	inbox.HandleApplied(entry)
	inbox.ProposeChunks(maxMessageCount)
	for unappliedCount := 3; unappliedCount >= 0; unappliedCount-- {
		if inbox.IsCatchingUp() != (unappliedCount > 0) {
			t.Errorf("IsCatchingUp is %t with %d unapplied chunks", inbox.IsCatchingUp(), unappliedCount)
		}
		inbox.HandleApplied(&enginepb.Entry{Chunks: entry.Chunks[:1]})
	}
}

func TestQueueDelayRefusesOnlyStartsThatNameItsGroup(t *testing.T) {
	address := keyspace.NewAddress(keyspace.Counter, "balances", "account")
	owner := keyspace.GetOwner(address, 2)
	step := &enginepb.Step{Progress: wire.Encode(&programpb.Step{
		Operations: []*programpb.Operation{{Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: address}},
	})}
	state := &stateview.Summary{Streams: make([]stateview.StreamPosition, 2)}
	c := NewCongestionControl(state, engine.New(0, 2).GetShardMap(), 1-owner, 1)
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
