package admission

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func newMessageQuery(byteCount int, isReceiver bool) *peerpb.CapacityQuery {
	return &peerpb.CapacityQuery{
		Messages: []*enginepb.MessageContent{{Address: []byte("key")}}, MessageSizes: []uint32{uint32(byteCount)}, IsReceiver: isReceiver,
	}
}

func TestProgramMessagesWaitByTheirShareOfTheBuffer(t *testing.T) {
	limits := NewMemoryLimits(256 << 20)
	limit := limits.messageBytes
	heavy := messageUsage{senderBytes: limit, sourceBytes: limit}
	for name, test := range map[string]struct {
		bufferedBytes         int
		usage                 messageUsage
		isReceiver, isRefused bool
	}{
		"below the limit":            {limit - 1, heavy, false, false},
		"heavy":                      {limit, heavy, false, true},
		"another channel":            {limit, messageUsage{senderBytes: limit}, false, false},
		"another sender":             {limit, messageUsage{sourceBytes: limit}, false, false},
		"twice the limit":            {2 * limit, messageUsage{}, false, true},
		"waiter":                     {4 * limit, messageUsage{hasMatchingWaiter: true, senderBytes: limit, sourceBytes: limit}, false, false},
		"waiter of a heavy topic":    {limit * 3 / 2, messageUsage{true, []int{0}, limit, limit}, false, true},
		"waiter of a light topic":    {2 * limit, messageUsage{true, []int{0}, limit, 0}, false, false},
		"receiver":                   {limit, heavy, true, false},
		"receiver, twice the limit":  {2 * limit, messageUsage{senderBytes: limit / 4, sourceBytes: limit / 4}, true, false},
		"receiver that fills it":     {limit * 3 / 2, heavy, true, true},
		"receiver, thrice the limit": {3 * limit, messageUsage{}, true, true},
	} {
		meter := newIdleMeter(limits, engine.Usage{MessageBytes: test.bufferedBytes}, 0)
		if err := meter.checkCapacity(newMessageQuery(100, test.isReceiver), []messageUsage{test.usage}); (err != nil) != test.isRefused {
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
		"messages":   {0, newMessageQuery(1<<20, false), []messageUsage{{}}, 16},
		"one waiter": {2 * limits.messageBytes, newMessageQuery(64<<10, false), []messageUsage{{hasMatchingWaiter: true}}, 4},
		"starts":     {0, &peerpb.CapacityQuery{StartCount: 10}, nil, 15},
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
