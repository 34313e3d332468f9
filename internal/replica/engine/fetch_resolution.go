package engine

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// ResolutionStatus is the result of a FetchResolution.
type ResolutionStatus uint8

// The values of ResolutionStatus. All but ResolutionAccepted leave the request unchanged.
const (
	ResolutionAccepted ResolutionStatus = iota
	// ResolutionNotOpen means that the transaction has ended or does not exist.
	ResolutionNotOpen
	// ResolutionNotPending means that the request has an answer, was withdrawn by the program, or does not exist.
	ResolutionNotPending
	ResolutionInFlight
	// ResolutionNotHeld refuses RESOLUTION_ACTION_SEND for a request whose attempts continue anyway.
	ResolutionNotHeld
)

// DescribeRefusal returns the rest of a sentence that begins with the transaction, or "" for ResolutionAccepted.
func (s ResolutionStatus) DescribeRefusal() string {
	return [...]string{
		ResolutionNotOpen:    "is not open",
		ResolutionNotPending: "does not wait for that request; an answer is never replaced",
		ResolutionInFlight:   "has an attempt of that request in flight; repeat the call once it has ended",
		ResolutionNotHeld:    "does not hold that request, so its attempts continue anyway",
	}[s]
}

func (s *State) applyResolution(resolution *enginepb.FetchResolution) {
	status := ResolutionNotOpen
	if t := s.expireOrModifyByID(resolution.TransactionId); t != nil {
		status = s.resolveFetch(t, s.findFetchByKey(t, resolution.IdempotencyKey), resolution)
	}
	s.result.Resolutions = append(s.result.Resolutions, status)
}

func (s *State) findFetchByKey(t *Transaction, key string) *enginepb.PendingOperation {
	for _, pending := range t.Pending {
		// A repeated SEND names the key that avoidOrphanKey has replaced.
		if IsFetch(pending) && (s.GetIdempotencyKey(t, pending) == key ||
			pending.Fetch.SendCallId != 0 && signing.NewIdempotencyKey(s.getClusterID(), t.Id, pending.Id, pending.FetchId) == key) {
			return pending
		}
	}
	return nil
}

// resolveFetch applies an operator's decision to pending, which may be nil.
func (s *State) resolveFetch(t *Transaction, pending *enginepb.PendingOperation, resolution *enginepb.FetchResolution) ResolutionStatus {
	isSend := resolution.Action == enginepb.ResolutionAction_RESOLUTION_ACTION_SEND
	switch {
	case pending == nil && !isSend && s.hasRecordedResolution(t, resolution), pending != nil && isSend && pending.Fetch.SendCallId == resolution.CallId:
	case pending == nil:
		return ResolutionNotPending
	case pending.Claimed:
		return ResolutionInFlight
	case isSend && pending.Fetch.Hold == nil:
		return ResolutionNotHeld
	case isSend:
		pending.Fetch.SendCallId = resolution.CallId
		s.sendHeldRequest(t, pending)
	default:
		s.endRestoreHold(t, pending, isSend)
		s.recordFetchChoice(t, pending, newOperatorChoice(pending.Id, resolution))
	}
	s.scheduleReview(t)
	return ResolutionAccepted
}

// hasRecordedResolution reports whether resolution repeats an earlier one.
func (s *State) hasRecordedResolution(t *Transaction, resolution *enginepb.FetchResolution) bool {
	expected := newOperatorChoice(0, resolution)
	for reader := wire.NewReader(t.Record); reader.Next(); {
		choice := decodeChoice(&reader)
		if choice.IsFromOperator && GetChoiceKey(s.getClusterID(), t.Id, choice) == resolution.IdempotencyKey {
			return choice.Status == expected.Status && choice.Number == expected.Number && bytes.Equal(choice.Value, expected.Value)
		}
	}
	return false
}

// resendRequest treats a held request like one that has just been issued, or like a retry of its earlier attempts.
func (s *State) resendRequest(t *Transaction, pending *enginepb.PendingOperation, isRetry bool) {
	state := pending.Fetch
	state.Hold, state.UnverifiedReply, state.MayBeProcessed = nil, nil, isRetry
	if !isRetry {
		state.FirstSendTime = 0
	}
	if pending.TimeoutTime != 0 {
		s.deleteTimer(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	}
	if pending.FetchTimeout != 0 {
		s.startTimeout(t, pending, &operation{timeout: pending.FetchTimeout})
		s.extendDefaultDeadline(t, getTimeout(pending))
	}
	s.reportFetch(&s.result.Fetches, t, pending)
}

func newOperatorChoice(operationID uint32, resolution *enginepb.FetchResolution) *programpb.Choice {
	choice := &programpb.Choice{
		Operation: operationID, Number: int64(resolution.HttpStatus), Value: resolution.Reply,
		IsFromOperator: true, Sender: resolution.Operator,
	}
	switch resolution.Action {
	case enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY:
	case enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL:
		choice.Status, choice.Detail = fetchFailed, "an operator has stated that the request had no effect"
	default:
		choice.Status, choice.Detail = fetchOutcomeUnknown, "an operator has ended the wait for the reply"
	}
	return choice
}
