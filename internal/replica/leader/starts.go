package leader

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
)

// This file has the stages of admission.go in which a start differs from a message, in the same order.

// admitStart runs the history look-up and the first step concurrently. The step validates the input.
func (a *admission) admitStart(w *write) {
	start := w.start
	if earlier := a.starts[start.Id]; earlier != nil {
		earlier.successors = append(earlier.successors, w)
		return
	}
	a.starts[start.Id], w.ownsID = w, true
	w.checkCount = 1
	if original := cmp.Or(w.original, a.findOpenOriginal(start.Id)); original != nil {
		a.state.IncludeInFullAudit(start.Id)
		w.needsAudit = a.outputs.IsEnabled()
		a.handleDuplicateStart(w, original)
		return
	}
	a.transactionLookups = append(a.transactionLookups, w)
	if !engine.HasReservation(start) {
		a.checkReservation(w)
		start.Deployment = a.state.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)
	}
	if w.refusal == nil {
		a.executeFirstStep(w)
	}
}

// findOpenOriginal returns nil unless a transaction with the given id is open.
func (a *admission) findOpenOriginal(id string) *originalWrite {
	number, isOpen := a.state.FindTransactionNumber(id)
	if !isOpen {
		return nil
	}
	t := a.state.FindTransaction(number)
	if t == nil || t.Id != id {
		panic(fmt.Sprintf("leader: the open ID %q has the number %d, whose transaction is %v", id, number, t))
	}
	start := deduplication.Original{Program: strings.Clone(t.Program), Input: slices.Clone(t.Input)}
	return &originalWrite{start: start}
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

func listTransactionIDs(writes []*write) []string {
	ids := make([]string, len(writes))
	for i, w := range writes {
		ids[i] = w.getTransactionID()
	}
	return ids
}

// completeTransactionLookups reads the outcomes of the finished IDs in a second query, which new IDs do not wait for.
func (a *admission) completeTransactionLookups(writes []*write, exists []bool) {
	var finished []*write
	for i, w := range writes {
		if exists[i] {
			finished = append(finished, w)
		} else {
			a.completeCheck(w)
		}
	}
	if len(finished) == 0 {
		return
	}
	includeAudit := slices.ContainsFunc(finished, func(w *write) bool { return w.start != nil })
	a.history.FindOutcomes(listTransactionIDs(finished), includeAudit, func(entries []history.Entry, err error) {
		switch {
		case a.term.hasEnded():
		case err != nil:
			a.failLookups(finished, err)
		default:
			for i, w := range finished {
				a.compareWithOutcome(w, entries[i])
			}
		}
	})
}

// compareWithOutcome completes the look-up of a start or a cancellation whose transaction has finished.
func (a *admission) compareWithOutcome(w *write, entry history.Entry) {
	switch {
	case entry.Outcome == nil:
		panic(fmt.Sprintf("leader: the history has the ID %q, but no outcome for it", w.getTransactionID()))
	case w.start != nil:
		start := deduplication.Original{Program: entry.Audit.GetProgram(), Input: entry.Audit.GetInput()}
		a.handleDuplicateStart(w, &originalWrite{start: start, isExpired: entry.Audit == nil})
	default:
		a.handleLateCancellation(w, entry.Outcome.ErrorCode != "")
	}
}

func (a *admission) executeFirstStep(w *write) {
	start := w.start
	if start.Deployment == 0 {
		w.rejectArgument("program: no active deployment has a program named %q", start.Program)
		return
	}
	if w.request != nil && a.state.IsPaused(start.Deployment) {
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
	if restoration := a.state.GetRestoration(); restoration.GetIsPaused() {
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
	case w.conflict != nil && w.needsAudit:
		// A damaged input must not turn a retry into a conflict, which is final.
		w.needsAudit, w.checkCount = false, 1
		a.runAfterFullAudit(func() { a.completeCheck(w) })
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

// runAfterFullAudit calls done once a peer has confirmed a hash that covers the open transactions, unless the term
// ends first.
func (a *admission) runAfterFullAudit(done func()) {
	entry := a.proposals.reserveEntryWithCallback(0, func(isApplied bool) {
		if isApplied {
			a.outputs.RunIfConfirmed(done)
		}
	})
	entry.FullAudit = true
}

// hasStart reports whether an admitted start that is not yet applied satisfies matches.
func (a *admission) hasStart(matches func(*enginepb.Start) bool) bool {
	for _, w := range a.starts {
		if matches(w.start) {
			return true
		}
	}
	return false
}
