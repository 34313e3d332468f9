package home

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// A program rejects a message that is not valid for its deployment. The owner then makes the message available
// again, but keeps the hold, so that the transaction is not granted it in a loop.
//
// A message is in the record only provisionally until the next step. If that rejects it, it leaves the record, and the
// same operation waits again: a replay of the shorter record is exactly the step without the rejection. Only if another
// choice has followed does the message stay, with a marker, because the later operations have other IDs without it.
//
// The messages of many branches may not fit into the record before that step. Such a message is postponed: it returns to its
// owner, and the record gets an empty choice behind a marker. The program skips that like a rejected message, and waits again.
//
// Each new attempt of an operation has its own request ID, so no late answer to an earlier attempt matches it. Pending
// operations, holds and messages between groups have request IDs. Records and steps have operation IDs.

// maxRecentRejections bounds Transaction.recent_rejections.
const maxRecentRejections = 16

const (
	// maxMessageRecordBytes is the size up to which a record takes messages that the next step may reject.
	maxMessageRecordBytes = 3 * limits.MaxRecordBytes / 2
	// maxUncheckedRecordBytes adds room for the other answers of a valid record, and for postponing MaxOperations messages.
	// An abort keeps that record in its audit, which must fit the 4 MiB of a stream's batch together with the rest of the outcome.
	maxUncheckedRecordBytes = maxMessageRecordBytes + 2*limits.MaxRecordBytes
)

// postponedDetail is the Choice.detail of a postponed message.
const postponedDetail = "postponed"

// mayDeferRecordLimit reports whether choice, of byteCount bytes, may take the record of t beyond MaxRecordBytes until
// the next step. That step may reject it, or a message that was recorded since the last one.
func (s *State) mayDeferRecordLimit(t *Transaction, choice *programpb.Choice, byteCount int) bool {
	isMessage := choice.Kind == progress.OperationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
	return (isMessage || t.Runnable) && len(t.Record)+byteCount <= maxUncheckedRecordBytes
}

// mustPostponeMessage reports whether the answer choice to pending is a message for which the record of t has no room yet.
func (s *State) mustPostponeMessage(t *Transaction, pending *enginepb.PendingOperation, choice *programpb.Choice) bool {
	return len(t.Record) > limits.MaxRecordBytes && t.Runnable && pending.Kind == progress.OperationSelect &&
		choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK && len(t.Record)+choice.SizeVT() > maxMessageRecordBytes
}

// postponeMessage answers pending without the message of its case caseIndex. The marker comes first, so that no prefix of the
// record lacks it. The choice has no sequence, so the program stays before a publication.
func (s *State) postponeMessage(t *Transaction, pending *enginepb.PendingOperation, caseIndex uint32) {
	t.forgetEarlyMessage(pending.Id)
	s.sendReleases(t, pending.Id, pending.Groups, NoGroup)
	marker := &programpb.Rejection{Operation: progress.GetOperationID(pending.Id), Reason: "the record is full until the next step"}
	s.appendToRecord(t, progress.AppendChoice(nil, &programpb.Choice{Rejection: marker}))
	s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, CaseIndex: caseIndex, Detail: postponedDetail})
}

// rejectMessages handles the rejections of step, and gives step request IDs. It fails t if the record exceeds
// MaxRecordBytes without the rejected payloads.
func (s *State) rejectMessages(t *Transaction, step *progress.Step) {
	var markers []byte
	if len(step.Rejections)+len(t.RejectedOperations) > 0 {
		rejections := make([]*programpb.Rejection, len(step.Rejections))
		for i, encoded := range step.Rejections {
			rejections[i] = &programpb.Rejection{}
			if rejections[i].UnmarshalVT(encoded) != nil {
				s.failTransaction(t, abortcode.WorkerCrash, "the worker returned a rejection that does not decode")
				return
			}
		}
		requestIDs := t.listRequestIDs()
		requestIDs.translateStep(step)
		s.sendRejections(t, rejections, requestIDs)
		for _, rejection := range t.retractMessages(step, rejections) {
			markers = progress.AppendChoice(markers, &programpb.Choice{Rejection: rejection})
		}
	}
	t.applyTopicCursors(step)
	if len(markers) > 0 || len(t.Record) > limits.MaxRecordBytes {
		s.extendRecord(t, markers)
	}
}

// requestIDMap has the present request ID of each operation with a rejection.
type requestIDMap map[uint32]uint32

func (t *Transaction) listRequestIDs() requestIDMap {
	ids := requestIDMap{}
	for _, rejectedID := range t.RejectedOperations {
		ids[progress.GetOperationID(rejectedID)] = rejectedID + progress.AttemptStride
	}
	return ids
}

func (m requestIDMap) getRequestID(operationID uint32) uint32 {
	return max(m[operationID], operationID)
}

// translateStep replaces the IDs of earlier operations in step.
func (m requestIDMap) translateStep(step *progress.Step) {
	for i, id := range step.CancelledOperations {
		step.CancelledOperations[i] = m.getRequestID(id)
	}
	for i := range step.Operations {
		if issued := &step.Operations[i]; issued.ContinuedOperation != 0 {
			issued.ContinuedOperation = m.getRequestID(issued.ContinuedOperation-1) + 1
		}
	}
}

func (s *State) sendRejections(t *Transaction, rejections []*programpb.Rejection, requestIDs requestIDMap) {
	for _, rejection := range rejections {
		id := requestIDs.getRequestID(rejection.Operation)
		t.addRejectedOperation(id)
		t.forgetEarlyMessage(id)
		s.sendReject(t, id)
	}
}

// addRejectedOperation replaces the previous attempt of the operation by requestID.
func (t *Transaction) addRejectedOperation(requestID uint32) {
	if requestID != progress.GetOperationID(requestID) {
		t.RejectedOperations = slices.DeleteFunc(t.RejectedOperations, func(earlier uint32) bool { return earlier == requestID-progress.AttemptStride })
	}
	t.RejectedOperations = append(t.RejectedOperations, requestID)
}

func (s *State) sendReject(t *Transaction, requestID uint32) {
	for _, group := range t.Participants {
		if int(group) == s.Group {
			s.participant.HandleReject(&t.local, requestID)
		} else {
			s.exchange.SendOperationMessage(int(group), exchange.KindReject, t.Number, requestID)
		}
	}
}

// retractMessages removes the rejected and postponed messages that end the record, and turns the operations that continue their
// waits into new attempts. It returns the other rejections.
func (t *Transaction) retractMessages(step *progress.Step, rejections []*programpb.Rejection) []*programpb.Rejection {
	var offsets []int
	for reader := wire.NewReader(t.Record); len(rejections) > 0 && reader.Next(); {
		offsets = append(offsets, reader.Start)
	}
	for i := len(step.Operations) - 1; i >= 0 && len(rejections) > 0 && len(offsets) > 0; i-- {
		issued, rejection, offset := &step.Operations[i], rejections[len(rejections)-1], offsets[len(offsets)-1]
		var last programpb.Record
		tables.DecodeMessage(t.Record[offset:], &last)
		choice, rejectedID := last.Choices[0], issued.ContinuedOperation-1
		isPostponed := choice.Detail == postponedDetail
		if choice.Kind != progress.OperationSelect || !isPostponed && choice.Operation != rejection.Operation ||
			progress.GetOperationID(rejectedID) != choice.Operation || rejectedID >= progress.AllRejections-progress.AttemptStride {
			break
		}
		issued.ID, issued.Digest = rejectedID+progress.AttemptStride, choice.Digest
		if isPostponed {
			t.addRejectedOperation(rejectedID)
			offsets = offsets[:len(offsets)-1]
			offset = offsets[len(offsets)-1] // That of its marker.
		} else {
			t.skipPublication(issued, choice)
			t.RecentRejections = append(t.RecentRejections[max(len(t.RecentRejections)-maxRecentRejections+1, 0):], &programpb.Choice{
				Rejection: rejection, MessageId: strings.Clone(choice.MessageId), Sender: strings.Clone(choice.Sender),
			})
			rejections = rejections[:len(rejections)-1]
		}
		// The next choice must not overwrite bytes that a task may still refer to.
		t.Record, t.recordBuffer, offsets = t.Record[:offset:offset], nil, offsets[:len(offsets)-1]
	}
	return rejections
}

// repeatRetractedWaits issues only the new attempts among the operations of step, whose rejections have left the record too large.
func (s *State) repeatRetractedWaits(t *Transaction, step *progress.Step) {
	s.markWithdrawableWaits(t, step.Operations)
	for i := int(step.CountNewOperations()); i < len(step.Operations); i++ {
		s.issueOperation(t, &step.Operations[i])
	}
}

// releaseRejections lets a transaction that changes its deployment receive the channel messages that it has rejected.
func (s *State) releaseRejections(t *Transaction) {
	if len(t.RejectedOperations) > 0 {
		s.sendReject(t, progress.AllRejections)
	}
}

// compactRecord appends encoded to a record that has no room for it, by dropping the payloads and attributes of the
// rejected messages. No execution reads those once they have a marker. It reports whether the result is within the
// limit, and otherwise changes nothing.
func (s *State) compactRecord(t *Transaction, encoded []byte) bool {
	var record programpb.Record
	tables.DecodeMessage(slices.Concat(t.Record, encoded), &record)
	isRejected := map[uint32]bool{}
	// A marker follows the choice that it concerns.
	for _, choice := range slices.Backward(record.Choices) {
		if choice.Rejection != nil {
			isRejected[choice.Rejection.Operation] = true
		} else if choice.Kind == progress.OperationSelect && isRejected[choice.Operation] {
			choice.Value, choice.Attributes = nil, nil
		}
	}
	if record.SizeVT() > limits.MaxRecordBytes {
		return false
	}
	t.Record, t.recordBuffer = slices.Clip(wire.Encode(&record)), nil
	return true
}
