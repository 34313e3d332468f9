package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// timerImportedCancellation repeats the undecided cancellation of the transaction with the subject's number. Its
// operation ID is 1 if a client has requested that cancellation, and 0 if a deadline may have begun it.
const timerImportedCancellation timerKind = 40

func (s *State) prefetchImport(rows []*exportpb.Transaction) {
	for _, row := range rows {
		s.prefetches.Add(s.transactions.cells.GetKeyRegion(row.Number))
		s.prefetches.Add(s.indexes.transactionNumbers.GetRegion(hashID(row.Id)))
		for _, holdRow := range getFirstElements(row.Holds) {
			requested := importRequest(holdRow)
			s.addRequestPrefetch(&requested, s.scratch.decodeCases(&requested))
		}
	}
	s.prefetchRecords()
}

func (s *State) importTransaction(row *exportpb.Transaction, formatVersion uint32) {
	t, deployment := s.createTransaction(row.Number), s.GetDeployment(row.Deployment)
	t.Id, t.Program, t.Deployment, t.Input, t.Record = row.Id, row.Program, row.Deployment, row.Input, row.Record
	t.StartTime, t.Duration, t.HasDefaultDeadline = row.StartTime, row.Deadline-row.StartTime, row.HasDefaultDeadline
	t.StartDigest, t.UsesFetchIds, t.Runnable = row.StartDigest, row.UsesFetchIds, row.IsRunnable
	t.OperationCount, t.Participants, t.RejectedOperations = row.OperationCount, row.Participants, row.RejectedOperations
	t.CancellationCount, t.CancellationHash = row.CancellationCount, row.CancellationHash
	t.CancellationDisabled, t.TopicCursors, t.RecentRejections = row.CancellationDisabled, row.TopicCursors, row.RecentRejections
	t.MigrationSequences = row.MigrationSequences
	deployment.OpenTransactionCount++
	if row.IsHeldAfterPanic || row.MayHaveReadDamagedKey {
		s.importHeldState(t, row)
	}
	s.importAbortState(t, row)
	for _, r := range row.QuarantinedRequests {
		s.addQuarantinedRequest(t, &enginepb.QuarantinedRequest{Operation: r.Operation, Address: r.Address, Amount: r.Amount, IsExclusive: r.IsExclusive, Timeout: r.Timeout})
	}
	for _, pending := range row.Pending {
		s.importPending(t, pending)
	}
	for _, cancelled := range row.CancelledFetches {
		t.CancelledFetches = append(t.CancelledFetches, &enginepb.PendingOperation{Id: cancelled.Id, FetchId: cancelled.FetchId})
	}
	if formatVersion < firstVersionWithSentRequests {
		s.deriveSentRequests(t)
	}
	for timer := range t.visitTimers {
		s.timers.Insert(timer)
	}
	s.importMonotonicTimer(row.DeadlineMonotonicTime, timerDeadline, 0, t.Number)
	s.importWaits(t, row)
	s.importRestoreHolds(t, row)
	s.indexes.addTransaction(t)
	s.transactions.evictRecord(t)
}

func (s *State) importHeldState(t *Transaction, row *exportpb.Transaction) {
	s.GetDeployment(t.Deployment).HeldTransactionCount++
	t.Phase = phaseHeld
	t.Ending = &enginepb.Ending{Diagnostic: row.PanicDiagnostic, HasReturned: row.HasReturned, CancelledOperations: row.CancelledOperations}
	if row.HoldCode != "" {
		t.Ending.HoldCause = &enginepb.Failure{Code: row.HoldCode, Message: row.HoldMessage}
	}
	if row.MayHaveReadDamagedKey {
		t.Ending.IsQuarantined, t.Ending.Diagnostic = true, quarantineDiagnostic
		s.quarantineIndex.Insert(memory.Item{Rank: t.Number})
	}
}

func (s *State) importAbortState(t *Transaction, row *exportpb.Transaction) {
	t.ForbidsAbort, t.SentRequests, t.MissedDeadline, t.ParentAbort = row.ForbidsAbort, row.SentRequests, row.MissedDeadline, row.ParentAbort
	if row.FollowUp != nil {
		t.FollowUp = importStart(row.FollowUp)
	}
	if row.MissedDeadline != 0 {
		s.root.OverdueTransactionCount++
		s.timers.Insert(newTimer(0, timerImportedCancellation, 0, t.Number))
	}
	if row.CancellationRequestTime != 0 {
		s.timers.Insert(newTimer(0, timerImportedCancellation, 1, t.Number))
	}
}

func (s *State) repeatCancellation(number uint64, isRequested bool) {
	if t := s.transactions.findRecord(number); t != nil && isRequested {
		s.requestCancellation(t.Id)
	} else if t != nil {
		s.scheduleReview(t)
	}
}

func (s *State) importPending(t *Transaction, row *exportpb.PendingOperation) {
	pending := t.addPending(&operation{request: request{id: row.Id, kind: programpb.OperationKind(row.Kind)}, digest: row.Digest})
	pending.Groups, pending.TimeoutTime, pending.MonotonicTimeoutTime = row.Groups, row.TimeoutTime, row.TimeoutMonotonicTime
	pending.HasFixedTimeout, pending.IsSoleSleep = row.HasFixedTimeout, row.IsSoleSleep
	if len(row.Groups) == 0 && row.TimeoutTime != 0 {
		s.importMonotonicTimer(row.TimeoutMonotonicTime, getTimerKind(pending), row.Id, t.Number)
	}
	if IsFetch(pending) {
		s.importFetch(pending, row)
	}
}

// importMonotonicTimer ignores a dueTime of zero.
func (s *State) importMonotonicTimer(dueTime int64, kind timerKind, operationID uint32, subject uint64) {
	if dueTime != 0 {
		s.insertMonotonicTimer(newTimer(0, kind, operationID, subject), dueTime-s.root.MonotonicTime)
	}
}

func importStart(row *exportpb.ScheduledStart) *enginepb.Start {
	return &enginepb.Start{Id: row.Id, Program: row.Program, Input: row.Input, Duration: row.Duration, Deployment: row.Deployment}
}

func (s *State) importScheduledStart(row *exportpb.ScheduledStart) {
	start := importStart(row)
	if HasReservation(start) {
		s.reserveID(start)
	}
	s.storeScheduledStart(row.Sequence, start)
	if s.root.Restoration != nil && row.MayHaveRunInSource {
		s.holdNewEndpoints(nil, s.root.Configuration) // See importRestoreHolds.
	}
}
