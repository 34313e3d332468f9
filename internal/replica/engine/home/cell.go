package home

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// The flags of a transaction.
const (
	transactionIsRunnable = 1 << iota
	transactionHasCancellationDisabled
	transactionHasEnding
	// transactionHasExtension announces an enginepb.Transaction with the fields that are usually absent.
	transactionHasExtension
	transactionUsesFetchIDs
	transactionHasDefaultDeadline
	transactionHasStartDigest
	transactionHasUnconsumedAnswers
)

// The flags of a pending operation.
const (
	pendingIsClaimed = 1 << iota
	pendingHasRequest
	pendingHasFetchState
	pendingHasFetchID
	pendingHasFetchTimeout
)

// The flags of a pending operation's timeout.
const (
	timeoutIsFixed = 1 << iota
	timeoutIsSoleSleep
	timeoutHasMargin
)

// AppendCell writes a header of fixed size, the transaction, and then what it holds and waits for in this group.
func (t *Transaction) AppendCell(buffer []byte) []byte {
	hasExtension := len(t.StoppedTimers)+len(t.RejectedOperations)+len(t.DeadlineExtensions) > 0 ||
		len(t.CancelledFetches)+len(t.UnconfirmedReceipts) > 0
	hasExtension = hasExtension || t.ForbidsAbort || t.Cancellation != nil || t.MissedDeadline != 0 || t.FollowUp != nil || t.ScanNumber != 0 ||
		t.RetentionStartTime != 0 || t.RetentionEndTime != 0 || t.AncestorStartTime != 0 || len(t.FollowUpReservations) > 0 ||
		len(t.SentRequests)+len(t.ParentAbort)+len(t.Annotations)+len(t.UnreleasedGroups)+len(t.PendingReleases) > 0 || t.AwaitsArchivedAbort
	hasExtension = hasExtension || t.UndoneAbortBackupId != ""
	hasExtension = hasExtension || len(t.TopicCursors)+len(t.RecentRejections)+len(t.MigrationSequences) > 0
	flags := tables.EncodeFlag(transactionIsRunnable, t.Runnable) |
		tables.EncodeFlag(transactionHasCancellationDisabled, t.CancellationDisabled) |
		tables.EncodeFlag(transactionUsesFetchIDs, t.UsesFetchIds) |
		tables.EncodeFlag(transactionHasDefaultDeadline, t.HasDefaultDeadline) |
		tables.EncodeFlag(transactionHasStartDigest, t.StartDigest != 0) |
		tables.EncodeFlag(transactionHasUnconsumedAnswers, t.UnconsumedAnswerCount != 0) |
		tables.EncodeFlag(transactionHasEnding, t.Ending != nil) |
		tables.EncodeFlag(transactionHasExtension, hasExtension)
	buffer = tables.AppendWord(tables.AppendWord(append(buffer, flags, byte(t.Phase)), t.StartTime), t.Duration)
	buffer = tables.AppendBytes(tables.AppendBytes(buffer, t.Id), t.Program)
	buffer = tables.AppendBytes(tables.AppendBytes(buffer, t.Input), t.Record)
	buffer = tables.AppendBytes(buffer, t.ChoiceTimes)
	buffer = tables.AppendNumber(tables.AppendNumber(buffer, t.Deployment), t.OperationCount)
	buffer = tables.AppendNumber(tables.AppendNumber(buffer, t.CancellationCount), t.CancellationHash)
	buffer = tables.AppendBytes(append(buffer, tables.EncodeFlag(1, t.NeedsPrepare)), t.RemoteReservations)
	buffer = tables.AppendNumber(tables.AppendNumbers(buffer, t.Participants), len(t.Pending))
	for _, pending := range t.Pending {
		buffer = appendPending(buffer, pending)
	}
	if t.StartDigest != 0 {
		buffer = tables.AppendNumber(buffer, t.StartDigest)
	}
	if t.UnconsumedAnswerCount != 0 {
		buffer = tables.AppendNumber(buffer, t.UnconsumedAnswerCount)
	}
	if t.Ending != nil {
		buffer = tables.AppendMessage(buffer, t.Ending)
	}
	if hasExtension {
		buffer = tables.AppendMessage(buffer, &enginepb.Transaction{
			TopicCursors: t.TopicCursors, RecentRejections: t.RecentRejections, MigrationSequences: t.MigrationSequences,
			StoppedTimers: t.StoppedTimers, RejectedOperations: t.RejectedOperations,
			FollowUpReservations: t.FollowUpReservations, ScanNumber: t.ScanNumber, UnreleasedGroups: t.UnreleasedGroups,
			RetentionStartTime: t.RetentionStartTime, RetentionEndTime: t.RetentionEndTime, AncestorStartTime: t.AncestorStartTime,
			CancelledFetches: t.CancelledFetches, Annotations: t.Annotations, AwaitsArchivedAbort: t.AwaitsArchivedAbort,
			DeadlineExtensions: t.DeadlineExtensions, UnconfirmedReceipts: t.UnconfirmedReceipts, PendingReleases: t.PendingReleases,
			ForbidsAbort: t.ForbidsAbort, Cancellation: t.Cancellation, SentRequests: t.SentRequests, UndoneAbortBackupId: t.UndoneAbortBackupId,
			MissedDeadline: t.MissedDeadline, FollowUp: t.FollowUp, ParentAbort: t.ParentAbort,
		})
	}
	return t.local.AppendFields(tables.AppendNumber(buffer, t.local.Home))
}

// DecodeCell lets a tables.RecordTable store the record.
func (t *Transaction) DecodeCell(content []byte) {
	r := &tables.CellReader{Content: content}
	flags := r.ReadUint8()
	t.Runnable = flags&transactionIsRunnable != 0
	t.CancellationDisabled = flags&transactionHasCancellationDisabled != 0
	t.UsesFetchIds = flags&transactionUsesFetchIDs != 0
	t.HasDefaultDeadline = flags&transactionHasDefaultDeadline != 0
	t.Phase, t.StartTime, t.Duration = enginepb.Phase(r.ReadUint8()), int64(r.ReadWord()), int64(r.ReadWord())
	t.Id, t.Program, t.Input, t.Record = r.ReadString(), r.ReadString(), r.ReadBytes(), r.ReadBytes()
	t.ChoiceTimes = r.ReadBytes()
	t.Deployment, t.OperationCount = r.ReadUint32(), r.ReadUint32()
	t.CancellationCount, t.CancellationHash = r.ReadUint32(), r.ReadNumber()
	t.NeedsPrepare, t.RemoteReservations = r.ReadUint8() != 0, r.ReadBytes()
	t.Participants = r.ReadNumbers(t.Participants)
	for range r.ReadNumber() {
		pending := t.allocatePending()
		readPending(r, pending)
		t.Pending = append(t.Pending, pending)
	}
	if flags&transactionHasStartDigest != 0 {
		t.StartDigest = r.ReadNumber()
	}
	if flags&transactionHasUnconsumedAnswers != 0 {
		t.UnconsumedAnswerCount = r.ReadUint32()
	}
	if flags&transactionHasEnding != 0 {
		t.Ending = t.resetEnding()
		tables.DecodeMessage(r.ReadBytes(), t.Ending)
	}
	if flags&transactionHasExtension != 0 {
		extension := tables.ReadMessage[enginepb.Transaction](r)
		t.ForbidsAbort, t.Cancellation, t.SentRequests = extension.ForbidsAbort, extension.Cancellation, extension.SentRequests
		t.UndoneAbortBackupId = extension.UndoneAbortBackupId
		t.MissedDeadline, t.FollowUp, t.ParentAbort = extension.MissedDeadline, extension.FollowUp, extension.ParentAbort
		t.TopicCursors, t.RecentRejections, t.Annotations = extension.TopicCursors, extension.RecentRejections, extension.Annotations
		t.MigrationSequences, t.PendingReleases = extension.MigrationSequences, extension.PendingReleases
		t.StoppedTimers, t.RejectedOperations, t.UnreleasedGroups = extension.StoppedTimers, extension.RejectedOperations, extension.UnreleasedGroups
		t.RetentionStartTime, t.RetentionEndTime, t.AncestorStartTime = extension.RetentionStartTime, extension.RetentionEndTime, extension.AncestorStartTime
		t.DeadlineExtensions, t.ScanNumber, t.FollowUpReservations = extension.DeadlineExtensions, extension.ScanNumber, extension.FollowUpReservations
		t.CancelledFetches, t.UnconfirmedReceipts, t.AwaitsArchivedAbort = extension.CancelledFetches, extension.UnconfirmedReceipts, extension.AwaitsArchivedAbort
	}
	t.local.Home = int(r.ReadNumber())
	t.local.ReadFields(r)
	t.stored = t.getSummary()
}

// cellHeaderBytes is the size of the flags, the phase, the start time and the duration.
const cellHeaderBytes = 18

// readPhaseAndDeadline returns Phase and the result of GetDeadline from the header of a cell.
func readPhaseAndDeadline(content []byte) (enginepb.Phase, int64) {
	r := &tables.CellReader{Content: content}
	_ = r.ReadUint8() // The flags.
	return enginepb.Phase(r.ReadUint8()), int64(r.ReadWord()) + int64(r.ReadWord())
}

// readTransactionID returns the first field behind the header of a cell.
func readTransactionID(content []byte) string {
	return (&tables.CellReader{Content: content, Offset: cellHeaderBytes}).ReadString()
}

// FindBodies locates the input and the choice record in a cell. The index of later stages reads the marker of a record, so
// a record that has one is no body.
func (*Transaction) FindBodies(content []byte) tables.Bodies {
	r := &tables.CellReader{Content: content, Offset: cellHeaderBytes}
	_, _ = r.ReadBytes(), r.ReadBytes() // The ID and the program.
	input, record := r.ReadBodyRange(), r.ReadBodyRange()
	if progress.FindStageStart(content[record.Start:record.End]) != nil {
		return tables.Bodies{input}
	}
	return tables.Bodies{input, record}
}

func appendPending(buffer []byte, pending *enginepb.PendingOperation) []byte {
	hasRequest := len(pending.Endpoint)+len(pending.Body) > 0
	buffer = append(buffer, tables.EncodeFlag(pendingIsClaimed, pending.Claimed)|tables.EncodeFlag(pendingHasRequest, hasRequest)|
		tables.EncodeFlag(pendingHasFetchState, pending.Fetch != nil)|tables.EncodeFlag(pendingHasFetchID, pending.FetchId != 0)|
		tables.EncodeFlag(pendingHasFetchTimeout, pending.FetchTimeout != 0))
	buffer = tables.AppendWord(tables.AppendNumber(tables.AppendNumber(buffer, pending.Id), pending.Kind), pending.Digest)
	buffer = tables.AppendNumber(buffer, pending.TimeoutTime)
	timeoutFlags := tables.EncodeFlag(timeoutIsFixed, pending.HasFixedTimeout) | tables.EncodeFlag(timeoutIsSoleSleep, pending.IsSoleSleep) |
		tables.EncodeFlag(timeoutHasMargin, pending.MonotonicTimeoutTime != 0)
	buffer = append(buffer, timeoutFlags)
	if pending.MonotonicTimeoutTime != 0 {
		buffer = tables.AppendNumber(buffer, pending.MonotonicTimeoutTime)
	}
	buffer = tables.AppendNumbers(buffer, pending.Groups)
	if hasRequest {
		buffer = tables.AppendBytes(tables.AppendBytes(buffer, pending.Endpoint), pending.Body)
	}
	if pending.Fetch != nil {
		buffer = tables.AppendMessage(buffer, pending.Fetch)
	}
	if pending.FetchId != 0 {
		buffer = tables.AppendWord(buffer, pending.FetchId)
	}
	if pending.FetchTimeout != 0 {
		buffer = tables.AppendNumber(buffer, pending.FetchTimeout)
	}
	return buffer
}

func readPending(r *tables.CellReader, pending *enginepb.PendingOperation) {
	flags := r.ReadUint8()
	pending.Claimed = flags&pendingIsClaimed != 0
	pending.Id, pending.Kind, pending.Digest = r.ReadUint32(), programpb.OperationKind(r.ReadNumber()), r.ReadWord()
	pending.TimeoutTime = r.ReadInt64()
	timeoutFlags := r.ReadUint8()
	pending.HasFixedTimeout, pending.IsSoleSleep = timeoutFlags&timeoutIsFixed != 0, timeoutFlags&timeoutIsSoleSleep != 0
	if timeoutFlags&timeoutHasMargin != 0 {
		pending.MonotonicTimeoutTime = r.ReadInt64()
	}
	pending.Groups = r.ReadNumbers(pending.Groups)
	if flags&pendingHasRequest != 0 {
		pending.Endpoint, pending.Body = r.ReadString(), r.ReadBytes()
	}
	if flags&pendingHasFetchState != 0 {
		pending.Fetch = tables.ReadMessage[enginepb.FetchState](r)
	}
	if flags&pendingHasFetchID != 0 {
		pending.FetchId = r.ReadWord()
	}
	if flags&pendingHasFetchTimeout != 0 {
		pending.FetchTimeout = r.ReadInt64()
	}
}
