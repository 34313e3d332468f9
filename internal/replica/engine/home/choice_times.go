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
	// minChoiceTimesCapacity has room for the times of a typical transaction.
	minChoiceTimesCapacity = 32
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
	// The generated encoder would need a message on the heap. The length always fits in one byte.
	buffer := [48]byte{timesTag}
	encoded := wire.AppendNumber(buffer[:2], operationTag, uint64(progress.GetOperationID(pending.Id)))
	encoded = wire.AppendNumber(encoded, offsetTag, protowire.EncodeZigZag(s.Root.Time-t.StartTime))
	encoded = wire.AppendNumber(encoded, failureCountTag, uint64(pending.Fetch.GetFailureCount()))
	encoded = wire.AppendNumber(encoded, failureStatusTag, uint64(pending.Fetch.GetFailureHttpStatus()))
	encoded[1] = byte(len(encoded) - 2)
	if len(t.ChoiceTimes)+len(encoded) > maxChoiceTimesBytes {
		reader := wire.NewReader(t.ChoiceTimes)
		for reader.End < maxChoiceTimesBytes/2 && reader.Next() {
		}
		t.ChoiceTimes = t.ChoiceTimes[reader.End:]
	}
	// Only this function gives the slice spare capacity.
	if size := len(t.ChoiceTimes) + len(encoded); size > cap(t.ChoiceTimes) {
		t.ChoiceTimes = append(s.recordBytes.New(max(minChoiceTimesCapacity, size+size/4)), t.ChoiceTimes...)
	}
	t.ChoiceTimes = append(t.ChoiceTimes, encoded...)
}

// addFailures counts the failed attempts that a command reports. failures may be nil.
func addFailures(state *enginepb.FetchState, failures *enginepb.FetchFailures) {
	if failures != nil {
		state.FailureCount, state.FailureHttpStatus = state.FailureCount+failures.Count, failures.LastHttpStatus
	}
}
