package checker

import (
	"bytes"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Each stage is a transaction of the model. Like the history, the model renames a stage when it commits, so the ID of
// the whole transaction always names its present stage.

// getProgramID returns the result of Tx.ID.
func (t *transaction) getProgramID() string { return keyspace.TrimStage(t.id) }

func findContinueEffect(completion *programpb.Completion) *programpb.Effect {
	index := slices.IndexFunc(completion.Effects, func(effect *programpb.Effect) bool { return effect.Kind == programpb.EffectKind_EFFECT_KIND_CONTINUE })
	if index < 0 {
		return nil
	}
	return completion.Effects[index]
}

// openNextStage is called for each new outcome of t, which has the ID outcomeID. It does nothing unless t has continued.
func (c *Checker) openNextStage(g *groupLog, t *transaction, outcomeID string) {
	continuation, expectedID := findContinueEffect(t.decodeCompletion()), t.id
	hasContinued := continuation != nil && t.outcome.ErrorCode == ""
	if hasContinued {
		expectedID = keyspace.NewStageID(t.id, t.committedStageCount+1)
	}
	if outcomeID != expectedID {
		Fail(CheckOutcome, "transaction %q has an outcome with the ID %q, expected %q", t.id, outcomeID, expectedID)
	}
	if !hasContinued {
		return
	}
	c.countEvent("committed stage")
	next := &transaction{
		id: t.id, home: t.home, previousStage: t, committedStageCount: t.committedStageCount + 1, content: t.content,
		start:    &enginepb.Start{Id: t.id, Program: strings.Clone(continuation.Program), Input: bytes.Clone(continuation.Value), Duration: t.start.Duration},
		duration: t.duration, timerStart: t.timerStart, deployments: t.deployments,
		groupTimes: c.listGroupTimes(), commitCount: c.ledger.commitCount, operations: map[operationKey]*issuedOperation{},
	}
	next.hasCancellationRequest, next.isOverdue, next.hasRequestAtDeadline = t.hasCancellationRequest, t.isOverdue, t.hasRequestAtDeadline
	// A cancellation or a termination that follows the commit in its entry ends the next stage.
	next.isCancelled, next.isTerminated, t.isCancelled, t.isTerminated = t.isCancelled, t.isTerminated, false, false
	t.id = expectedID
	c.transactions[t.id], c.transactions[next.id] = t, next
	g.openTransactions, c.transactionIDs = append(g.openTransactions, next), append(c.transactionIDs, t.id)
}

// findStage returns the stage that task executes, which is an earlier one on a lagging replica. Stages have distinct inputs.
func (c *Checker) findStage(task *programpb.Task) *transaction {
	present := c.getTransaction(task.TransactionId)
	for stage := present.previousStage; stage != nil; stage = stage.previousStage {
		if bytes.Equal(task.Input, stage.start.Input) {
			return stage
		}
	}
	return present
}

// hasCalledStartOnAbort includes the earlier stages of t.
func (t *transaction) hasCalledStartOnAbort() bool {
	return t != nil && (t.previousStage.hasCalledStartOnAbort() || slices.ContainsFunc(t.choices, func(choice *programpb.Choice) bool {
		return choice.Kind == programpb.OperationKind_OPERATION_KIND_START_ON_ABORT
	}))
}

// hasConsumed reports whether t, which may be nil, or an earlier stage has committed with m.
func (t *transaction) hasConsumed(m *message) bool {
	return t != nil && (slices.Contains(t.consumedMessages, m) || t.previousStage.hasConsumed(m))
}

// checkLookAheadMarker permits one repetition of a step that has failed on two replicas after a StartOnAbort.
func (t *transaction) checkLookAheadMarker() {
	if t.hasLookAheadMarker || !t.hasReproducedFailure() || !t.hasCalledStartOnAbort() {
		Fail(CheckReplay, "transaction %q repeats a step twice, without a reproduced failure, or without a follow-up", t.id)
	}
	t.hasLookAheadMarker = true
}

// checkStageStart checks the marker with which the record of a later stage begins.
func (t *transaction) checkStageStart(marker *programpb.StageStart) {
	if len(t.choices) > 0 || marker.CommittedStageCount != t.committedStageCount || !bytes.Equal(marker.Result, t.previousStage.outcome.Result) {
		Fail(CheckReplay, "stage %d of transaction %q has the marker {%v} after %d choices", t.committedStageCount+1, t.id, marker, len(t.choices))
	}
}

// mayHaveEnded reports whether t can no longer receive a message.
func (c *Checker) mayHaveEnded(t *transaction) bool {
	if t.start == nil || t.outcome != nil {
		return t.outcome != nil
	}
	stored := t.findOpen(c.groups[t.home].state)
	return stored != nil && stored.Phase == enginepb.Phase_PHASE_ABORTING || t.isFinished
}
