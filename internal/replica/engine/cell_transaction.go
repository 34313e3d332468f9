package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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

// appendCell writes a header of fixed size, the transaction, and then what it holds and waits for in this group.
func (t *Transaction) appendCell(buffer []byte) []byte {
	hasExtension := len(t.StoppedTimers)+len(t.RejectedOperations)+len(t.DeadlineExtensions) > 0 || t.DeadlockCheck != nil ||
		len(t.CancelledFetches)+len(t.UnconfirmedReceipts) > 0
	hasExtension = hasExtension || t.ForbidsAbort || t.Cancellation != nil || t.MissedDeadline != 0 || t.FollowUp != nil ||
		len(t.SentRequests)+len(t.ParentAbort) > 0
	hasExtension = hasExtension || len(t.TopicCursors)+len(t.RecentRejections)+len(t.QuarantinedRequests)+len(t.MigrationSequences) > 0
	flags := encodeFlag(transactionIsRunnable, t.Runnable) |
		encodeFlag(transactionHasCancellationDisabled, t.CancellationDisabled) |
		encodeFlag(transactionUsesFetchIDs, t.UsesFetchIds) |
		encodeFlag(transactionHasDefaultDeadline, t.HasDefaultDeadline) |
		encodeFlag(transactionHasStartDigest, t.StartDigest != 0) |
		encodeFlag(transactionHasEnding, t.Ending != nil) |
		encodeFlag(transactionHasExtension, hasExtension)
	buffer = appendWord(appendWord(append(buffer, flags, byte(t.Phase)), t.StartTime), t.Duration)
	buffer = appendBytes(appendBytes(buffer, t.Id), t.Program)
	buffer = appendBytes(appendBytes(buffer, t.Input), t.Record)
	buffer = appendNumber(appendNumber(buffer, t.Deployment), t.OperationCount)
	buffer = appendNumber(appendNumber(buffer, t.CancellationCount), t.CancellationHash)
	buffer = appendNumber(appendNumbers(buffer, t.Participants), len(t.Pending))
	for _, pending := range t.Pending {
		buffer = appendPending(buffer, pending)
	}
	if t.StartDigest != 0 {
		buffer = appendNumber(buffer, t.StartDigest)
	}
	if t.Ending != nil {
		buffer = appendMessage(buffer, t.Ending)
	}
	if hasExtension {
		buffer = appendMessage(buffer, &enginepb.Transaction{
			TopicCursors: t.TopicCursors, RecentRejections: t.RecentRejections, MigrationSequences: t.MigrationSequences,
			StoppedTimers: t.StoppedTimers, RejectedOperations: t.RejectedOperations, DeadlockCheck: t.DeadlockCheck,
			CancelledFetches:   t.CancelledFetches,
			DeadlineExtensions: t.DeadlineExtensions, UnconfirmedReceipts: t.UnconfirmedReceipts,
			ForbidsAbort: t.ForbidsAbort, Cancellation: t.Cancellation, SentRequests: t.SentRequests,
			MissedDeadline: t.MissedDeadline, FollowUp: t.FollowUp, ParentAbort: t.ParentAbort, QuarantinedRequests: t.QuarantinedRequests,
		})
	}
	return t.local.appendFields(appendNumber(buffer, t.local.home))
}

func (t *Transaction) decodeCell(content []byte) {
	r := &cellReader{content: content}
	flags := r.readByte()
	t.Runnable = flags&transactionIsRunnable != 0
	t.CancellationDisabled = flags&transactionHasCancellationDisabled != 0
	t.UsesFetchIds = flags&transactionUsesFetchIDs != 0
	t.HasDefaultDeadline = flags&transactionHasDefaultDeadline != 0
	t.Phase, t.StartTime, t.Duration = enginepb.Phase(r.readByte()), int64(r.readWord()), int64(r.readWord())
	t.Id, t.Program, t.Input, t.Record = r.readString(), r.readString(), r.readBytes(), r.readBytes()
	t.Deployment, t.OperationCount = r.readUint32(), r.readUint32()
	t.CancellationCount, t.CancellationHash = r.readUint32(), r.readNumber()
	t.Participants = r.readNumbers(t.Participants)
	for range r.readNumber() {
		pending := t.allocatePending()
		readPending(r, pending)
		t.Pending = append(t.Pending, pending)
	}
	if flags&transactionHasStartDigest != 0 {
		t.StartDigest = r.readNumber()
	}
	if flags&transactionHasEnding != 0 {
		t.Ending = t.resetEnding()
		decodeMessage(r.readBytes(), t.Ending)
	}
	if flags&transactionHasExtension != 0 {
		extension := readMessage[enginepb.Transaction](r)
		t.ForbidsAbort, t.Cancellation, t.SentRequests = extension.ForbidsAbort, extension.Cancellation, extension.SentRequests
		t.MissedDeadline, t.FollowUp, t.ParentAbort = extension.MissedDeadline, extension.FollowUp, extension.ParentAbort
		t.TopicCursors, t.RecentRejections = extension.TopicCursors, extension.RecentRejections
		t.QuarantinedRequests, t.MigrationSequences = extension.QuarantinedRequests, extension.MigrationSequences
		t.StoppedTimers, t.RejectedOperations = extension.StoppedTimers, extension.RejectedOperations
		t.DeadlockCheck, t.DeadlineExtensions = extension.DeadlockCheck, extension.DeadlineExtensions
		t.CancelledFetches, t.UnconfirmedReceipts = extension.CancelledFetches, extension.UnconfirmedReceipts
	}
	t.local.home = int(r.readNumber())
	t.local.readFields(r)
	t.stored = t.getSummary()
}

// readTransactionID returns the first field behind the header of a cell.
func readTransactionID(content []byte) string {
	const headerBytes = 18
	return (&cellReader{content, headerBytes}).readString()
}

func appendPending(buffer []byte, pending *enginepb.PendingOperation) []byte {
	hasRequest := len(pending.Endpoint)+len(pending.Body) > 0
	buffer = append(buffer, encodeFlag(pendingIsClaimed, pending.Claimed)|encodeFlag(pendingHasRequest, hasRequest)|
		encodeFlag(pendingHasFetchState, pending.Fetch != nil)|encodeFlag(pendingHasFetchID, pending.FetchId != 0)|
		encodeFlag(pendingHasFetchTimeout, pending.FetchTimeout != 0))
	buffer = appendWord(appendNumber(appendNumber(buffer, pending.Id), pending.Kind), pending.Digest)
	buffer = appendNumber(buffer, pending.TimeoutTime)
	timeoutFlags := encodeFlag(timeoutIsFixed, pending.HasFixedTimeout) | encodeFlag(timeoutIsSoleSleep, pending.IsSoleSleep) |
		encodeFlag(timeoutHasMargin, pending.MonotonicTimeoutTime != 0)
	buffer = append(buffer, timeoutFlags)
	if pending.MonotonicTimeoutTime != 0 {
		buffer = appendNumber(buffer, pending.MonotonicTimeoutTime)
	}
	buffer = appendNumbers(buffer, pending.Groups)
	if hasRequest {
		buffer = appendBytes(appendBytes(buffer, pending.Endpoint), pending.Body)
	}
	if pending.Fetch != nil {
		buffer = appendMessage(buffer, pending.Fetch)
	}
	if pending.FetchId != 0 {
		buffer = appendWord(buffer, pending.FetchId)
	}
	if pending.FetchTimeout != 0 {
		buffer = appendNumber(buffer, pending.FetchTimeout)
	}
	return buffer
}

func readPending(r *cellReader, pending *enginepb.PendingOperation) {
	flags := r.readByte()
	pending.Claimed = flags&pendingIsClaimed != 0
	pending.Id, pending.Kind, pending.Digest = r.readUint32(), programpb.OperationKind(r.readNumber()), r.readWord()
	pending.TimeoutTime = r.readInt64()
	timeoutFlags := r.readByte()
	pending.HasFixedTimeout, pending.IsSoleSleep = timeoutFlags&timeoutIsFixed != 0, timeoutFlags&timeoutIsSoleSleep != 0
	if timeoutFlags&timeoutHasMargin != 0 {
		pending.MonotonicTimeoutTime = r.readInt64()
	}
	pending.Groups = r.readNumbers(pending.Groups)
	if flags&pendingHasRequest != 0 {
		pending.Endpoint, pending.Body = r.readString(), r.readBytes()
	}
	if flags&pendingHasFetchState != 0 {
		pending.Fetch = readMessage[enginepb.FetchState](r)
	}
	if flags&pendingHasFetchID != 0 {
		pending.FetchId = r.readWord()
	}
	if flags&pendingHasFetchTimeout != 0 {
		pending.FetchTimeout = r.readInt64()
	}
}
