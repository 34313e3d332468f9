package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A program rejects a message that is not valid for its deployment. The owner then makes the message available
// again, but keeps the hold as a marker, so that the transaction is not granted it in a loop.

// maxUncheckedRecordBytes limits a record until the next step has told which of its messages are rejected.
const maxUncheckedRecordBytes = 2 * limits.MaxRecordBytes

// mayDeferRecordLimit reports whether choice, of byteCount bytes, may take the record of t beyond MaxRecordBytes until
// the next step. That step may reject it, or a message that was recorded since the last one.
func (s *State) mayDeferRecordLimit(t *Transaction, choice *programpb.Choice, byteCount int) bool {
	isMessage := choice.Kind == operationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
	return (isMessage || t.Runnable) && len(t.Record)+byteCount <= maxUncheckedRecordBytes
}

// rejectMessages records the rejections of a step, and reports them to the participants. It aborts t if the record
// exceeds MaxRecordBytes without the rejected payloads.
func (s *State) rejectMessages(t *Transaction, encodedRejections [][]byte) {
	var markers []byte
	for _, encoded := range encodedRejections {
		if t.Phase != phaseRunning {
			return
		}
		rejection := &programpb.Rejection{}
		err := rejection.UnmarshalVT(encoded)
		if err != nil {
			s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a rejection that does not decode")
			return
		}
		t.RejectedOperations = append(t.RejectedOperations, rejection.Operation)
		for _, group := range t.Participants {
			if int(group) == s.group {
				s.handleReject(&t.local, rejection.Operation)
			} else {
				s.sendOperationMessage(int(group), kindReject, t.Number, rejection.Operation)
			}
		}
		markers = wire.AppendField(markers, recordChoicesField, &programpb.Choice{Rejection: rejection})
	}
	if len(markers) > 0 || len(t.Record) > limits.MaxRecordBytes {
		s.extendRecord(t, markers)
	}
}

func (s *State) handleReject(p *participation, operationID uint32) {
	h := p.findHold(operationID)
	if h != nil && h.message != 0 && !h.isRejected {
		h.isRejected = true
		s.releaseMessage(p, h, false)
	}
}

// releaseRejections lets a transaction that changes its deployment receive the channel messages that it has rejected.
func (s *State) releaseRejections(t *Transaction) {
	for _, id := range t.RejectedOperations {
		s.sendReleases(t, id, t.Participants, noGroup)
	}
	t.RejectedOperations = nil
}

// compactRecord appends encoded to a record that has no room for it, by dropping the payloads and attributes of the
// rejected messages. No execution reads those once they have a marker. It reports whether the result is within the
// limit, and otherwise changes nothing.
func (s *State) compactRecord(t *Transaction, encoded []byte) bool {
	var record programpb.Record
	decodeMessage(slices.Concat(t.Record, encoded), &record)
	isRejected := map[uint32]bool{}
	// A marker follows the choice that it concerns.
	for _, choice := range slices.Backward(record.Choices) {
		if choice.Rejection != nil {
			isRejected[choice.Rejection.Operation] = true
		} else if choice.Kind == operationSelect && isRejected[choice.Operation] {
			choice.Value, choice.Attributes = nil, nil
		}
	}
	if record.SizeVT() > limits.MaxRecordBytes {
		return false
	}
	t.Record, t.recordBuffer = slices.Clip(wire.Encode(&record)), nil
	return true
}
