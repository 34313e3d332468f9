package engine

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A program rejects a message that is not valid for its deployment. The owner then makes the message available
// again, but keeps the hold, so that the transaction is not granted it in a loop.
//
// A message is in the record only provisionally until the next step. If that rejects it, it leaves the record, and the
// same operation waits again: a replay of the shorter record is exactly the step without the rejection. Only if another
// choice has followed does the message stay, with a marker, because the later operations have other IDs without it.
//
// Each new attempt of an operation has its own request ID, so no late answer to an earlier attempt matches it. Pending
// operations, holds and messages between groups have request IDs. Records and steps have operation IDs.

const (
	// attemptStride is the difference between successive request IDs. MaxOperations and the markers that fit in a record
	// keep operation IDs below it.
	attemptStride = 1 << 16
	// allRejections is no request ID. Rejecting it releases all rejected holds.
	allRejections = math.MaxUint32
	// maxRecentRejections bounds Transaction.recent_rejections.
	maxRecentRejections = 16
	// holdPruningInterval is the number of new holds after which those of vanished messages are dropped.
	holdPruningInterval = 64
)

// GetOperationID returns the ID by which a program knows the operation with requestID.
func GetOperationID(requestID uint32) uint32 { return requestID % attemptStride }

// maxUncheckedRecordBytes limits a record until the next step has told which of its messages are rejected.
const maxUncheckedRecordBytes = 2 * limits.MaxRecordBytes

// mayDeferRecordLimit reports whether choice, of byteCount bytes, may take the record of t beyond MaxRecordBytes until
// the next step. That step may reject it, or a message that was recorded since the last one.
func (s *State) mayDeferRecordLimit(t *Transaction, choice *programpb.Choice, byteCount int) bool {
	isMessage := choice.Kind == operationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
	return (isMessage || t.Runnable) && len(t.Record)+byteCount <= maxUncheckedRecordBytes
}

// rejectMessages handles the rejections of step, and gives step request IDs. It aborts t if the record exceeds
// MaxRecordBytes without the rejected payloads.
func (s *State) rejectMessages(t *Transaction, step *decodedStep) {
	var markers []byte
	if len(step.rejections)+len(t.RejectedOperations) > 0 {
		rejections := make([]*programpb.Rejection, len(step.rejections))
		for i, encoded := range step.rejections {
			rejections[i] = &programpb.Rejection{}
			if rejections[i].UnmarshalVT(encoded) != nil {
				s.abortTransaction(t, abortcode.WorkerCrash, "the worker returned a rejection that does not decode")
				return
			}
		}
		requestIDs := t.listRequestIDs()
		requestIDs.translateStep(step)
		s.sendRejections(t, rejections, requestIDs)
		for _, rejection := range t.retractMessages(step, rejections) {
			markers = AppendChoice(markers, &programpb.Choice{Rejection: rejection})
		}
		t.applyTopicCursors(step)
	}
	if len(markers) > 0 || len(t.Record) > limits.MaxRecordBytes {
		s.extendRecord(t, markers)
	}
}

// requestIDMap has the present request ID of each operation with a rejection.
type requestIDMap map[uint32]uint32

func (t *Transaction) listRequestIDs() requestIDMap {
	ids := requestIDMap{}
	for _, rejectedID := range t.RejectedOperations {
		ids[GetOperationID(rejectedID)] = rejectedID + attemptStride
	}
	return ids
}

func (m requestIDMap) getRequestID(operationID uint32) uint32 {
	return max(m[operationID], operationID)
}

// translateStep replaces the IDs of earlier operations in step.
func (m requestIDMap) translateStep(step *decodedStep) {
	for i, id := range step.cancelledOperations {
		step.cancelledOperations[i] = m.getRequestID(id)
	}
	for i := range step.operations {
		if issued := &step.operations[i]; issued.continuedOperation != 0 {
			issued.continuedOperation = m.getRequestID(issued.continuedOperation-1) + 1
		}
	}
}

func (s *State) sendRejections(t *Transaction, rejections []*programpb.Rejection, requestIDs requestIDMap) {
	for _, rejection := range rejections {
		id := requestIDs.getRequestID(rejection.Operation)
		if id != rejection.Operation {
			t.RejectedOperations = slices.DeleteFunc(t.RejectedOperations, func(earlier uint32) bool { return earlier == id-attemptStride })
		}
		t.RejectedOperations = append(t.RejectedOperations, id)
		s.sendReject(t, id)
	}
}

func (s *State) sendReject(t *Transaction, requestID uint32) {
	for _, group := range t.Participants {
		if int(group) == s.group {
			s.handleReject(&t.local, requestID)
		} else {
			s.sendOperationMessage(int(group), kindReject, t.Number, requestID)
		}
	}
}

// retractMessages removes the rejected messages that end the record, and turns the operations that continue their
// waits into new attempts. It returns the other rejections.
func (t *Transaction) retractMessages(step *decodedStep, rejections []*programpb.Rejection) []*programpb.Rejection {
	var offsets []int
	for reader := wire.NewReader(t.Record); len(rejections) > 0 && reader.Next(); {
		offsets = append(offsets, reader.Start)
	}
	for i := len(step.operations) - 1; i >= 0 && len(rejections) > 0 && len(offsets) > 0; i-- {
		issued, rejection, offset := &step.operations[i], rejections[len(rejections)-1], offsets[len(offsets)-1]
		var last programpb.Record
		decodeMessage(t.Record[offset:], &last)
		choice, rejectedID := last.Choices[0], issued.continuedOperation-1
		if choice.Kind != operationSelect || choice.Operation != rejection.Operation ||
			GetOperationID(rejectedID) != rejection.Operation || rejectedID >= allRejections-attemptStride {
			break
		}
		issued.id, issued.digest = rejectedID+attemptStride, choice.Digest
		t.advanceTopicCursor(issued, choice)
		t.RecentRejections = append(t.RecentRejections[max(len(t.RecentRejections)-maxRecentRejections+1, 0):], &programpb.Choice{
			Rejection: rejection, MessageId: strings.Clone(choice.MessageId), Sender: strings.Clone(choice.Sender),
		})
		// The next choice must not overwrite bytes that a task may still refer to.
		t.Record, t.recordBuffer = t.Record[:offset:offset], nil
		rejections, offsets = rejections[:len(rejections)-1], offsets[:len(offsets)-1]
	}
	return rejections
}

// countNewOperations omits the further attempts of known operations, which end the list.
func (d *decodedStep) countNewOperations() uint32 {
	count := len(d.operations)
	for count > 0 && d.operations[count-1].id >= attemptStride {
		count--
	}
	return uint32(count)
}

func (t *Transaction) findTopicCursor(address []byte) *programpb.SelectCase {
	for _, cursor := range t.TopicCursors {
		if bytes.Equal(cursor.Address, address) {
			return cursor
		}
	}
	return nil
}

// advanceTopicCursor makes t skip the publication of choice, which its program no longer knows.
func (t *Transaction) advanceTopicCursor(issued *operation, choice *programpb.Choice) {
	for _, c := range issued.decodedCases {
		if c.index != choice.CaseIndex || !isTopic(c.address) {
			continue
		}
		if t.findTopicCursor(c.address) == nil {
			t.TopicCursors = append(t.TopicCursors, &programpb.SelectCase{Address: bytes.Clone(c.address)})
		}
		cursor := t.findTopicCursor(c.address)
		cursor.AfterSequence = max(cursor.AfterSequence, choice.Number)
	}
}

func (t *Transaction) applyTopicCursors(step *decodedStep) {
	for i := 0; i < len(step.operations) && len(t.TopicCursors) > 0; i++ {
		issued, decoded := &step.operations[i], &programpb.Operation{}
		decodeMessage(issued.cases, decoded)
		for _, c := range decoded.Cases {
			c.AfterSequence = max(c.AfterSequence, t.findTopicCursor(c.Address).GetAfterSequence())
		}
		if len(decoded.Cases) > 0 {
			issued.cases = wire.Encode(decoded)
			issued.decodedCases = issued.appendCases(nil)
		}
	}
}

// handleReject takes a nil p if the transaction has no hold.
func (s *State) handleReject(p *participation, requestID uint32) {
	if p != nil && requestID == allRejections {
		s.releaseRejectedHolds(p, func(*hold) bool { return true })
	}
	if h := p.findHold(requestID); h != nil && h.message != 0 && !h.isRejected {
		h.isRejected = true
		s.releaseMessage(p, h, false)
		if len(p.holds)%holdPruningInterval == 0 {
			s.releaseRejectedHolds(p, func(h *hold) bool { return s.messages.findRecord(h.message) == nil })
		}
	}
}

func (s *State) releaseRejectedHolds(p *participation, isSelected func(*hold) bool) {
	for _, h := range slices.Clone(p.holds) {
		if h.isRejected && isSelected(h) {
			s.handleRelease(p, h.id)
		}
	}
}

// releaseRejections lets a transaction that changes its deployment receive the channel messages that it has rejected.
func (s *State) releaseRejections(t *Transaction) {
	if len(t.RejectedOperations) > 0 {
		s.sendReject(t, allRejections)
	}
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
