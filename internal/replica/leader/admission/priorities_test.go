package admission

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const fullStateBytes = 400 << 20

var paidRecord = engine.AppendChoice(nil, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_FETCH})

// newFullMeter has spareBytes above the reserve of a disk of 1 GiB.
func newFullMeter(spareBytes int) *LoadMeter {
	usage, space := engine.Usage{RecordBytes: fullStateBytes, DiskBytes: fullStateBytes}, &peerpb.DiskSpace{SizeBytes: 1 << 30}
	space.AvailableBytes = int64(spareBytes - GetSpareDiskBytes(space, usage))
	meter := newIdleMeter(NewMemoryLimits(0).AddDisk(1<<30), usage, 0)
	meter.SetDiskSpace(space)
	meter.HandleTick(0)
	return meter
}

func checkClientMessage(meter *LoadMeter, byteCount int, usage messageUsage) *request.Error {
	refusals, source := &Refusals{limits: meter.MeasureLoad(Backlog{})}, &request.Write{Kind: request.Send}
	source.Payload.CBOR = make([]byte, byteCount)
	if refusal := refusals.checkWrite(source); refusal != nil {
		return refusal
	}
	w := write{source: source, byteCount: byteCount, overload: &refusals.limits, sizeRefusal: refusals.limits.getSizeRefusal(byteCount)}
	return w.checkMessageLimits(&usage)
}

func TestMessagesUseTheReserveByTheirPriority(t *testing.T) {
	waiter, subscribers := messageUsage{hasMatchingWaiter: true}, []int{0}
	largeWaiter := messageUsage{hasMatchingWaiter: true, waiterPriority: engine.GetRecordPriority(60_000)}
	for name, test := range map[string]struct {
		spareBytes, byteCount int
		usage                 messageUsage
		isRefused             bool
	}{
		"waiter":                           {-fullStateBytes / 2, 400, waiter, false},
		"no waiter":                        {-1, 400, messageUsage{}, true},
		"no room for the histories":        {-fullStateBytes, 400, waiter, true},
		"large message, small record":      {-1, 1200, waiter, true},
		"large message, large record":      {-100 << 20, 60_000, largeWaiter, false},
		"large message, space exhausted":   {-fullStateBytes / 2, 60_000, largeWaiter, true},
		"small publication":                {-100 << 20, 400, messageUsage{subscribedGroups: subscribers, sourceBytes: maxLightTopicBytes}, false},
		"large publication":                {-100 << 20, 60_000, messageUsage{subscribedGroups: subscribers}, false},
		"large publication, heavy topic":   {-1, 60_000, messageUsage{subscribedGroups: subscribers, sourceBytes: maxLightTopicBytes}, true},
		"publication, space of the proofs": {-fullStateBytes/2 - 55<<20, 400, messageUsage{hasMatchingWaiter: true, subscribedGroups: subscribers}, true},
	} {
		if err := checkClientMessage(newFullMeter(test.spareBytes), test.byteCount, test.usage); (err != nil) != test.isRefused {
			t.Errorf("%s: the result is %v, expected isRefused=%t", name, err, test.isRefused)
		}
	}
}

// Each round finds the least space at which one kind of work still passes. All kinds must then pass for the record that it has enlarged.
func TestWorkPassesForTheTransactionsThatHaveExhaustedTheSpace(t *testing.T) {
	kinds := map[string]func(meter *LoadMeter, recordBytes int) bool{
		"fetch": func(meter *LoadMeter, recordBytes int) bool {
			return meter.GetMaxReplyCount() > 0 && meter.AdmitsFetch(engine.GetRecordPriority(recordBytes))
		},
		"answer": func(meter *LoadMeter, recordBytes int) bool {
			c := meter.measureCapacity()
			return c.answerBytes > 0 && engine.GetRecordPriority(recordBytes) >= c.minPriority
		},
		"message": func(meter *LoadMeter, recordBytes int) bool {
			return checkClientMessage(meter, 60_000, messageUsage{hasMatchingWaiter: true, waiterPriority: engine.GetRecordPriority(recordBytes)}) == nil
		},
		"step": func(meter *LoadMeter, recordBytes int) bool {
			growth := engine.Growth{Additions: []engine.Addition{{ByteCount: 60_000}}}
			return meter.checkCapacity(newCapacityQuery(&programpb.Task{Record: make([]byte, recordBytes)}, &growth, &growth.Additions[0]), nil) == nil
		},
	}
	for recordBytes := 2000; recordBytes < limits.MaxRecordBytes/2; recordBytes += recordBytes / 4 {
		for firstName, admitsFirst := range kinds {
			spareBytes := 200 << 20
			for ; admitsFirst(newFullMeter(spareBytes), recordBytes); spareBytes -= 1 << 20 {
				if spareBytes < -fullStateBytes {
					t.Fatalf("no space stops a %s for a record of %d bytes", firstName, recordBytes)
				}
			}
			for nextName, admitsNext := range kinds {
				if !admitsNext(newFullMeter(spareBytes), recordBytes+recordBytes/4) {
					t.Fatalf("a %s for records of %d bytes leaves %d spare bytes, at which the next %s waits", firstName, recordBytes, spareBytes, nextName)
				}
			}
		}
	}
}

// None of these messages is logged, so no measurement shows them.
func TestConcurrentMessagesShareTheSpaceOfTheirPriority(t *testing.T) {
	meter, count := newFullMeter(0), 0
	for checkClientMessage(meter, 60_000, messageUsage{hasMatchingWaiter: true, waiterPriority: engine.GetRecordPriority(60_000)}) == nil {
		count++
		if count*60_000 > fullStateBytes/8 {
			t.Fatalf("%d messages are admitted", count)
		}
	}
}

// checkPaidStep returns the results of a last step after a fetch at the limits of the open transactions and of the buffer.
func checkPaidStep(usage engine.Usage, fetchCount int, hasContinuation bool) (startErr, messageErr *request.Error) {
	memory := NewMemoryLimits(256 << 20).SetTransactionCount(100)
	usage.OpenTransactionCount, usage.MessageBytes = max(usage.OpenTransactionCount, 150), 2*memory.messageBytes
	check := func(addition engine.Addition, usages []messageUsage) *request.Error {
		growth := engine.Growth{HasCompletion: true, HasContinuation: hasContinuation, Additions: []engine.Addition{addition}}
		query := newCapacityQuery(&programpb.Task{Record: paidRecord}, &growth, &growth.Additions[0])
		return newIdleMeter(memory, usage, fetchCount).checkCapacity(query, usages)
	}
	return check(engine.Addition{StartCount: 2}, nil),
		check(engine.Addition{Messages: []*enginepb.MessageContent{{Address: []byte("key")}}, MessageSizes: []uint32{100}}, []messageUsage{{}})
}

func TestPaidTransactionEndsAtTheLimitsOfMemory(t *testing.T) {
	if startErr, messageErr := checkPaidStep(engine.Usage{}, 0, false); startErr != nil || messageErr != nil {
		t.Errorf("the results are %v and %v, expected no refusal", startErr, messageErr)
	}
	if startErr, messageErr := checkPaidStep(engine.Usage{OpenTransactionCount: 2 << 20}, 0, false); startErr == nil || messageErr == nil {
		t.Errorf("the results with indexes that fill the memory are %v and %v, expected two refusals", startErr, messageErr)
	}
	if startErr, messageErr := checkPaidStep(engine.Usage{}, 128<<10, false); startErr == nil || messageErr == nil {
		t.Errorf("the results with fetches that take half of the memory are %v and %v, expected two refusals", startErr, messageErr)
	}
}

func TestKnownIssuePaidStageWaitsAtTheLimitsOfMemory(t *testing.T) {
	var violation error
	if startErr, messageErr := checkPaidStep(engine.Usage{}, 0, true); startErr != nil && messageErr != nil {
		violation = messageErr
	}
	testkit.ExpectFailure(t, violation)
}

// The larger transactions have used the space of their priority, and wait for a client.
func TestKnownIssueWorkWaitsBehindLargerTransactions(t *testing.T) {
	check := func(recordBytes int) *request.Error {
		growth := engine.Growth{Additions: []engine.Addition{{ByteCount: 200}}}
		task := &programpb.Task{Record: append(make([]byte, 0, recordBytes), paidRecord...)[:recordBytes]}
		return newFullMeter(-150<<20).checkCapacity(newCapacityQuery(task, &growth, &growth.Additions[0]), nil)
	}
	if smallErr, largeErr := check(300), check(200_000); smallErr != nil || largeErr != nil {
		t.Fatalf("the steps on a small and a large record have the results %v and %v, expected no refusal", smallErr, largeErr)
	}
	var violation error
	if err := check(10_000); err != nil {
		violation = err
	}
	testkit.ExpectFailure(t, violation)
}

func TestStagesThatContinueLeaveRoomForLastSteps(t *testing.T) {
	admits := func(spareBytes, byteCount int, hasContinuation bool) bool {
		growth := engine.Growth{HasCompletion: true, HasContinuation: hasContinuation, Additions: []engine.Addition{{ByteCount: byteCount, StartCount: 1}}}
		if hasContinuation {
			growth.Additions[0].StartCount = 0
		}
		return newFullMeter(spareBytes).checkCapacity(newCapacityQuery(&programpb.Task{Record: paidRecord}, &growth, &growth.Additions[0]), nil) == nil
	}
	if !admits(-fullStateBytes/2, 2000, true) {
		t.Error("a paid stage that continues with 2,000 bytes waits behind large transactions")
	}
	for _, byteCount := range []int{200, 60_000} {
		spareBytes := 0
		for spareBytes > -fullStateBytes && admits(spareBytes, byteCount, true) {
			spareBytes -= 1 << 20
		}
		if spareBytes == 0 || !admits(spareBytes-10<<20, byteCount, false) {
			t.Errorf("stages of %d bytes stop at %d spare bytes, expected a negative value and 10 MiB more for last steps", byteCount, spareBytes)
		}
	}
}
