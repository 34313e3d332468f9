package leader

import (
	"bytes"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// This file has the stages of admission.go in which a start differs from a message, in the same order.

// admitStart runs the look-up and the first step concurrently. The step validates the input.
func (a *admission) admitStart(w *write) {
	start := w.start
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
	a.transactionLookups = append(a.transactionLookups, w)
	w.hasReservation = engine.HasReservation(start)
	if !w.hasReservation {
		start.Deployment = a.state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	a.executeFirstStep(w)
}

// handleDuplicateStart compares w with the start that has taken its ID, and completes one check of w.
func (a *admission) handleDuplicateStart(w *write, original *originalWrite) {
	w.isDuplicate, w.original = true, original
	if !original.isExpired {
		a.compareStart(w, original.start)
	} else if w.checkSequence != 0 {
		w.conflict = deduplication.NewExpiredError(w.start.Id)
	}
	a.completeCheck(w)
}

// compareStart adds a check that sets w.conflict if the starts differ. It runs off the loop, because a small
// request can name many transactions with large inputs.
func (a *admission) compareStart(w *write, known deduplication.Original) {
	if w.start.Program == known.Program && bytes.Equal(w.start.Input, known.Input) {
		return
	}
	w.checkCount++
	a.loop.Submit(platform.QueueQuery, func() func() {
		conflict := deduplication.CompareStart(w.start, known)
		return func() {
			if conflict != nil {
				w.conflict = conflict
			}
			if !a.term.hasEnded() {
				a.completeCheck(w)
			}
		}
	})
}

func (a *admission) executeFirstStep(w *write) {
	start := w.start
	if start.Deployment == 0 {
		w.rejectArgument("program: no active deployment has a program named %q", start.Program)
		return
	}
	if w.request != nil && a.state.GetDeployment(start.Deployment).IsPaused {
		w.rejection = a.newPausedError(start)
		return
	}
	w.checkCount++
	task := &programpb.Task{TransactionId: start.Id, Name: start.Program, Input: start.Input}
	a.tasks.Add(start.Deployment, task, func(result *programpb.TaskResult) {
		if result.Rejection != "" {
			w.rejectArgument("%s", result.Rejection)
		}
		fillStep(start.Step, result)
		if w.request != nil && w.refusal == nil {
			w.refusal = a.checkCongestion(start.Step)
		}
		a.completeCheck(w)
	})
}

func (a *admission) newPausedError(start *enginepb.Start) *request.Error {
	if restoration := a.state.Restoration; restoration.GetIsPaused() {
		return request.NewError(request.FailedPrecondition,
			"group %d is paused after the restore of backup %s; 'reprise restore resume' ends the pause",
			a.self.Group, restoration.BackupId)
	}
	return request.NewError(request.FailedPrecondition,
		"program: %q is paused with its deployment %.6x; resume it or activate another deployment",
		start.Program, a.state.GetDeployment(start.Deployment).Digest)
}

// proposeStart is called once w has no check left. It finishes a start that must not enter the log.
func (a *admission) proposeStart(w *write) {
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
		batch := a.reserveCommand(w, w.byteCount+len(w.start.Step.Progress))
		batch.entry.Starts, batch.starts = append(batch.entry.Starts, w.start), append(batch.starts, w)
	}
}

// auditConflict keeps a damaged input from turning a retry into a conflict, which is final. It waits until a peer has
// confirmed a hash that covers the original, and then compares w again, because the damaged copy may have gone by then.
func (a *admission) auditConflict(w *write) {
	w.isAudited, w.checkCount = true, 1
	repeatLookup := func() {
		w.conflict = nil
		a.transactionLookups = append(a.transactionLookups, w)
	}
	entry := a.proposals.reserveEntryWithCallback(w.byteCount+len(w.original.start.Input), func(isApplied bool) {
		if isApplied {
			a.outputs.RunIfConfirmed(repeatLookup)
		}
	})
	entry.AuditedIds = append(entry.AuditedIds, w.start.Id)
}

// hasStart reports whether an admitted start that is not yet applied satisfies matches.
func (a *admission) hasStart(matches func(*enginepb.Start) bool) bool {
	return a.starts.ContainsFunc(func(w *write) bool { return matches(w.start) })
}
