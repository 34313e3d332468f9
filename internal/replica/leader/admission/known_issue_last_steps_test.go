package admission

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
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
