package home

import (
	"bytes"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// ResolutionStatus is the result of a FetchResolution.
type ResolutionStatus uint8

// The values of ResolutionStatus. All but ResolutionAccepted and ResolutionRetriesEnded leave the request unchanged.
const (
	ResolutionAccepted ResolutionStatus = iota
	// ResolutionNotOpen means that the transaction has ended or does not exist.
	ResolutionNotOpen
	// ResolutionNotPending means that the request has an answer, was withdrawn by the program, or does not exist.
	ResolutionNotPending
	ResolutionInFlight
	// ResolutionNotHeld refuses RESOLUTION_ACTION_SEND for a request whose attempts continue anyway.
	ResolutionNotHeld
	// ResolutionFrozen means that the transaction is part of a move, or has moved.
	ResolutionFrozen
	// ResolutionOtherAttempt means that the resolution may concern an earlier attempt under the key.
	ResolutionOtherAttempt
	// ResolutionRetriesEnded means that the request is held instead, because a retry may have followed the operator's look-up.
	ResolutionRetriesEnded
)

// DescribeRefusal returns the rest of a sentence that begins with the transaction, or "" for ResolutionAccepted.
func (s ResolutionStatus) DescribeRefusal() string {
	return [...]string{
		ResolutionNotOpen:    "is not open",
		ResolutionNotPending: "does not wait for that request; an answer is never replaced",
		ResolutionInFlight:   "has an attempt of that request in flight; repeat the call once it has ended",
		ResolutionNotHeld:    "does not hold that request, so its attempts continue anyway",
		ResolutionFrozen:     "is part of a move of shards; repeat the call",
		ResolutionOtherAttempt: "has made another attempt under that key; look the request up at the service again, " +
			"and name the attempt that 'reprise tx requests' shows",
		ResolutionRetriesEnded: "has been repeating that request, and now holds it; look it up at the service again, " +
			"and name the attempt that 'reprise tx requests' shows now",
	}[s]
}

// ApplyResolution applies an operator's answer to a request, and reports its status.
func (s *State) ApplyResolution(resolution *enginepb.FetchResolution) {
	status := ResolutionNotOpen
	if s.IsIDFrozen(resolution.TransactionId) {
		status = ResolutionFrozen
	} else if t := s.expireOrModifyByID(resolution.TransactionId); t != nil {
		status = s.resolveFetch(t, s.findFetchByKey(t, resolution.IdempotencyKey), resolution)
	}
	s.report.Resolutions = append(s.report.Resolutions, status)
}

func (s *State) findFetchByKey(t *Transaction, key string) *enginepb.PendingOperation {
	for _, pending := range t.Pending {
		// A repeated SEND names the key that avoidOrphanKey has replaced.
		if IsFetch(pending) && (s.GetIdempotencyKey(t, pending) == key ||
			pending.Fetch.SendCallId != 0 && signing.NewIdempotencyKey(s.catalog.GetClusterID(), t.Id, pending.Id, pending.FetchId) == key) {
			return pending
		}
	}
	return nil
}

// resolveFetch applies an operator's decision to pending, which may be nil.
func (s *State) resolveFetch(t *Transaction, pending *enginepb.PendingOperation, resolution *enginepb.FetchResolution) ResolutionStatus {
	isSend := resolution.Action == enginepb.ResolutionAction_RESOLUTION_ACTION_SEND
	switch {
	case pending == nil:
		if !hasRecordedResolution(t, resolution) && !s.hasEqualAnswer(t, resolution) {
			return ResolutionNotPending
		}
	case !s.concernsPresentAttempt(t, pending, resolution):
		if pending.Fetch.SendCallId != resolution.CallId && !hasRecordedResolution(t, resolution) {
			return ResolutionOtherAttempt
		}
	case pending.Claimed:
		return ResolutionInFlight
	case isSend && pending.Fetch.Hold == nil:
		return ResolutionNotHeld
	case isSend:
		s.recordIntervention(t, resolutionActions[resolution.Action], resolution.Operator, resolution.IdempotencyKey)
		pending.Fetch.SendCallId = resolution.CallId
		s.sendHeldRequest(t, pending)
	case permitsKeyReuse(resolution) && hasAutomaticRetries(pending) && pending.Fetch.Hold == nil:
		pending.Fetch.Hold = &enginepb.RequestHold{Detail: "an operator has ended its retries"}
		s.reportFetch(&s.report.ResumedFetches, t, pending)
		s.scheduleReview(t)
		return ResolutionRetriesEnded
	default:
		s.recordIntervention(t, resolutionActions[resolution.Action], resolution.Operator, resolution.IdempotencyKey)
		s.endRestoreHold(t, pending, isSend)
		s.recordFetchChoice(t, pending, newOperatorChoice(pending.Id, resolution))
	}
	s.scheduleReview(t)
	return ResolutionAccepted
}

// resendRequest treats a held request like one that has just been issued, or like a retry of its earlier attempts.
func (s *State) resendRequest(t *Transaction, pending *enginepb.PendingOperation, isRetry bool) {
	state := pending.Fetch
	state.Hold, state.UnverifiedReply, state.MayBeProcessed = nil, nil, isRetry
	if !isRetry {
		state.FirstSendTime = 0
	}
	if pending.TimeoutTime != 0 {
		s.timers.DeleteTimer(timers.New(pending.TimeoutTime, timers.Operation, pending.Id, t.Number))
	}
	if pending.FetchTimeout != 0 {
		s.startTimeout(t, pending, &progress.Operation{Timeout: pending.FetchTimeout})
		s.extendDefaultDeadline(t, core.GetTimeout(pending))
	}
	s.reportFetch(&s.report.Fetches, t, pending)
}

func newOperatorChoice(operationID uint32, resolution *enginepb.FetchResolution) *programpb.Choice {
	choice := &programpb.Choice{
		Operation: operationID, Number: int64(resolution.HttpStatus), Value: resolution.Reply,
		ResolutionId:   resolution.CallId,
		IsFromOperator: true, Sender: resolution.Operator, Attributes: httprequest.Headers(resolution.Headers).ToAttributes(),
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

// HoldsUnusableReply reports whether pending, a fetch of t, waits for an operator after a lost or unusable reply.
func (s *State) HoldsUnusableReply(t *Transaction, pending *enginepb.PendingOperation) bool {
	return !pending.Fetch.IsReadOnly && pending.FetchTimeout == 0 && s.forbidsAutomaticAbort(t)
}

// IsUnusableReply reports whether choice, from the leader, has no usable result of a request that may have been processed.
func IsUnusableReply(choice *programpb.Choice) bool {
	return choice.Status != fetchFailed && (choice.Status != fetchSucceeded || choice.Detail != "")
}

// ReplyCheck is a task for FindFault, which shares no memory with the state. Task is nil if there is nothing to check.
type ReplyCheck struct {
	Deployment uint32
	Task       *programpb.Task
}

// NewReplyCheck returns the check of a successful reply to a pending fetch of the transaction with the given number.
func (s *State) NewReplyCheck(number uint64, operation uint32, httpStatus int, body []byte) ReplyCheck {
	t := s.FindTransaction(number)
	if t == nil || t.FindPending(operation) == nil {
		return ReplyCheck{}
	}
	task, pending := t.NewTask(bytes.Clone(t.Record)), t.FindPending(operation)
	task.TransactionId, task.Name, task.Input = strings.Clone(t.Id), strings.Clone(t.Program), bytes.Clone(t.Input)
	task.Kind, task.Endpoint = programpb.TaskKind_TASK_KIND_VALIDATE_REPLY, strings.Clone(pending.Endpoint)
	task.Reply = &programpb.Choice{Operation: operation, Number: int64(httpStatus), Value: body}
	s.setBodyRules(t, pending, task.Reply)
	return ReplyCheck{t.Deployment, task}
}

// NewResolutionCheck returns the NewReplyCheck for the reply of resolution.
func (s *State) NewResolutionCheck(resolution *enginepb.FetchResolution) ReplyCheck {
	number, isOpen := s.FindTransactionNumber(resolution.TransactionId)
	if !isOpen || resolution.Action != enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY {
		return ReplyCheck{}
	}
	if pending := s.findFetchByKey(s.FindTransaction(number), resolution.IdempotencyKey); pending != nil {
		return s.NewReplyCheck(number, pending.Id, int(resolution.HttpStatus), resolution.Reply)
	}
	return ReplyCheck{}
}

// FindFault returns why the reply does not decode. It returns "" if it does, or if the check has not run.
func (c ReplyCheck) FindFault(result *programpb.TaskResult) string {
	if cause, isFault := strings.CutPrefix(result.Rejection, "reply: "); isFault {
		return "the program cannot decode the reply: " + strings.ToValidUTF8(cause, "?")
	}
	return ""
}

// A page of ListUnresolvedRequests ends after this many transactions, or with the one that reaches this size.
const (
	maxPageTransactions = 1024
	maxPageBytes        = 1 << 20
)

// UnresolvedRequest shares no memory with the state.
type UnresolvedRequest struct {
	TransactionID, IdempotencyKey, Attempt string
	Pending                                *enginepb.PendingOperation
	IsInDoubt, HasHeldID, IsUnconfirmed    bool
}

// UnresolvedPage is a bounded part of a group's unresolved requests.
type UnresolvedPage struct {
	Requests []UnresolvedRequest
	// NextNumber is the first transaction number of the next page, or zero after the last page.
	NextNumber uint64
}

// ListUnresolvedRequests returns the pending requests of which an ended attempt may have been processed. The first page
// begins at the transaction number 0.
func (s *State) ListUnresolvedRequests(first uint64) (page UnresolvedPage) {
	byteCount := 0
	for index, number := range s.ListTransactionWork(first, maxPageTransactions+1) {
		if index == maxPageTransactions || byteCount >= maxPageBytes {
			page.NextNumber = number
			break
		}
		s.transactions.TrimCache()
		t := s.FindTransaction(number)
		if t == nil {
			continue // It has ended since the first page.
		}
		for _, pending := range t.Pending {
			if pending.Fetch.GetMayBeProcessed() {
				encoded, copied := wire.Encode(pending), &enginepb.PendingOperation{}
				tables.DecodeMessage(encoded, copied)
				page.Requests = append(page.Requests, UnresolvedRequest{
					strings.Clone(t.Id), s.GetIdempotencyKey(t, pending), s.GetAttemptID(t, pending), copied,
					s.isInDoubt(pending) || pending.Fetch.GetHold().GetDetail() == inDoubtDetail, s.restoration.IsIDHeld(t.Id), s.restoration.IsUnconfirmed(t.Id),
				})
				byteCount += len(t.Id) + len(encoded)
			}
		}
	}
	return page
}
