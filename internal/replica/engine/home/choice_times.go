package home

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// The times of the choices serve only inspection. They are stored beside the record, so no step, replay or attestation depends on them.
const (
	// maxChoiceTimesBytes has room for about 1,000 times. Beyond it, the older half is dropped.
	maxChoiceTimesBytes = 10 << 10
	// maxChoiceTimeBytes bounds one time with its tag and its length.
	maxChoiceTimeBytes = 32
)

// The tags of historypb.ChoiceTimes and historypb.ChoiceTime.
const (
	timesTag         = 1*wire.TagStride + wire.BytesTag
	operationTag     = 1*wire.TagStride + wire.VarintTag
	offsetTag        = 2*wire.TagStride + wire.VarintTag
	failureCountTag  = 3*wire.TagStride + wire.VarintTag
	failureStatusTag = 4*wire.TagStride + wire.VarintTag
)

// recordChoiceTime notes that the present entry answers pending, unless such an operation never waits.
func (s *State) recordChoiceTime(t *Transaction, pending *enginepb.PendingOperation) {
	switch pending.Kind {
	case progress.OperationReserve, progress.OperationSelect, progress.OperationFetch, progress.OperationLock, progress.OperationRead:
	default:
		return
	}
	times := t.ChoiceTimes
	if len(times) > maxChoiceTimesBytes-maxChoiceTimeBytes {
		reader := wire.NewReader(times)
		for reader.End < maxChoiceTimesBytes/2 && reader.Next() {
		}
		times = times[reader.End:]
	}
	// Only this function gives the slice spare capacity. It suffices for a message and a reply.
	start := len(times)
	if cap(times)-start < maxChoiceTimeBytes {
		times = append(s.recordBytes.New(start+start/4+maxChoiceTimeBytes*3/2), times...)
	}
	// The generated encoder would need a message on the heap.
	times = wire.AppendNumber(append(times, timesTag, 0), operationTag, uint64(progress.GetOperationID(pending.Id)))
	times = wire.AppendNumber(times, offsetTag, protowire.EncodeZigZag(s.Root.Time-t.StartTime))
	if state := pending.Fetch; state != nil && state.FailureCount > 0 {
		times = wire.AppendNumber(wire.AppendNumber(times, failureCountTag, uint64(state.FailureCount)), failureStatusTag, uint64(state.FailureHttpStatus))
	}
	times[start+1], t.ChoiceTimes = byte(len(times)-start-2), times
}

// addFailures counts the failed attempts that a command reports. failures may be nil.
func addFailures(state *enginepb.FetchState, failures *enginepb.FetchFailures) {
	if failures != nil {
		state.FailureCount, state.FailureHttpStatus = state.FailureCount+failures.Count, failures.LastHttpStatus
	}
}
