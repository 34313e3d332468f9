package home

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// ExportTransactions adds the open transactions with their holds. Of a transaction in another shard, it adds only the holds.
func (s *State) ExportTransactions(e *core.Exporter) {
	var otherNumbers []uint64
	s.transactions.ScanShards(e.ListShards(), func(t *Transaction) {
		if e.IncludesShard(keyspace.GetTransactionShard(t.Id)) {
			s.exportTransaction(e, t)
		} else {
			otherNumbers = append(otherNumbers, t.Number)
		}
	})
	for _, number := range otherNumbers {
		s.holds.ExportParticipation(e, s.PeekParticipation(number))
	}
}

func (s *State) exportTransaction(e *core.Exporter, t *Transaction) {
	if !t.CanMigrate() || len(t.Ending.GetAwaited()) > 0 {
		e.RecordError(fmt.Errorf("transaction %q has the phase %v, expected a settled one", t.Id, t.Phase))
	}
	row := &exportpb.Transaction{
		Number: t.Number, Id: t.Id, Program: t.Program, Deployment: t.Deployment, Input: t.Input, Record: t.Record, ChoiceTimes: t.ChoiceTimes,
		StartTime: t.StartTime, Deadline: t.GetDeadline(), DeadlineMonotonicTime: s.timers.GetMonotonicTime(timers.Deadline, 0, t.Number),
		Holds: s.holds.ExportHolds(&t.local, holds.ShardFilter{IncludesShard: e.IncludesShard, IncludesTransaction: true}), Participants: slices.Clone(t.Participants), OperationCount: t.OperationCount,
		StartDigest: t.StartDigest, UsesFetchIds: t.UsesFetchIds, HasDefaultDeadline: t.HasDefaultDeadline, IsRunnable: t.Runnable,
		CancellationCount: t.CancellationCount, CancellationHash: t.CancellationHash, CancellationDisabled: t.CancellationDisabled,
		RejectedOperations: t.RejectedOperations, TopicCursors: t.TopicCursors, RecentRejections: t.RecentRejections,
		MigrationSequences: t.MigrationSequences, AncestorStartTime: t.AncestorStartTime, UnconsumedAnswerCount: t.UnconsumedAnswerCount,
		RetentionStartTime: t.RetentionStartTime, RetentionEndTime: t.RetentionEndTime,
		ForbidsAbort: t.ForbidsAbort, SentRequests: t.SentRequests, MissedDeadline: t.MissedDeadline,
		FollowUp: core.ExportStart(t.FollowUp), FollowUpReservations: t.FollowUpReservations, ParentAbort: t.ParentAbort, Annotations: t.Annotations,
		Cancellation: exportCancellation(t.Cancellation), UndoneAbortBackupId: t.UndoneAbortBackupId,
	}
	if ending := t.Ending; t.IsHeld() {
		row.IsHeldAfterPanic, row.PanicDiagnostic, row.AwaitsConfirmation = true, ending.Diagnostic, ending.AwaitsConfirmation
		row.DeadlineDelay = ending.DeadlineDelay
		row.HoldCode, row.HoldMessage = ending.HoldCause.GetCode(), ending.HoldCause.GetMessage()
		row.HasReturned, row.CancelledOperations = ending.HasReturned, ending.CancelledOperations
	}
	byteCount := len(t.Input) + len(t.Record) + len(t.Annotations) + core.ExportRowBytes*len(row.Holds)
	for _, pending := range t.Pending {
		if e.Shards == nil && (pending.Kind == progress.OperationReserve || pending.Kind == progress.OperationRead) {
			e.RecordError(fmt.Errorf("operation %d of transaction %q awaits an answer, expected a settled one", pending.Id, t.Id))
		}
		row.Pending, byteCount = append(row.Pending, exportPending(pending)), byteCount+len(pending.Body)
	}
	for _, cancelled := range t.CancelledFetches {
		row.CancelledFetches = append(row.CancelledFetches, exportPending(cancelled))
	}
	for _, stopped := range t.StoppedTimers {
		row.StoppedTimers = append(row.StoppedTimers, &exportpb.StoppedTimer{
			Operation: stopped.Operation, TimeoutTime: stopped.TimeoutTime, TimeoutMonotonicTime: stopped.MonotonicTime,
		})
	}
	for _, receipt := range t.UnconfirmedReceipts {
		row.UnconfirmedReceipts = append(row.UnconfirmedReceipts, &exportpb.UnconfirmedReceipt{Operation: receipt.Operation, Owner: receipt.Owner})
	}
	core.AddRow(e, &e.Batch.Transactions, row, byteCount)
}

func exportPending(pending *enginepb.PendingOperation) *exportpb.PendingOperation {
	return &exportpb.PendingOperation{
		Id: pending.Id, Kind: uint32(pending.Kind), Digest: pending.Digest, Groups: slices.Clone(pending.Groups),
		TimeoutTime: pending.TimeoutTime, TimeoutMonotonicTime: pending.MonotonicTimeoutTime,
		HasFixedTimeout: pending.HasFixedTimeout, IsSoleSleep: pending.IsSoleSleep,
		Endpoint: pending.Endpoint, Body: pending.Body, FetchId: pending.FetchId, FetchTimeout: pending.FetchTimeout,
		IsClaimed: pending.Claimed, Fetch: exportFetchState(pending.Fetch),
	}
}

// exportFetchState returns nil for nil.
func exportFetchState(state *enginepb.FetchState) *exportpb.FetchState {
	if state == nil {
		return nil
	}
	row := &exportpb.FetchState{
		FirstSendTime: state.FirstSendTime, RetryTime: state.RetryTime, DecodesReply: state.DecodesReply,
		MayBeProcessed: new(state.MayBeProcessed), IsReadOnly: state.IsReadOnly, HasFailed: state.HasFailed,
		WasIdempotent: state.WasIdempotent, SendCallId: state.SendCallId, KeyHasDigest: state.KeyHasDigest,
		KeyReplacementCount: state.KeyReplacementCount, FailureCount: state.FailureCount, FailureHttpStatus: state.FailureHttpStatus,
	}
	if reply := state.UnverifiedReply; reply != nil {
		row.UnverifiedReply = &exportpb.UnverifiedReply{HttpStatus: reply.HttpStatus, Body: reply.Body, Signature: reply.Signature, SignedBody: reply.SignedBody, Headers: reply.Headers}
	}
	if hold := state.Hold; hold != nil {
		row.Hold = &exportpb.RequestHold{HttpStatus: hold.HttpStatus, Detail: hold.Detail, IsFromRestore: hold.IsFromRestore, DeadlineDelay: hold.DeadlineDelay, AwaitsConfirmation: hold.AwaitsConfirmation}
	}
	return row
}
