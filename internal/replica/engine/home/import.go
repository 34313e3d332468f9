package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// PrefetchImport prepares for ImportTransaction.
func (s *State) PrefetchImport(rows []*exportpb.Transaction) {
	for _, row := range rows {
		s.Prefetches.Add(s.transactions.Cells.GetKeyRegion(row.Number))
		s.Prefetches.Add(s.transactionNumbers.GetRegion(hashID(row.Id)))
		for _, holdRow := range tables.GetFirstElements(row.Holds) {
			requested := holds.ImportRequest(holdRow)
			s.participant.AddRequestPrefetch(&requested, s.DecodeCases(&requested))
		}
	}
	s.PrefetchRecords()
}

// ImportTransaction adds a transaction from an export, with its holds and timers.
func (s *State) ImportTransaction(row *exportpb.Transaction) {
	t := s.importTransaction(row)
	s.participant.IndexHolds(&t.local)
	s.transactions.EvictRecord(t)
}

func (s *State) importTransaction(row *exportpb.Transaction) *Transaction {
	if s.catalog.GetDeployment(row.Deployment) == nil {
		s.FailAssertion("transaction %q has the unknown deployment %d", row.Id, row.Deployment)
	}
	t := s.createTransaction(row.Number)
	t.Id, t.Program, t.Deployment, t.Input, t.Record = row.Id, row.Program, row.Deployment, row.Input, row.Record
	t.ChoiceTimes = slices.Clip(row.ChoiceTimes)
	t.StartTime, t.Duration, t.HasDefaultDeadline = row.StartTime, row.Deadline-row.StartTime, row.HasDefaultDeadline
	t.StartDigest, t.UsesFetchIds, t.Runnable = row.StartDigest, row.UsesFetchIds, row.IsRunnable
	t.OperationCount, t.Participants, t.RejectedOperations = row.OperationCount, row.Participants, row.RejectedOperations
	t.NeedsPrepare = slices.ContainsFunc(row.Participants, func(group uint32) bool { return int(group) != s.Group })
	t.CancellationCount, t.CancellationHash = row.CancellationCount, row.CancellationHash
	t.CancellationDisabled, t.RecentRejections = row.CancellationDisabled, row.RecentRejections
	t.TopicCursors = row.TopicCursors
	t.MigrationSequences, t.RetentionStartTime, t.RetentionEndTime = row.MigrationSequences, row.RetentionStartTime, row.RetentionEndTime
	t.AncestorStartTime, t.UnconsumedAnswerCount = row.AncestorStartTime, row.UnconsumedAnswerCount
	s.catalog.CountTransaction(&t.Transaction, 1)
	if row.IsHeldAfterPanic {
		s.importHeldState(t, row)
	}
	s.importAbortState(t, row)
	for _, pending := range row.Pending {
		s.importPending(t, pending)
	}
	for _, cancelled := range row.CancelledFetches {
		t.CancelledFetches = append(t.CancelledFetches, &enginepb.PendingOperation{Id: cancelled.Id, FetchId: cancelled.FetchId})
	}
	for timer := range t.visitTimers {
		s.timers.Insert(timer)
	}
	s.timers.ImportMonotonicTimer(row.DeadlineMonotonicTime, timers.Deadline, 0, t.Number)
	s.importWaits(t, row)
	s.importCancellation(t, row.Cancellation)
	s.indexTransaction(t)
	return t
}

func (s *State) importHeldState(t *Transaction, row *exportpb.Transaction) {
	s.catalog.GetDeployment(t.Deployment).HeldTransactionCount++
	t.Phase = phaseHeld
	t.Ending = &enginepb.Ending{Diagnostic: row.PanicDiagnostic, HasReturned: row.HasReturned, CancelledOperations: row.CancelledOperations}
	if row.HoldCode != "" {
		t.Ending.HoldCause = &enginepb.Failure{Code: row.HoldCode, Message: row.HoldMessage}
	}
	t.Ending.AwaitsConfirmation, t.Ending.DeadlineDelay = row.AwaitsConfirmation, row.DeadlineDelay
}

func (s *State) importAbortState(t *Transaction, row *exportpb.Transaction) {
	t.ForbidsAbort, t.SentRequests, t.MissedDeadline, t.ParentAbort = row.ForbidsAbort, row.SentRequests, row.MissedDeadline, row.ParentAbort
	t.Annotations, t.UndoneAbortBackupId = row.Annotations, row.UndoneAbortBackupId
	if row.FollowUp != nil {
		t.FollowUp, t.FollowUpReservations = core.ImportStart(row.FollowUp), row.FollowUpReservations
	}
	if row.MissedDeadline != 0 {
		s.Root.OverdueTransactionCount++
	}
}

func (s *State) importPending(t *Transaction, row *exportpb.PendingOperation) {
	pending := t.addPending(&progress.Operation{Request: progress.Request{ID: row.Id, Kind: programpb.OperationKind(row.Kind)}, Digest: row.Digest})
	pending.Groups, pending.TimeoutTime, pending.MonotonicTimeoutTime = row.Groups, row.TimeoutTime, row.TimeoutMonotonicTime
	pending.HasFixedTimeout, pending.IsSoleSleep = row.HasFixedTimeout, row.IsSoleSleep
	if len(row.Groups) == 0 && row.TimeoutTime != 0 {
		s.timers.ImportMonotonicTimer(row.TimeoutMonotonicTime, getTimerKind(pending), row.Id, t.Number)
	}
	if IsFetch(pending) {
		s.importFetch(pending, row)
	}
}

// importWaits follows the pending operations of t and their timers.
func (s *State) importWaits(t *Transaction, row *exportpb.Transaction) {
	for _, stopped := range row.StoppedTimers {
		t.StoppedTimers = append(t.StoppedTimers, &enginepb.StoppedTimer{
			Operation: stopped.Operation, TimeoutTime: stopped.TimeoutTime, MonotonicTime: stopped.TimeoutMonotonicTime,
		})
	}
	for _, receipt := range row.UnconfirmedReceipts {
		t.UnconfirmedReceipts = append(t.UnconfirmedReceipts, &enginepb.UnconfirmedReceipt{Operation: receipt.Operation, Owner: receipt.Owner})
	}
	s.participant.ImportHolds(&t.local, row.Holds)
	s.updateRemoteWaits(t)
}

// importFetch treats a claim like one of a leader that has crashed.
func (s *State) importFetch(pending *enginepb.PendingOperation, row *exportpb.PendingOperation) {
	pending.Endpoint, pending.Body, pending.FetchId, pending.FetchTimeout = row.Endpoint, row.Body, row.FetchId, row.FetchTimeout
	fetch := row.Fetch
	pending.Claimed, pending.Fetch = row.IsClaimed, &enginepb.FetchState{
		FirstSendTime: fetch.FirstSendTime, RetryTime: fetch.RetryTime, DecodesReply: fetch.DecodesReply,
		MayBeProcessed: fetch.GetMayBeProcessed(), HasFailed: fetch.HasFailed, IsReadOnly: fetch.IsReadOnly, WasIdempotent: fetch.WasIdempotent,
		SendCallId: fetch.SendCallId, KeyHasDigest: fetch.KeyHasDigest, KeyReplacementCount: fetch.KeyReplacementCount,
		FailureCount: fetch.FailureCount, FailureHttpStatus: fetch.FailureHttpStatus,
	}
	if reply := fetch.UnverifiedReply; reply != nil {
		pending.Fetch.UnverifiedReply = &enginepb.UnverifiedReply{HttpStatus: reply.HttpStatus, Body: reply.Body, Signature: reply.Signature, SignedBody: reply.SignedBody, Headers: reply.Headers}
	}
	if hold := fetch.Hold; hold != nil {
		pending.Fetch.Hold = &enginepb.RequestHold{HttpStatus: hold.HttpStatus, Detail: hold.Detail, IsFromRestore: hold.IsFromRestore, DeadlineDelay: hold.DeadlineDelay, AwaitsConfirmation: hold.AwaitsConfirmation}
	}
}
