package home

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// ApplyStarts opens transactions, each with its first step.
func (s *State) ApplyStarts(starts []*enginepb.Start) {
	s.startedNumbers = append(s.startedNumbers[:0], 0)
	for batch := range slices.Chunk(starts, tables.PrefetchBatchSize) {
		for i, start := range batch {
			s.Prefetches.Add(s.transactionNumbers.GetRegion(hashID(start.Id)))
			// Most starts take one sequence, which is the transaction's number.
			s.Prefetches.Add(s.transactions.Cached.GetRegion(s.Root.Sequence + 1 + uint64(i)))
			s.steps[i].DecodeFields(start.Step.GetProgress())
			s.addStepPrefetch(&s.steps[i])
		}
		s.PrefetchRecords()
		s.PrefetchFreeRecords(len(batch))
		for i, start := range batch {
			number := s.startTransaction(start, &s.steps[i])
			s.startedNumbers = append(s.startedNumbers, number)
			s.FinishCommand()
		}
	}
}

// startTransaction returns the number of the new transaction, or zero if start is void.
func (s *State) startTransaction(start *enginepb.Start, step *progress.Step) uint64 {
	if _, isOpen := s.FindTransactionNumber(start.Id); isOpen || s.Root.Handover != nil && !s.ServesShard(keyspace.GetTransactionShard(start.Id)) {
		return 0
	}
	t := s.createTransaction(s.TakeSequence())
	t.Deployment, t.StartDigest, t.Annotations = start.Deployment, start.StartDigest, bytes.Clone(start.Annotations)
	for _, release := range start.PendingReleases {
		t.PendingReleases = append(t.PendingReleases, &programpb.PendingRelease{Owner: release.Owner, FollowUp: release.FollowUp})
	}
	s.openTransaction(t, start)
	if deployment := s.catalog.GetDeployment(t.Deployment); deployment != nil {
		// A failure of paused code must not end the transaction. InvalidArgument is the leader's refusal of the start.
		failure := start.Step.Failure
		if (deployment.GetPaused() || s.IsQuiesced()) && (failure == nil || failure.Code != abortcode.InvalidArgument) {
			// Another transaction requested the start, or it was admitted before the pause. The step is
			// executed again later, but a program that begins by disabling cancellation can never be cancelled.
			t.Runnable, t.CancellationDisabled = true, step.CancellationDisabled && !step.IsMalformed
			return t.Number
		}
	}
	if start.DefersStep || s.awaitsParentRelease(t) {
		t.Runnable, t.CancellationDisabled = true, step.CancellationDisabled && !step.IsMalformed
		s.reportRunnable(t)
		return t.Number
	}
	s.advanceTransaction(t, start.Step.Failure, step)
	return t.Number
}

// openTransaction completes the new transaction t, which has its deployment, from start. It takes no step.
func (s *State) openTransaction(t *Transaction, start *enginepb.Start) {
	t.Id, t.Program, t.Input = start.Id, start.Program, start.Input
	s.startDeadline(t, start.Duration)
	s.indexTransaction(t)
	s.catalog.CountTransaction(&t.Transaction, 1)
}

// ApplySteps applies the steps that are not void.
func (s *State) ApplySteps(steps []*enginepb.Step) {
	for batch := range slices.Chunk(steps, tables.PrefetchBatchSize) {
		for i, step := range batch {
			if started := s.startedNumbers; step.Transaction == 0 && int(step.StartPosition) < len(started) {
				step.Transaction = started[step.StartPosition]
			}
			s.transactions.AddPrefetch(&s.Prefetches, step.Transaction)
			s.steps[i].DecodeFields(step.Progress)
			if s.steps[i].MaySuspend() {
				s.Prefetches.Add(s.transactions.Cells.GetKeyRegion(step.Transaction))
			}
			s.addStepPrefetch(&s.steps[i])
		}
		s.PrefetchRecords()
		for i, step := range batch {
			s.applyStep(step, &s.steps[i])
			s.FinishCommand()
		}
	}
}

func (s *State) applyStep(step *enginepb.Step, decoded *progress.Step) {
	t := s.expireOrModifyTransaction(step.Transaction)
	if t != nil && t.IsRunnable() && !s.catalog.IsPaused(t.Deployment) && !s.IsQuiesced() {
		if step.Deployment == t.Deployment && !s.awaitsParentRelease(t) && t.matchesInputHash(step) && step.RecordHash == t.HashRecord(t.Record) {
			s.advanceTransaction(t, step.Failure, decoded)
			return
		}
		s.reportRunnable(t)
	}
}

// advanceTransaction applies a step that ran on the transaction's present record.
func (s *State) advanceTransaction(t *Transaction, failure *enginepb.Failure, step *progress.Step) {
	if s.GetMovePhase() >= core.MoveDraining && s.deferStep(t, step) || s.deferStepForParent(t, step) || t.Cancellation != nil && !s.admitStep(t, step) {
		return
	}
	t.Runnable = false
	s.acceptedStepCount++
	if s.isReportedRunnable(t) {
		s.report.Runnable[t.runnableIndex] = nil // endEntry closes the gap.
	}
	if failure != nil {
		if !s.retryWithoutLookAhead(t, failure) {
			s.failTransaction(t, failure.Code, failure.Message)
		}
		return
	}
	if step.IsMalformed || step.IsCompletionMalformed {
		s.failTransaction(t, abortcode.WorkerCrash, "the worker returned a step that does not decode")
		return
	}
	if !step.HasValidAddresses() {
		s.failTransaction(t, abortcode.WorkerCrash, "the worker returned a step with an invalid or repeated address")
		return
	}
	if !step.HasConsecutiveIDs(t.OperationCount) {
		s.failTransaction(t, abortcode.WorkerCrash, "the worker returned a step whose operations do not have the next IDs")
		return
	}
	t.ForbidsAbort = step.ForbidsAbort
	t.CancellationDisabled = t.CancellationDisabled || step.CancellationDisabled
	if step.Held {
		s.holdTransaction(t, nil, string(step.Diagnostic))
		return
	}
	if cause := step.GetFailure(); cause != nil && s.mustHoldOnFailure(t) {
		s.holdTransaction(t, cause, string(step.Diagnostic))
		return
	}
	if cause := s.checkOperations(step.Operations); cause != nil {
		s.failTransaction(t, cause.Code, cause.Message)
		return
	}
	t.UnconsumedAnswerCount = 0
	if t.OperationCount == 0 {
		t.UsesFetchIds = step.HasFetchIDs
	}
	// An owner must learn of a rejection before the request that continues the wait.
	s.rejectMessages(t, step)
	if t.IsHeld() {
		s.repeatRetractedWaits(t, step)
		return
	}
	// From here on the step applies whole, even if an answer fills the record and holds t. A migration would otherwise issue its
	// first operations again.
	lateCancellations := s.cancelKnownOperations(t, step.CancelledOperations)
	s.sendReceipts(t)
	s.markWithdrawableWaits(t, step.Operations)
	for i := range step.Operations {
		if t.Phase != phaseAborting && !s.isWithdrawnRequest(&step.Operations[i], lateCancellations) {
			s.issueOperation(t, &step.Operations[i])
		}
	}
	t.StoppedTimers = nil
	if t.Phase == phaseAborting {
		return
	}
	for _, id := range lateCancellations {
		s.cancelOperation(t, id)
	}
	if len(step.Completion) > 0 {
		// The counts stay as they were, so that every replay is the same task as this step.
		s.finishTransaction(t, step)
		return
	}
	if t.Cancellation != nil {
		s.awaitStepOperations(t, step)
	}
	s.scheduleReview(t)
	t.OperationCount += step.CountNewOperations()
	t.CancellationCount += uint32(len(step.CancelledOperations))
	t.CancellationHash = extendCancellationHash(t.CancellationHash, step.CancelledOperations)
}

// HashInput returns the input_hash of a step of the transaction with the given id. It is not zero.
func HashInput(id, program string, input []byte) uint32 {
	return uint32(xxh3.HashStringSeed(program, xxh3.HashStringSeed(id, xxh3.Hash(input)))) | 1
}

// matchesInputHash is false for a step that a leader ran on a damaged copy of the transaction.
func (t *Transaction) matchesInputHash(step *enginepb.Step) bool {
	return step.InputHash == 0 || step.InputHash == HashInput(t.Id, t.Program, t.Input)
}

// PredictAnswer calls visit with the resulting record if choice would resume the transaction with the given number.
func (s *State) PredictAnswer(number uint64, choice *programpb.Choice, visit func(t *Transaction, record []byte)) {
	if t := s.transactions.FindRecord(number); t != nil && t.IsSuspended() {
		pending := t.FindPending(choice.Operation)
		if pending != nil && (len(pending.Groups) == 1 || choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT) {
			visit(t, s.PredictRecord(t.Record, pending, choice))
		}
	}
}
