package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newMessageQuery(byteCount int, receivedBytes uint32) *peerpb.CapacityQuery {
	return &peerpb.CapacityQuery{
		Messages: []*enginepb.MessageContent{{Address: []byte("key")}}, MessageSizes: []uint32{uint32(byteCount)}, ReceivedBytes: receivedBytes,
	}
}

func TestProgramMessagesWaitByTheirShareOfTheBuffer(t *testing.T) {
	limits := NewMemoryLimits(256 << 20)
	limit := limits.messageBytes
	heavy := messageUsage{senderBytes: limit, sourceBytes: limit}
	for name, test := range map[string]struct {
		bufferedBytes int
		usage         messageUsage
		receivedBytes uint32
		isRefused     bool
	}{
		"below the limit":            {limit - 1, heavy, 0, false},
		"heavy":                      {limit, heavy, 0, true},
		"another channel":            {limit, messageUsage{senderBytes: limit}, 0, false},
		"another sender":             {limit, messageUsage{sourceBytes: limit}, 0, false},
		"twice the limit":            {2 * limit, messageUsage{}, 0, true},
		"waiter":                     {4 * limit, messageUsage{hasMatchingWaiter: true, senderBytes: limit, sourceBytes: limit}, 0, false},
		"waiter of a heavy topic":    {limit * 3 / 2, messageUsage{true, []int{0}, limit, limit, false, 0}, 0, true},
		"waiter of a light topic":    {2 * limit, messageUsage{true, []int{0}, limit, 0, false, 0}, 0, false},
		"receiver":                   {limit, heavy, 1, false},
		"receiver, twice the limit":  {2 * limit, messageUsage{senderBytes: limit / 4, sourceBytes: limit / 4}, 1, false},
		"receiver that frees more":   {9 * limit, messageUsage{}, 100, false},
		"small named forwarders":     {3 * limit, messageUsage{sourceBytes: limit}, 100, true},
		"forwarder that fills it":    {limit * 3 / 2, heavy, 100, true},
		"receiver that fills it":     {limit * 3 / 2, heavy, 1, true},
		"receiver, thrice the limit": {3 * limit, messageUsage{}, 1, true},
	} {
		meter := newIdleMeter(limits, engine.Usage{MessageBytes: test.bufferedBytes}, 0)
		if err := meter.checkCapacity(newMessageQuery(100, test.receivedBytes), []messageUsage{test.usage}); (err != nil) != test.isRefused {
			t.Errorf("%s: the result is %v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}

// None of these steps has committed, so the state does not show them.
func TestConcurrentStepsCountAgainstTheLimits(t *testing.T) {
	limits := NewMemoryLimits(256 << 20).SetTransactionCount(100)
	for name, test := range map[string]struct {
		bufferedBytes int
		query         *peerpb.CapacityQuery
		usages        []messageUsage
		expectedCount int
	}{
		"messages":         {0, newMessageQuery(1<<20, 0), []messageUsage{{}}, 16},
		"one waiter":       {2 * limits.messageBytes, newMessageQuery(64<<10, 0), []messageUsage{{hasMatchingWaiter: true}}, 4},
		"named forwarders": {limits.messageBytes * 3 / 2, newMessageQuery(1<<20, 2<<20), []messageUsage{{sourceBytes: limits.messageBytes}}, 0},
		"starts":           {0, &peerpb.CapacityQuery{StartCount: 10}, nil, 15},
	} {
		meter, count := newIdleMeter(limits, engine.Usage{MessageBytes: test.bufferedBytes}, 0), 0
		meter.HandleTick(time.Second)
		for count <= test.expectedCount && meter.checkCapacity(test.query, test.usages) == nil {
			count++
		}
		if count != test.expectedCount {
			t.Errorf("%s: %d steps are admitted, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestFullBufferOnASmallDiskRefusesNoStart(t *testing.T) {
	limits := NewMemoryLimits(64 << 30).AddDisk(1 << 30)
	byteCount := resumptionFactor * limits.messageBytes
	usage := engine.Usage{MessageCount: 1, MessageBytes: byteCount, MessageDiskBytes: byteCount, RecordBytes: byteCount, DiskBytes: byteCount}
	if status := measureMemoryLoad(limits, usage, 0); status.message == nil || status.start != nil {
		t.Errorf("a message has the refusal %v and a start %v, expected only the first", status.message, status.start)
	}
}

func TestSomeLastStepsPassTheLimitsOfTheBytes(t *testing.T) {
	const diskBytes, expectedCount = 1 << 30, lastStepAllowanceBytes / minLastStepBytes
	limits := NewMemoryLimits(256 << 20).AddDisk(diskBytes).SetTransactionCount(100)
	fullState := engine.Usage{RecordBytes: 2 * limits.stateDiskBytes, DiskBytes: 2 * limits.stateDiskBytes}
	parent := engine.Growth{HasCompletion: true, Additions: []engine.Addition{{ByteCount: 2000, StartCount: 1, StartBytes: 2000}}}
	stage := parent
	stage.HasContinuation = true
	waited := engine.AppendChoice(nil, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_SELECT})
	paid := engine.AppendChoice(waited, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_FETCH})
	for name, test := range map[string]struct {
		usage                             engine.Usage
		growth                            engine.Growth
		record                            []byte
		spareMarginPercent, expectedCount int
	}{
		"full state":                         {fullState, parent, waited, 200, expectedCount},
		"full state, first step":             {fullState, parent, nil, 200, 0},
		"full state, next stage":             {fullState, stage, waited, 200, 0},
		"full state, stage with a fetch":     {fullState, stage, paid, 200, expectedCount},
		"at the reserve, stage with a fetch": {engine.Usage{}, stage, paid, 0, expectedCount},
		"at the reserve":                     {engine.Usage{}, parent, waited, 0, 0},
		"at the reserve, after a fetch":      {engine.Usage{}, parent, paid, 0, expectedCount},
		"deep in the reserve":                {engine.Usage{}, parent, paid, -70, 0},
	} {
		meter, space := newIdleMeter(limits, test.usage, 0), &peerpb.DiskSpace{SizeBytes: diskBytes}
		space.AvailableBytes = int64(scaleDiskMargin(space, test.spareMarginPercent) - GetSpareDiskBytes(space, test.usage))
		meter.SetDiskSpace(space)
		meter.HandleTick(0)
		query, count := newCapacityQuery(&programpb.Task{Record: test.record}, &test.growth, &test.growth.Additions[0]), 0
		for count <= expectedCount && meter.checkCapacity(query, nil) == nil {
			count++
		}
		if count != test.expectedCount {
			t.Errorf("%s: %d steps are admitted, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestLastStepsThatStartChildrenWaitForPendingFetches(t *testing.T) {
	limits := NewMemoryLimits(256 << 20)
	maxFetchCount := resumptionFactor * limits.stateBytes / fetchJobBytes
	for fetchCount, isRefused := range map[int]bool{maxFetchCount - 1: false, maxFetchCount: true} {
		query := &peerpb.CapacityQuery{StartCount: 1000, StartBytes: 100_000, IsLastStep: true}
		if err := newIdleMeter(limits, engine.Usage{}, fetchCount).checkCapacity(query, nil); (err != nil) != isRefused {
			t.Errorf("with %d fetches the result is %v, expected isRefused=%t", fetchCount, err, isRefused)
		}
	}
}

// The state has the fetches, and the leader has yet to load them.
func TestKnownIssueNewLeaderAdmitsChildrenBeyondItsMemory(t *testing.T) {
	limits := NewMemoryLimits(256 << 20)
	usage := engine.Usage{LeaderWorkCount: 2 * resumptionFactor * limits.stateBytes / fetchJobBytes}
	query := &peerpb.CapacityQuery{StartCount: 1000, StartBytes: 100_000, IsLastStep: true}
	var violation error
	if newIdleMeter(limits, usage, 0).checkCapacity(query, nil) == nil {
		violation = fmt.Errorf("%d children are admitted beside %d pending fetches", query.StartCount, usage.LeaderWorkCount)
	}
	testkit.ExpectFailure(t, violation)
}
