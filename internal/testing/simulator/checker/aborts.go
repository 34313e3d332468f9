package checker

import (
	"bytes"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// This file checks aborts against what the endpoints have processed.

// abortState is the part of a transaction that concerns cancellations and requests with effects.
type abortState struct {
	// hasCancellationRequest is set once a cancellation was applied without an immediate refusal.
	hasCancellationRequest, isTerminated bool
	// hasClaim is set once a request with effects was claimed, and processedKeys lists those that took effect.
	hasClaim      bool
	processedKeys []string
	// hasRequestAtDeadline is set with isOverdue if such a request was then unresolved or may have been processed.
	isOverdue, hasRequestAtDeadline bool
	// hasHeldPanic is the result of isHeldPanic for the last step.
	hasHeldPanic bool
	// followUp is the transaction that the abort has started.
	followUp *transaction
}

func (c *Checker) applyCancellations(entry *enginepb.Entry, statuses []engine.CancelStatus) {
	for i, id := range slices.Concat(entry.Cancellations, entry.Terminations) {
		c.getWrite(writeKey{id: id, isCancellation: true}).countApplication()
		switch t, status := c.getTransaction(id), statuses[i]; {
		case i >= len(entry.Cancellations):
			t.isTerminated = t.isTerminated || status == engine.CancelAccepted
		case status == engine.CancelPending:
			c.countEvent("pending cancellation")
			t.hasCancellationRequest = true
		case status == engine.CancelAccepted:
			t.hasCancellationRequest, t.isCancelled = true, true
		}
	}
}

// checkRequestPrecedesCancellation is called for a new fetch, before the cancellations of its entry are known.
func (t *transaction) checkRequestPrecedesCancellation(request *enginepb.PendingOperation) {
	mayBeRefused := t.hasDisableInstruction || t.disablesCancellation() || t.mayBeProtected()
	if t.hasCancellationRequest && !mayBeRefused && script.HasEffects(request.Endpoint) {
		Fail(CheckAbort, "transaction %q issues the request %s after its cancellation", t.id, request.Body)
	}
}

func (t *transaction) mayBeProtected() bool { return t.hasClaim && t.decodeScript().ForbidsAbort }

func (t *transaction) decodeSideEffects() *programpb.Abort {
	details := &programpb.Abort{}
	decodeMessage(t.outcome.SideEffects, details)
	return details
}

// addProcessedKey is called when an endpoint with effects processes a request of t, which may have ended since it left.
func (t *transaction) addProcessedKey(key string) {
	t.processedKeys = append(t.processedKeys, key)
	if t.outcome != nil {
		t.checkProcessedRequests()
	}
}

// isHashOfRecordPrefix is false for the RecordHash of a step that ran on a mispredicted choice, and was therefore void.
func (t *transaction) isHashOfRecordPrefix(recordHash uint64) bool {
	const countBits = 0xffff<<32 | 0xffff // The hash is the sum of the record's hash and two counts.
	for reader := wire.NewReader(t.record); reader.Next(); {
		if (recordHash-xxh3.Hash(t.record[:reader.End]))&^countBits == 0 {
			return true
		}
	}
	return false
}

// checkProcessedRequests requires that the outcome of t lists every processed request, except those whose replies have led
// to a commit, and that the program permits an abort.
func (t *transaction) checkProcessedRequests() {
	code, listed := t.outcome.ErrorCode, t.decodeSideEffects().SentRequests
	unlisted := slices.DeleteFunc(slices.Clone(t.processedKeys), func(key string) bool {
		return slices.ContainsFunc(listed, func(sent *programpb.SentRequest) bool { return sent.IdempotencyKey == key })
	})
	replyCount := 0
	for _, choice := range t.choices {
		if code == "" && choice.Kind == programpb.OperationKind_OPERATION_KIND_FETCH && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
			if issued := t.findAnswered(choice.Operation); !slices.ContainsFunc(issued.cancellingHashes, t.isHashOfRecordPrefix) &&
				script.HasEffects(issued.Endpoint) {
				replyCount++
			}
		}
	}
	if len(unlisted) > replyCount {
		Fail(CheckAbort, "transaction %q ends with %q after %d used replies, and does not list the processed requests %v", t.id, code, replyCount, unlisted)
	}
	forbiddenCodes := []string{
		abortcode.Cancelled, abortcode.Panic, abortcode.CPULimit, abortcode.WorkerCrash, abortcode.LimitExceeded,
	}
	hasFailedAtCommit := slices.Contains([]string{abortcode.Overflow, abortcode.StartConflict, abortcode.InvalidArgument}, code) &&
		t.decodeCompletion().ErrorCode == ""
	if len(t.processedKeys) > 0 && t.decodeScript().ForbidsAbort && (hasFailedAtCommit || slices.Contains(forbiddenCodes, code)) {
		Fail(CheckAbort, "transaction %q aborts with %s after a processed request, which its program forbids", t.id, code)
	}
}

// checkUnresolvedRequests requires that a deadline has waited for each listed request that the program still awaits.
func (c *Checker) checkUnresolvedRequests(t *transaction) {
	for _, sent := range t.decodeSideEffects().SentRequests {
		c.countEvent("abort after a request with effects")
		isWithdrawn := false
		for _, issued := range t.operations {
			isWithdrawn = isWithdrawn || issued.Id == sent.Operation && issued.isCancelled
		}
		if t.outcome.ErrorCode == abortcode.Deadline && !isWithdrawn && t.findAnswered(sent.Operation) == nil {
			Fail(CheckAbort, "the deadline of transaction %q does not wait for the answer to operation %d", t.id, sent.Operation)
		}
	}
}

// addFollowUp registers a transaction that no command of the log has started.
func (c *Checker) addFollowUp(g *groupLog, stored *engine.Transaction, timerStart timerStart) {
	var abort programpb.Abort
	decodeMessage(bytes.Clone(stored.ParentAbort), &abort)
	parent := c.getTransaction(abort.TransactionId)
	if parent.start == nil || parent.followUp != nil {
		Fail(CheckExactlyOnce, "transaction %q is not the first follow-up of a known transaction", stored.Id)
	}
	c.countEvent("follow-up")
	parent.followUp = c.getTransaction(stored.Id)
	c.openTransaction(g, parent.followUp, &enginepb.Start{
		Id: parent.followUp.id, Program: strings.Clone(stored.Program), Input: bytes.Clone(stored.Input),
		Deployment: stored.Deployment, Duration: script.FollowUpTimeout.Microseconds(), Step: &enginepb.Step{},
	}, timerStart)
}

// checkFollowUp requires a follow-up if and only if t has aborted after StartOnAbort.
func (t *transaction) checkFollowUp() {
	isExpected := t.outcome.ErrorCode != "" && t.hasCalledStartOnAbort()
	if isExpected != (t.followUp != nil) || isExpected && t.decodeSideEffects().FollowUpId != t.followUp.id {
		Fail(CheckAbort, "transaction %q ends with %q, and has a follow-up: %t, expected %t",
			t.id, t.outcome.ErrorCode, t.followUp != nil, isExpected)
	}
}
