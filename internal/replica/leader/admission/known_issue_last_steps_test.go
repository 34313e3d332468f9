package admission

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssuePaidTransactionWaitsAtTheLimitsOfMemory(t *testing.T) {
	limits := NewMemoryLimits(256 << 20).SetTransactionCount(100)
	task := &programpb.Task{Record: engine.AppendChoice(nil, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_FETCH})}
	for name, test := range map[string]struct {
		usage    engine.Usage
		addition engine.Addition
		usages   []messageUsage
	}{
		"open transactions": {engine.Usage{OpenTransactionCount: 150}, engine.Addition{StartCount: 2}, nil},
		"message buffer": {
			engine.Usage{MessageBytes: 2 * limits.messageBytes},
			engine.Addition{Messages: []*enginepb.MessageContent{{Address: []byte("key")}}, MessageSizes: []uint32{100}}, []messageUsage{{}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			growth := engine.Growth{HasCompletion: true, Additions: []engine.Addition{test.addition}}
			var err error
			query := newCapacityQuery(task, &growth, &growth.Additions[0])
			if refusal := newIdleMeter(limits, test.usage, 0).checkCapacity(query, test.usages); refusal != nil {
				err = refusal
			}
			testkit.ExpectFailure(t, err)
		})
	}
}

func TestKnownIssueFetchWaitsAtTheReserveOfOpenTransactions(t *testing.T) {
	usage, space := engine.Usage{RecordBytes: 400 << 20}, &peerpb.DiskSpace{SizeBytes: 1 << 30, AvailableBytes: 600 << 20}
	meter := newIdleMeter(NewMemoryLimits(0), usage, 0)
	meter.SetDiskSpace(space)
	meter.HandleTick(0)
	var err error
	if meter.GetMaxReplyCount() == 0 {
		err = errors.New("no fetch can begin, and only the end of the open transactions lowers the reserve")
	}
	testkit.ExpectFailure(t, err)
}
