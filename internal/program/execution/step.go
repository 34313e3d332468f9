package execution

import (
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// workspace is the reusable memory of a Runtime. Its buffers belong to the task in progress.
type workspace struct {
	programs   map[string]Program
	coroutines coroutinePool
	cache      executionCache
	// nestedRuntime serves findNextFollowUp, and has isNested set.
	nestedRuntime *Runtime
	isNested      bool
	// lookAheadCount counts the tasks of nestedRuntime.
	lookAheadCount atomic.Uint64
	onLookAhead    func()
	// shortExecution serves every task whose record is too short for the cache.
	shortExecution Execution
	// shortBuffer is its initial freeBuffer. strings serves it and the validation of messages.
	shortBuffer [4096]byte
	strings     payload.StringArena

	// choice is the choice delivered last. Its waiter runs before another is delivered.
	choice programpb.Choice
	// deliveredCount counts the choices of all tasks.
	deliveredCount atomic.Uint64
	// step is the encoded Step. While the program runs, it holds the new operations, and
	// operationBytes is their total size.
	step           []byte
	operationBytes int
	// issuedReplyTypes is indexed by operation ID. It is nil except in the replay of findReplyType.
	issuedReplyTypes map[uint32]reflect.Type

	scratch    []byte
	cases      [limits.MaxSelectCases]programpb.SelectCase
	caseList   [limits.MaxSelectCases]*programpb.SelectCase
	additions  []programpb.Effect
	effectList []*programpb.Effect
	// stepFields and completion are here because encoding them would move them to the heap.
	stepFields programpb.Step
	completion programpb.Completion
}

// beginStep prepares e to consume record, the part of task.Record that it has not seen.
func (e *Execution) beginStep(task *programpb.Task, record []byte) {
	e.record, e.knownOperationCount = record, int(task.KnownOperationCount)
	e.fetches.logged, e.fetches.issuedCount = task.LoggedFetches, int(task.IssuedOperationCount)
	visitMarkers(record, e.applyMarker)
	e.workspace.step, e.workspace.operationBytes = e.workspace.step[:0], 0
	if task.Kind == programpb.TaskKind_TASK_KIND_REPLAY {
		e.requestLog, e.readingLog = &requestLog{requests: map[uint32][]byte{}, decodesReply: map[uint32]*bool{}}, newReadingLog(task)
		e.patches.replay = task
	}
}

// verifyStep aborts an execution that has suspended or ended if it disagrees with task.
func (e *Execution) verifyStep(task *programpb.Task) {
	if e.state == stateRejected {
		return
	}
	// An execution that has ended has cancelled all pending operations. Their choices are ignored,
	// and any other choice is a mismatch.
	for len(e.record) > 0 {
		e.takeChoice()
	}
	switch {
	case e.errorCode == abortcode.ReplayMismatch:
	case len(e.operations) < e.knownOperationCount:
		e.recordMismatch(e.deliveredCount, fmt.Errorf("the program issued %d operations, but had issued %d before", len(e.operations), e.knownOperationCount))
	case len(e.cancelledIDs) < int(task.KnownCancellationCount):
		e.recordMismatch(e.deliveredCount, fmt.Errorf("the program cancelled %d operations, but had cancelled %d before", len(e.cancelledIDs), task.KnownCancellationCount))
	case e.state == stateSuspended:
		if err := CheckLimit("size of one step's operations in bytes", e.workspace.operationBytes, "MaxEffectBytes", limits.MaxEffectBytes); err != nil {
			e.abortWithError(err)
		}
	}
}

// encodeStep stores the result of a verified step in result, which then aliases the workspace.
func (e *Execution) encodeStep(task *programpb.Task, result *programpb.TaskResult) {
	if e.state == stateRejected {
		result.Rejection = e.errorMessage
		return
	}
	w := e.workspace
	step := &w.stepFields
	*step = programpb.Step{CancellationDisabled: e.cancellationDisabled, Diagnostic: e.diagnostic}
	step.Rejections, step.ForbidsAbort = e.rejections.listUnmarked(), e.hasFetched && !e.allowsAbort
	newlyCancelledIDs := e.cancelledIDs[min(int(task.KnownCancellationCount), len(e.cancelledIDs)):]
	switch e.state {
	case stateSuspended:
		step.CancelledOperations, step.HasFetchIds = newlyCancelledIDs, task.KnownOperationCount == 0
	case stateHeld:
		// The step reports no progress, so a corrected deployment continues from the last suspension.
		w.step, step.Held = w.step[:0], true
	default:
		// The engine never learns of the operations of the last step, nor of their cancellation.
		w.step, step.Completion = w.step[:0], e.encodeCompletion()
		if e.state == stateAborted {
			step.IsProgramError = new(e.isProgramError)
		}
		if task.Kind == programpb.TaskKind_TASK_KIND_STEP {
			step.CancelledOperations = slices.DeleteFunc(newlyCancelledIDs, func(id uint32) bool { return id >= task.KnownOperationCount })
		}
	}
	if task.Kind == programpb.TaskKind_TASK_KIND_REPLAY {
		w.step, step.Operations, step.CancelledOperations = w.step[:0], e.listUnansweredOperations(), e.cancelledIDs
		step.Readings, step.GoTypes, step.HasFetchIds = e.readingLog.readings, e.readingLog.types.Types, true
		step.SkippedPatches = e.patches.skippedNames
	}
	w.step = wire.Append(w.step, step)
	result.Step = w.step
}

func (e *Execution) listUnansweredOperations() (operations []*programpb.Operation) {
	for id, issued := range e.operations {
		if !issued.answered {
			request, _ := e.findRequest(uint32(id))
			operations = append(operations, request)
		}
	}
	return operations
}

func (e *Execution) encodeCompletion() []byte {
	w := e.workspace
	if e.state == stateCommitted {
		effects, err := e.listEffects()
		w.completion = (programpb.Completion{Result: e.result, Effects: effects, UndecodableReplies: e.fetches.undecodableReplies})
		if err != nil {
			e.abortWithError(err)
		}
	}
	if e.state == stateAborted {
		w.completion = programpb.Completion{ErrorCode: e.errorCode, ErrorMessage: e.errorMessage}
	}
	w.scratch = wire.Append(w.scratch[:0], &w.completion)
	return w.scratch
}
