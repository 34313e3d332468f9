package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// timerImportedCancellation repeats the undecided cancellation of the transaction with the subject's number.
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
	t.CancellationDisabled = row.CancellationDisabled
	deployment.OpenTransactionCount++
	if row.IsHeldAfterPanic || row.MayHaveReadDamagedKey {
		t.Phase, t.Ending = phaseHeld, &enginepb.Ending{Diagnostic: row.PanicDiagnostic}
		deployment.HeldTransactionCount++
	}
	if row.MayHaveReadDamagedKey {
		t.Ending.IsQuarantined, t.Ending.Diagnostic = true, quarantineDiagnostic
		s.quarantineIndex.Insert(memory.Item{Rank: t.Number})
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
	if row.CancellationRequestTime != 0 {
		s.timers.Insert(newTimer(0, timerImportedCancellation, 0, t.Number))
	}
	s.indexes.addTransaction(t)
	s.transactions.evictRecord(t)
}

func (s *State) importPending(t *Transaction, row *exportpb.PendingOperation) {
	pending := t.addPending(&operation{request: request{id: row.Id, kind: programpb.OperationKind(row.Kind)}, digest: row.Digest})
	pending.Groups, pending.TimeoutTime, pending.MonotonicTimeoutTime = row.Groups, row.TimeoutTime, row.TimeoutMonotonicTime
	if len(row.Groups) == 0 {
		s.importMonotonicTimer(row.TimeoutMonotonicTime, timerOperation, row.Id, t.Number)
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

func (s *State) repeatCancellation(number uint64) {
	if t := s.transactions.findRecord(number); t != nil {
		s.requestCancellation(t.Id)
	}
}

func (s *State) importScheduledStart(row *exportpb.ScheduledStart) {
	start := &enginepb.Start{Id: row.Id, Program: row.Program, Input: row.Input, Duration: row.Duration, Deployment: row.Deployment}
	if HasReservation(start) {
		s.reserveID(start)
	}
	s.storeScheduledStart(row.Sequence, start)
}
