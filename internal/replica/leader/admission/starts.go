package admission

import (
	"cmp"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
)

// This file has the stages of admission.go in which a start differs from a message, in the same order.

// These limit the time for which predicted steps delay a start, and the size that they add to its entry.
const (
	maxPredictedSteps     = 4
	maxPrecedingStepBytes = 4 << 10
)

func (a *Controller) admitStart(w *write) {
	start := w.start
	if w.isAudited && w.request != nil {
		// It cannot enter the log, so it need not own the ID, and the other successors need not wait for it.
		w.checkCount = 1
		a.handleDuplicateStart(w, w.original)
		return
	}
	if earlier := a.starts.Get(w.idHash, start.Id); earlier != nil {
		earlier.successors = append(earlier.successors, w)
		return
	}
	a.starts.Put(w.idHash, start.Id, w)
	w.ownsID = true
	w.checkCount = 1
	if w.original != nil {
		w.needsAudit = true
		a.handleDuplicateStart(w, w.original)
		return
	}
	a.queueWrite(w)
}

// beginStart is called when w gets its slot. It runs the look-up and the first step concurrently. The step validates the input.
func (a *Controller) beginStart(w *write) {
	start := w.start
	a.transactionLookups = append(a.transactionLookups, w)
	w.hasReservation = engine.HasReservation(start)
	if !w.hasReservation {
		start.Deployment = a.State.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if w.scheduledSequence != 0 {
		a.hashChildStart(w)
	}
	if w.checkSequence != 0 && start.Deployment != 0 {
		a.validateChildInput(w)
	} else {
		a.executeFirstStep(w)
	}
}

// hashChildStart adds a check that computes the digest off the loop, as NewRequest does for a client's start.
func (a *Controller) hashChildStart(w *write) {
	w.checkCount++
	a.Loop.Submit(platform.QueueDigest, func() func() {
		digest := deduplication.HashStart(w.start.Program, w.start.Input)
		return func() {
			w.start.StartDigest = digest
			if !a.Term.HasEnded() {
				a.completeCheck(w)
			}
		}
	})
}

// handleDuplicateStart compares w with the start that has taken its ID, and completes one check of w.
func (a *Controller) handleDuplicateStart(w *write, original *originalWrite) {
	w.isDuplicate, w.original = true, original
	if !original.isExpired || original.start.Digest != 0 {
		a.compareStart(w, original)
	} else if w.checkSequence != 0 {
		w.conflict = deduplication.NewExpiredError(w.start.Id)
	} else {
		w.conflict = deduplication.NewAlreadyUsedError(w.start.Id)
	}
	a.completeCheck(w)
}

func (a *Controller) executeFirstStep(w *write) {
	start := w.start
	if start.Deployment == 0 {
		w.rejectArgument("program: no active deployment has a program named %q", start.Program)
		return
	}
	if w.request != nil && a.State.GetDeployment(start.Deployment).IsPaused {
		w.rejection = a.newPausedError(start)
		return
	}
	w.checkCount++
	task := &programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input, IsNewInput: w.request != nil}
	a.runTask(w, start.Deployment, task, func(result *programpb.TaskResult) {
		if result.Rejection != "" {
			w.rejectArgument("%s", result.Rejection)
		}
		steps.FillStep(start.Step, result)
		a.checkStep(w, task, start.Step)
	})
}

// checkStep continues the check that executeFirstStep has begun, after task has produced step.
func (a *Controller) checkStep(w *write, task *programpb.Task, step *enginepb.Step) {
	refusal := a.CheckCongestion(step)
	if refusal != nil || !w.mayStart() || a.Gate.AdmitsUnchecked(step.Progress) ||
		a.Gate.CheckStep(task, step.Progress, func(refusal *request.Error) {
			w.isActive = true
			a.activeCount++
			a.handleCheckedStep(w, task.Record, step, refusal)
		}) {
		a.handleCheckedStep(w, task.Record, step, refusal)
	} else {
		a.releaseSlot(w) // The query may wait for a group that has failed.
	}
}

// handleCheckedStep refuses only a client's start for its first step. steps.Runner repeats any other refused step, and lets it wait.
func (a *Controller) handleCheckedStep(w *write, record []byte, step *enginepb.Step, refusal *request.Error) {
	isFirst := step == w.start.Step
	switch {
	case refusal == nil:
		if !isFirst {
			w.predictedSteps = append(w.predictedSteps, step)
		}
		a.predictNextStep(w, record, step)
		return
	case isFirst && w.request != nil:
		w.refusal = cmp.Or(w.refusal, refusal)
	case isFirst:
		w.start.DefersStep = true
	}
	a.completeCheck(w)
}

func (w *write) mayStart() bool {
	return !w.isDuplicate && w.refusal == nil && w.rejection == nil && w.checkSequence == 0
}

// predictNextStep continues the check that executeFirstStep has begun, after step has run on record. The steps that
// need no wait share the entry of their start, which saves a log round for each.
func (a *Controller) predictNextStep(w *write, record []byte, step *enginepb.Step) {
	if !w.mayStart() || len(w.predictedSteps) == maxPredictedSteps || len(step.Progress) > maxPrecedingStepBytes {
		a.completeCheck(w)
		return
	}
	a.Lookahead.PredictRecord(record, step.Progress, func(predicted []byte) {
		if predicted == nil {
			a.completeCheck(w)
		} else {
			a.executePredictedStep(w, predicted)
		}
	})
}

func (a *Controller) executePredictedStep(w *write, record []byte) {
	start, step := w.start, a.newSteps.New()
	task := &programpb.Task{
		TransactionId: start.Id, Name: start.Program, Input: start.Input, Record: record,
		KnownOperationCount: uint32(1 + len(w.predictedSteps)),
	}
	step.Deployment, step.RecordHash = start.Deployment, engine.HashTask(task)
	step.InputHash = engine.HashInput(start.Id, start.Program, start.Input)
	a.runTask(w, start.Deployment, task, func(result *programpb.TaskResult) {
		steps.FillStep(step, result)
		a.checkStep(w, task, step)
	})
}

func (a *Controller) newPausedError(start *enginepb.Start) *request.Error {
	return request.NewError(request.FailedPrecondition,
		"program: %q is paused with its deployment %.6x; resume it or activate another deployment",
		start.Program, a.State.GetDeployment(start.Deployment).Digest)
}

// proposeStart is called once w has no check left. It finishes a start that must not enter the log.
func (a *Controller) proposeStart(w *write) {
	switch {
	case w.conflict != nil && w.needsAudit && !w.isAudited:
		a.auditConflict(w)
	case w.checkSequence != 0 && w.refusal == nil:
		a.proposeStartCheck(w)
	case w.isDuplicate, w.refusal != nil, w.rejection != nil && w.request != nil:
		a.finishWrite(w)
	default:
		if w.rejection != nil {
			// The parent has committed without a check, before format version 3. The outcome reports the rejection.
			failure := &enginepb.Failure{Code: abortcode.InvalidArgument, Message: w.rejection.Message}
			w.start.Step = &enginepb.Step{Failure: failure}
		}
		switch {
		case w.hasStepSlots:
			a.queueStart(w)
		case a.deferLargeStart(w):
		case w.isVeryExpensive:
			a.Proposals.AddSeparately(func() { a.queueStart(w) })
		default:
			a.queueStart(w)
		}
	}
}

// deferLargeStart reports whether the last step of w is large, and then adds a check that awaits its slots. The earlier
// steps have one operation each.
func (a *Controller) deferLargeStart(w *write) (isLarge bool) {
	step := w.getLastStep()
	source := steps.Source{Deployment: w.start.Deployment, Program: w.start.Program, IsStart: true}
	isLarge = len(step.Progress) >= steps.MinLargeStepBytes && a.Steps.DeferIfLarge(source, step, func() {
		w.hasStepSlots = true
		a.completeCheck(w)
	})
	if isLarge {
		w.checkCount++
	}
	return isLarge
}

func (a *Controller) queueStart(w *write) {
	byteCount := w.byteCount + len(w.start.Step.Progress)
	for _, step := range w.predictedSteps {
		byteCount += len(step.Progress) + proposals.CommandOverheadBytes
	}
	batch := a.reserveCommand(w, byteCount)
	entry := batch.entry
	entry.Starts, batch.starts = append(entry.Starts, w.start), append(batch.starts, w)
	for _, step := range w.predictedSteps {
		step.StartPosition = uint32(len(entry.Starts))
		entry.Steps = append(entry.Steps, step)
	}
	a.RequestIntents(entry, nil, w.getLastStep())
}

// getLastStep returns the last step that is logged with the start w.
func (w *write) getLastStep() *enginepb.Step {
	if count := len(w.predictedSteps); count > 0 {
		return w.predictedSteps[count-1]
	}
	return w.start.Step
}

// HasStart reports whether an admitted start that is not yet applied satisfies matches.
func (a *Controller) HasStart(matches func(*enginepb.Start) bool) bool {
	return a.starts.ContainsFunc(func(w *write) bool { return matches(w.start) })
}
