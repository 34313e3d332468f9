package engine

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
)

func (e *exporter) addTransaction(t *Transaction) {
	if !t.CanMigrate() || len(t.Ending.GetAwaited()) > 0 {
		e.recordError(fmt.Errorf("transaction %q has the phase %v, expected a settled one", t.Id, t.Phase))
	}
	row := &exportpb.Transaction{
		Number: t.Number, Id: t.Id, Program: t.Program, Deployment: t.Deployment, Input: t.Input, Record: t.Record,
		StartTime: t.StartTime, Deadline: t.getDeadline(), DeadlineMonotonicTime: e.getMonotonicTime(timerDeadline, 0, t.Number),
		Holds: e.exportHolds(&t.local), Participants: slices.Clone(t.Participants), OperationCount: t.OperationCount,
		StartDigest: t.StartDigest, UsesFetchIds: t.UsesFetchIds, HasDefaultDeadline: t.HasDefaultDeadline, IsRunnable: t.Runnable,
		CancellationCount: t.CancellationCount, CancellationHash: t.CancellationHash, CancellationDisabled: t.CancellationDisabled,
		RejectedOperations: t.RejectedOperations, TopicCursors: t.TopicCursors, RecentRejections: t.RecentRejections,
		MigrationSequences: t.MigrationSequences,
		ForbidsAbort:       t.ForbidsAbort, SentRequests: t.SentRequests, MissedDeadline: t.MissedDeadline,
		FollowUp: exportStart(t.FollowUp), ParentAbort: t.ParentAbort, HasLocked: t.DeadlockCheck != nil,
	}
	if t.Cancellation.GetIsRequested() {
		row.CancellationRequestTime = t.Cancellation.StartTime
	}
	if ending := t.Ending; t.IsHeld() {
		row.IsHeldAfterPanic, row.PanicDiagnostic, row.MayHaveReadDamagedKey = true, ending.Diagnostic, ending.IsQuarantined
		row.HoldCode, row.HoldMessage = ending.HoldCause.GetCode(), ending.HoldCause.GetMessage()
		row.HasReturned, row.CancelledOperations = ending.HasReturned, ending.CancelledOperations
	}
	byteCount := len(t.Input) + len(t.Record) + exportRowBytes*len(row.Holds)
	for _, pending := range t.Pending {
		if (pending.Kind == operationReserve || pending.Kind == operationRead) && !t.awaitsQuarantinedKey(pending) {
			e.recordError(fmt.Errorf("operation %d of transaction %q awaits an answer, expected a settled one", pending.Id, t.Id))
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
	for _, r := range t.QuarantinedRequests {
		row.QuarantinedRequests = append(row.QuarantinedRequests, &exportpb.QuarantinedRequest{
			Operation: r.Operation, Address: r.Address, Amount: r.Amount, IsExclusive: r.IsExclusive, Timeout: r.Timeout,
		})
	}
	addRow(e, &e.batch.Transactions, row, byteCount)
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

// exportStart returns nil for nil.
func exportStart(start *enginepb.Start) *exportpb.ScheduledStart {
	if start == nil {
		return nil
	}
	return &exportpb.ScheduledStart{Id: start.Id, Program: start.Program, Input: start.Input, Duration: start.Duration, Deployment: start.Deployment}
}
