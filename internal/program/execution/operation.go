package execution

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// randomSeedBytes is the size of the seed that answers a RANDOM operation.
const randomSeedBytes = 32

// operation is what an execution remembers of an operation that it issued.
type operation struct {
	digest, fetchID uint64
	// waiter is nil for RANDOM, which belongs to the whole execution.
	waiter    *branch
	kind      programpb.OperationKind
	answered  bool
	cancelled bool
}

// AwaitChoice issues request and returns its answer, which is valid until the next call of the execution.
// Its status is one that the kind of request permits.
func (e *Execution) AwaitChoice(request *programpb.Operation) *programpb.Choice {
	e.issueOperation(request, e.current)
	e.blockBranch()
	if request.Kind == programpb.OperationKind_OPERATION_KIND_NOW {
		e.fetches.newTimes = append(e.fetches.newTimes, e.workspace.choice.Number)
	}
	return &e.workspace.choice
}

// GetRandom returns the generator that all branches share. The first call issues the RANDOM operation.
func (e *Execution) GetRandom() *rand.Rand {
	e.requireActive()
	if e.random == nil {
		if e.randomWaiters == nil {
			e.issueOperation(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_RANDOM}, nil)
		}
		e.randomWaiters = append(e.randomWaiters, e.current)
		e.blockBranch()
	}
	return e.random
}

// issueOperation assigns the next ID to request, and adds it to the step unless the engine knows it.
func (e *Execution) issueOperation(request *programpb.Operation, waiter *branch) {
	e.requireNoContinuation()
	id := len(e.operations)
	e.RequireNoError(CheckLimit("number of operations", id+1-e.rejections.skippedCount, "MaxOperations", limits.MaxOperations))
	w := e.workspace
	w.scratch = appendRequest(w.scratch[:0], request)
	digest := xxh3.Hash(w.scratch)
	e.operations = append(e.operations, operation{digest: digest, fetchID: request.FetchId, waiter: waiter, kind: request.Kind})
	e.pendingCount++
	e.hasFetched = e.hasFetched || request.Kind == programpb.OperationKind_OPERATION_KIND_FETCH
	if e.requestLog != nil {
		e.requestLog.retainRequest(uint32(id), w.scratch, request.DecodesReply)
	}
	if waiter != nil {
		waiter.waitsForOperation, waiter.operationID = true, uint32(id)
	}
	if id < e.knownOperationCount {
		return
	}
	request.Id, request.Digest = uint32(id), digest
	size := request.SizeVT()
	// Beyond the limit only the size matters, because the step will not be returned.
	w.operationBytes += size
	if w.operationBytes <= limits.MaxEffectBytes {
		w.step = appendOperation(protocol.AppendElementHeader(w.step, size), request)
	}
}

// appendOperation takes no interface, so that request can stay on the stack of the program.
func appendOperation(buffer []byte, request *programpb.Operation) []byte {
	size := request.SizeVT()
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = request.MarshalToSizedBufferVT(buffer) // Generated encoders of these messages cannot fail.
	return buffer
}

func (e *Execution) cancelOperation(id uint32) {
	e.operations[id].cancelled = true
	e.pendingCount--
	e.cancelledIDs = append(e.cancelledIDs, id)
}

func (e *Execution) cancelPendingOperations() {
	for id := 0; e.pendingCount > 0; id++ {
		if issued := e.operations[id]; !issued.answered && !issued.cancelled {
			e.cancelOperation(uint32(id))
		}
	}
}

// deliverChoice consumes the next choice and returns the branch that must run next, if any.
func (e *Execution) deliverChoice() *branch {
	answered := e.takeChoice()
	if answered == nil || answered.cancelled {
		return nil
	}
	e.pendingCount--
	if answered.kind == programpb.OperationKind_OPERATION_KIND_RANDOM {
		e.random = rand.New(rand.NewChaCha8([randomSeedBytes]byte(e.workspace.choice.Value)))
		e.ready = append(e.ready, e.randomWaiters...)
		return nil
	}
	waiter := answered.waiter
	answered.waiter, waiter.waitsForOperation = nil, false
	if waiter.lockRequest != nil && !e.receiveLock(waiter.lockRequest) {
		return nil
	}
	e.stopWaiting(waiter)
	return waiter
}

// takeChoice decodes the next choice into the workspace and returns the operation that it answers.
// On a mismatch it aborts the execution and returns nil. It also returns nil for a marker.
func (e *Execution) takeChoice() *operation {
	choice := &e.workspace.choice
	*choice = programpb.Choice{}
	encoded, rest, err := protocol.CutElement(e.record)
	if err == nil {
		err = choice.UnmarshalVTUnsafe(encoded)
	}
	if err == nil && !choice.IsMarker() {
		err = e.checkChoice(choice)
	}
	if err != nil {
		e.recordMismatch(e.deliveredCount, err)
		return nil
	}
	e.record = rest
	e.deliveredCount++
	e.workspace.deliveredCount.Add(1)
	if choice.IsMarker() {
		return nil
	}
	answered := &e.operations[choice.Operation]
	answered.answered = true
	return answered
}

func (e *Execution) checkChoice(choice *programpb.Choice) error {
	if int64(choice.Operation) >= int64(len(e.operations)) {
		return fmt.Errorf("it answers operation %d (%s), but the program issued %d operations", choice.Operation, programtext.FormatEnum(choice.Kind), len(e.operations))
	}
	switch issued := &e.operations[choice.Operation]; {
	case issued.answered:
		return fmt.Errorf("operation %d is answered twice", choice.Operation)
	case issued.kind != choice.Kind || issued.digest != choice.Digest && !e.answersLegacyBody(choice):
		return e.describeChangedRequest(choice)
	case choice.FetchId != 0 && choice.FetchId != issued.fetchID: // A later fetch could get the recorded key.
		return fmt.Errorf("operation %d (fetch) was recorded with another branch or request ID, and so with another "+
			"idempotency key", choice.Operation)
	case !isStatusPermitted(choice.Kind, choice.Status):
		return fmt.Errorf("operation %d (%v) cannot have status %v", choice.Operation, choice.Kind, choice.Status)
	case choice.Kind == programpb.OperationKind_OPERATION_KIND_RANDOM && len(choice.Value) != randomSeedBytes:
		return fmt.Errorf("the random seed has %d bytes instead of %d", len(choice.Value), randomSeedBytes)
	}
	return nil
}

func isStatusPermitted(kind programpb.OperationKind, status programpb.ChoiceStatus) bool {
	switch status {
	case programpb.ChoiceStatus_CHOICE_STATUS_OK:
		return true
	case programpb.ChoiceStatus_CHOICE_STATUS_INSUFFICIENT_FUNDS:
		return kind == programpb.OperationKind_OPERATION_KIND_RESERVE
	case programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT:
		return kind == programpb.OperationKind_OPERATION_KIND_SELECT || kind == programpb.OperationKind_OPERATION_KIND_LOCK ||
			kind == programpb.OperationKind_OPERATION_KIND_FETCH
	case programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN,
		programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE,
		programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED:
		return kind == programpb.OperationKind_OPERATION_KIND_FETCH
	}
	return false
}

// recordMismatch aborts the execution, replacing any earlier end, and discards the rest of the record.
func (e *Execution) recordMismatch(choiceIndex int, cause error) {
	e.record = nil
	e.abortWithError(Errorf(abortcode.ReplayMismatch, "replay differs at choice %d: %w", choiceIndex, cause))
}
