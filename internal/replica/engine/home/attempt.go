package home

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// An operator who states that a request had no effect lets its key be sent again: by RESOLUTION_ACTION_SEND, or by the
// program's retry after a failure without a status. The statement says nothing about that later attempt, so a resolution
// applies to one attempt only. Nor does it cover an automatic retry that has followed the operator's look-up. So it
// applies to a request with such retries only once that is held, and under an ID that was not listed before. Any other request
// is repeated only while it is unprocessed, and gets a new ID with the attempt that ends this.

// GetAttemptID identifies the present attempt of pending, a fetch of t.
func (s *State) GetAttemptID(t *Transaction, pending *enginepb.PendingOperation) string {
	return s.deriveAttemptID(t, pending, hasEndedRetries(pending))
}

// hasEndedRetries reports whether pending may have been processed, and gets no further attempt without an operator.
func hasEndedRetries(pending *enginepb.PendingOperation) bool {
	return pending.Fetch.GetMayBeProcessed() && (pending.Fetch.Hold != nil || !pending.Fetch.WasIdempotent)
}

func (s *State) deriveAttemptID(t *Transaction, pending *enginepb.PendingOperation, haveRetriesEnded bool) string {
	holdID := ""
	if isHeldByRestore(pending) {
		holdID = s.Root.Restoration.GetBackupId() // The source may have made further attempts.
	} else if haveRetriesEnded {
		holdID = "held"
	}
	identity := fmt.Sprintln(s.GetIdempotencyKey(t, pending), pending.Id, pending.Fetch.GetSendCallId(), holdID)
	return fmt.Sprintf("%016x", xxh3.HashString(identity))
}

// hasAutomaticRetries reports whether a leader repeats pending, or has done so, although it may have been processed.
func hasAutomaticRetries(pending *enginepb.PendingOperation) bool {
	return pending.Fetch.GetWasIdempotent() && pending.Fetch.MayBeProcessed && !isHeldByRestore(pending)
}

func permitsKeyReuse(resolution *enginepb.FetchResolution) bool {
	return resolution.Action == enginepb.ResolutionAction_RESOLUTION_ACTION_SEND ||
		resolution.Action == enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL && resolution.HttpStatus == 0
}

// concernsPresentAttempt takes a statement of no effect that names no attempt for one about the first attempt. Any other
// answer ends the use of the key, so its repetition finds no pending request, and holds for all automatic retries.
func (s *State) concernsPresentAttempt(t *Transaction, pending *enginepb.PendingOperation, resolution *enginepb.FetchResolution) bool {
	switch {
	case resolution.Attempt == s.GetAttemptID(t, pending):
		return true
	case !permitsKeyReuse(resolution):
		return resolution.Attempt == "" || resolution.Attempt == s.deriveAttemptID(t, pending, false)
	case resolution.Attempt != "",
		hasEndedRetries(pending) && !isHeldByRestore(pending) && (pending.Fetch.WasIdempotent || pending.Fetch.ClaimCount > 1):
		return false
	}
	return pending.Fetch.SendCallId == 0 && !containsChoice(t, func(choice *programpb.Choice) bool {
		return choice.ResolutionId != 0 && GetChoiceKey(s.catalog.GetClusterID(), t.Id, choice) == resolution.IdempotencyKey
	})
}

// hasRecordedResolution reports whether resolution itself has taken effect on a request that has ended.
func hasRecordedResolution(t *Transaction, resolution *enginepb.FetchResolution) bool {
	return containsChoice(t, func(choice *programpb.Choice) bool {
		return choice.ResolutionId != 0 && choice.ResolutionId == resolution.CallId
	})
}

// hasEqualAnswer reports whether an operator has given the answer of resolution under its key.
func (s *State) hasEqualAnswer(t *Transaction, resolution *enginepb.FetchResolution) bool {
	expected := newOperatorChoice(0, resolution)
	return resolution.Action != enginepb.ResolutionAction_RESOLUTION_ACTION_SEND && containsChoice(t, func(choice *programpb.Choice) bool {
		return choice.IsFromOperator && GetChoiceKey(s.catalog.GetClusterID(), t.Id, choice) == resolution.IdempotencyKey &&
			choice.Status == expected.Status && choice.Number == expected.Number && bytes.Equal(choice.Value, expected.Value) &&
			slices.Equal(httprequest.FromAttributes(choice.Attributes), resolution.Headers)
	})
}

func containsChoice(t *Transaction, matches func(*programpb.Choice) bool) bool {
	for reader := wire.NewReader(t.Record); reader.Next(); {
		if matches(progress.DecodeChoice(&reader)) {
			return true
		}
	}
	return false
}
