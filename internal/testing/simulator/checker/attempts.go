package checker

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// attemptLog is what the commands of the log, and not the engine's state, say about the attempts of one fetch.
type attemptLog struct {
	transaction *transaction
	fetch       *fetch
	// isClaimed is set from a granted claim until the next reply or update. isWritten is set once that claim was used.
	isClaimed, isWritten bool
	// hasLostAttempt is set once a command has stated that an attempt without a usable reply may have been processed.
	hasLostAttempt bool
	// resolution is the accepted one that has answered the fetch, or nil.
	resolution *enginepb.FetchResolution
}

type attemptKey struct {
	transaction *transaction
	operation   uint32
}

// attemptLogs finds an attemptLog by the fields of a command.
type attemptLogs struct {
	byIdempotencyKey map[string]*attemptLog
	byOperation      map[attemptKey]*attemptLog
}

func (l *attemptLogs) endClaim(t *transaction, operation uint32, isLost bool) {
	if attempts := l.byOperation[attemptKey{t, operation}]; attempts != nil {
		attempts.isClaimed, attempts.hasLostAttempt = false, attempts.hasLostAttempt || isLost
	}
}

// checkUnresolvedCauses requires a cause in the log for each request by which the state machine may delay an abort of t.
func (c *Checker) checkUnresolvedCauses(g *groupLog, t *transaction, stored *engine.Transaction) {
	for _, pending := range stored.Pending {
		attempts := c.attempts.byOperation[attemptKey{t, pending.Id}]
		// A move defers the command that ends the claim of a frozen transaction.
		isEndDeferred := pending.Claimed && g.claimants[stored.Number] == t && g.state.IsIDFrozen(t.id)
		if engine.IsUnresolved(pending) && (attempts == nil || !attempts.isClaimed && !attempts.hasLostAttempt && !isEndDeferred) {
			Fail(CheckFetch, "operation %d of transaction %q counts as unresolved, but has neither a claim nor a lost attempt", pending.Id, t.id)
		}
	}
}

// applyFetchCommands follows the order of Apply.
func (c *Checker) applyFetchCommands(g *groupLog, entry *enginepb.Entry, result *engine.Result) {
	logs := &c.attempts
	for index, status := range result.Resolutions {
		if resolution := entry.FetchResolutions[index]; status == engine.ResolutionAccepted {
			c.applyResolution(logs.byIdempotencyKey[resolution.IdempotencyKey], resolution)
		}
	}
	for _, reply := range entry.FetchReplies {
		logs.endClaim(g.claimants[reply.Transaction], reply.Choice.Operation, reply.Choice.Detail != "" || reply.Choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK)
	}
	for _, issued := range result.Fetches {
		t, request := c.transactions[issued.Transaction.Id], issued.Operation
		if key := (attemptKey{t, request.Id}); logs.byOperation[key] == nil { // Otherwise an operator has resent it.
			attempts := &attemptLog{transaction: t, fetch: c.getFetch(request.Body)}
			logs.byOperation[key] = attempts
			logs.byIdempotencyKey[g.state.GetIdempotencyKey(issued.Transaction, request)] = attempts
			c.addFetchIntent(t, request.Body)
			c.classifyRequest(g, issued)
			t.checkRequestPrecedesCancellation(request)
		}
	}
	for _, update := range entry.FetchUpdates {
		logs.endClaim(g.claimants[update.Transaction], update.Operation, update.MayBeProcessed)
	}
	for _, claimed := range result.Claimed {
		attempts := logs.byOperation[attemptKey{c.transactions[claimed.Transaction.Id], claimed.Operation.Id}]
		if attempts.isClaimed || attempts.resolution != nil {
			Fail(CheckFetch, "the request %s is claimed although it has a claim or an operator's answer", claimed.Operation.Body)
		}
		attempts.isClaimed, attempts.isWritten, g.claimants[claimed.Transaction.Number] = true, false, attempts.transaction
	}
}

// applyResolution believes an operator who states that a request had no effect.
func (c *Checker) applyResolution(attempts *attemptLog, resolution *enginepb.FetchResolution) {
	c.countEvent("resolved request")
	key, earlier := resolution.IdempotencyKey, attempts.resolution
	switch {
	case attempts.isClaimed:
		Fail(CheckFetch, "the request with the key %s is resolved while an attempt is in flight", key)
	case earlier != nil && (earlier.Action != resolution.Action || !bytes.Equal(earlier.Reply, resolution.Reply)):
		Fail(CheckFetch, "the resolution %v is accepted after %v", resolution, earlier)
	case resolution.Action != enginepb.ResolutionAction_RESOLUTION_ACTION_SEND:
		attempts.resolution = resolution
	}
	if action := resolution.Action; action == enginepb.ResolutionAction_RESOLUTION_ACTION_SEND || action == enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL {
		for _, keys := range []*[]string{&attempts.fetch.processedKeys, &attempts.fetch.unrepeatableKeys, &attempts.transaction.processedKeys} {
			*keys = slices.DeleteFunc(*keys, func(other string) bool { return other == key })
		}
	}
}

// checkClaimedWrite requires that each attempt with effects leaves its node within a claim of its own.
func (c *Checker) checkClaimedWrite(endpoint, idempotencyKey string) {
	if attempts := c.attempts.byIdempotencyKey[idempotencyKey]; attempts != nil && script.HasEffects(endpoint) {
		if !attempts.isClaimed || attempts.isWritten {
			Fail(CheckFetch, "an attempt of transaction %q leaves for the endpoint %q without an unused claim", attempts.transaction.id, endpoint)
		}
		attempts.isWritten = true
	}
}

// checkOperatorChoice requires that choice has the content of the resolution that the log has accepted for it.
func (c *Checker) checkOperatorChoice(t *transaction, choice *programpb.Choice) {
	resolution := c.attempts.byOperation[attemptKey{t, choice.Operation}].resolution
	expectedStatus := map[enginepb.ResolutionAction]programpb.ChoiceStatus{
		enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL:    programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED,
		enginepb.ResolutionAction_RESOLUTION_ACTION_UNKNOWN: programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
	}[resolution.GetAction()]
	if resolution == nil || choice.Status != expectedStatus || !bytes.Equal(choice.Value, resolution.Reply) {
		Fail(CheckFetch, "transaction %q records the operator's answer %v for the resolution %v", t.id, choice, resolution)
	}
}
