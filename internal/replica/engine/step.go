package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func (s *State) applyStarts(starts []*enginepb.Start) {
	s.scratch.startedNumbers = append(s.scratch.startedNumbers[:0], 0)
	for batch := range slices.Chunk(starts, PrefetchBatchSize) {
		for i, start := range batch {
			s.prefetches.Add(s.indexes.transactionNumbers.GetRegion(hashID(start.Id)))
			// Most starts take one sequence, which is the transaction's number.
			s.prefetches.Add(s.transactions.cached.GetRegion(s.root.Sequence + 1 + uint64(i)))
			s.scratch.steps[i].decodeFields(start.Step.GetProgress())
			s.addStepPrefetch(&s.scratch.steps[i])
		}
		s.prefetchRecords()
		s.prefetchFreeRecords(len(batch))
		for i, start := range batch {
			number := s.startTransaction(start, &s.scratch.steps[i])
			s.scratch.startedNumbers = append(s.scratch.startedNumbers, number)
			s.finishCommand()
		}
	}
}

// startTransaction returns the number of the new transaction, or zero if start is void.
func (s *State) startTransaction(start *enginepb.Start, step *decodedStep) uint64 {
	if _, isOpen := s.FindTransactionNumber(start.Id); isOpen {
		return 0
	}
	t := s.openTransaction(start)
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		// A failure of paused code must not end the transaction. InvalidArgument is the leader's refusal of the start.
		failure := start.Step.Failure
		if (deployment.GetPaused() || s.IsQuiesced()) && (failure == nil || failure.Code != abortcode.InvalidArgument) {
			// Another transaction requested the start, or it was admitted before the pause. The step is
			// executed again later, but a program that begins by disabling cancellation can never be cancelled.
			t.Runnable, t.CancellationDisabled = true, step.cancellationDisabled && !step.isMalformed
			return t.Number
		}
	}
	s.advanceTransaction(t, start.Step.Failure, step)
	return t.Number
}

// openTransaction creates the transaction of start, without a step.
func (s *State) openTransaction(start *enginepb.Start) *Transaction {
	t := s.createTransaction(s.takeSequence())
	t.Id, t.Program, t.Deployment, t.Input = start.Id, start.Program, start.Deployment, start.Input
	t.StartDigest = start.StartDigest
	t.StartTime, t.HasDefaultDeadline = s.root.Time, start.Duration <= 0
	t.Duration = s.startDuration(getDuration(start.Duration, limits.DefaultDeadline), timerDeadline, t.Number) - t.StartTime
	s.indexes.addTransaction(t)
	if deployment := s.GetDeployment(t.Deployment); deployment != nil {
		deployment.OpenTransactionCount++
	}
	return t
}

func (s *State) applySteps(steps []*enginepb.Step) {
	for batch := range slices.Chunk(steps, PrefetchBatchSize) {
		for i, step := range batch {
			if started := s.scratch.startedNumbers; step.Transaction == 0 && int(step.StartPosition) < len(started) {
				step.Transaction = started[step.StartPosition]
			}
			s.transactions.addPrefetch(&s.prefetches, step.Transaction)
			s.scratch.steps[i].decodeFields(step.Progress)
			if s.scratch.steps[i].maySuspend() {
				s.prefetches.Add(s.transactions.cells.GetKeyRegion(step.Transaction))
			}
			s.addStepPrefetch(&s.scratch.steps[i])
		}
		s.prefetchRecords()
		for i, step := range batch {
			s.applyStep(step, &s.scratch.steps[i])
			s.finishCommand()
		}
	}
}

func (s *State) applyStep(step *enginepb.Step, decoded *decodedStep) {
	t := s.expireOrModifyTransaction(step.Transaction)
	if t != nil && t.IsRunnable() && !s.IsPaused(t.Deployment) && !s.IsQuiesced() {
		if step.Deployment == t.Deployment && t.matchesInputHash(step) && step.RecordHash == t.HashRecord(t.Record) {
			s.advanceTransaction(t, step.Failure, decoded)
			return
		}
		s.reportRunnable(t)
	}
}

// advanceTransaction applies a step that ran on the transaction's present record.
func (s *State) advanceTransaction(t *Transaction, failure *enginepb.Failure, step *decodedStep) {
	if t.Cancellation != nil && !s.admitStep(t, step) {
		return
	}
	t.Runnable = false
	s.acceptedStepCount++
	if t.DeadlockCheck != nil {
		t.DeadlockCheck.IsVictim = false
	}
	if s.isReportedRunnable(t) {
		s.result.Runnable[t.runnableIndex] = nil // endEntry closes the gap.
	}
	if failure != nil {
		s.failTransaction(t, failure.Code, failure.Message)
		return
	}
	if step.isMalformed || step.isCompletionMalformed {
		s.failTransaction(t, abortcode.WorkerCrash, "the worker returned a step that does not decode")
		return
	}
	if !step.hasValidAddresses() {
		s.failTransaction(t, abortcode.WorkerCrash, "the worker returned a step with an invalid or repeated address")
		return
	}
	t.ForbidsAbort = step.forbidsAbort
	t.CancellationDisabled = t.CancellationDisabled || step.cancellationDisabled
	if step.held {
		s.holdTransaction(t, nil, string(step.diagnostic))
		return
	}
	if cause := step.getFailure(); cause != nil && t.mustHoldOnFailure() {
		s.holdTransaction(t, cause, string(step.diagnostic))
		return
	}
	if t.OperationCount == 0 {
		t.UsesFetchIds = step.hasFetchIDs
	}
	// An owner must learn of a rejection before the request that continues the wait.
	s.rejectMessages(t, step)
	lateCancellations := s.cancelKnownOperations(t, step.cancelledOperations)
	s.sendReceipts(t)
	s.markWithdrawableWaits(t, step.operations)
	for i := range step.operations {
		if t.Phase == phaseRunning && !s.isWithdrawnRequest(&step.operations[i], lateCancellations) {
			s.issueOperation(t, &step.operations[i])
		}
	}
	t.StoppedTimers = nil
	if t.Phase != phaseRunning {
		return
	}
	for _, id := range lateCancellations {
		s.cancelOperation(t, id)
	}
	if len(step.completion) > 0 {
		// The counts stay as they were, so that every replay is the same task as this step.
		s.finishTransaction(t, step)
		return
	}
	if t.Cancellation != nil {
		s.awaitStepOperations(t, step)
	}
	s.scheduleReview(t)
	t.OperationCount += step.countNewOperations()
	t.CancellationCount += uint32(len(step.cancelledOperations))
	t.CancellationHash = extendCancellationHash(t.CancellationHash, step.cancelledOperations)
	s.scheduleDeadlockProbe(t, firstProbeInterval)
}

func (s *State) isReportedRunnable(t *Transaction) bool {
	return int(t.runnableIndex) < len(s.result.Runnable) && s.result.Runnable[t.runnableIndex] == t
}

// reportRunnable lists t once per entry, although one entry can answer thousands of its operations.
func (s *State) reportRunnable(t *Transaction) {
	if !s.isReportedRunnable(t) {
		t.runnableIndex, s.result.Runnable = uint32(len(s.result.Runnable)), append(s.result.Runnable, t)
	}
}
