package engine

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/lock"
	"github.com/gendry-freight/reprise/internal/replica/engine/participant"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// GetTime returns the time of the last entry, in microseconds since the Unix epoch.
func (s *State) GetTime() int64 { return s.shared.Root.Time }

// GetClock returns the hybrid logical clock. Every later prepare or decision to commit has a higher timestamp.
func (s *State) GetClock() int64 { return s.shared.Root.Clock }

// GetHistoryPosition returns the sequence and the hash of the last history block.
func (s *State) GetHistoryPosition() (sequence, hash uint64) {
	return s.shared.Root.HistorySequence, s.shared.Root.HistoryHash
}

// Usage is the size of the state. Except for OpenTransactionCount and OutboxBytes, it omits the changes
// that are only in a cache; there are none after GetHash.
type Usage struct {
	OpenTransactionCount int
	// ParticipationCount counts the transactions of any group that hold or wait for keys of this one, and
	// LeaderWorkCount those that wait for a step, a fetch or a decision.
	ParticipationCount, LeaderWorkCount int
	// RecordBytes is the size of the records of all tables, including MessageBytes and OutboxBytes.
	RecordBytes, MessageBytes, OutboxBytes int
	MessageCount                           int
	DeferredAnswerCount                    int
	// ChildStartCount counts the starts that programs have requested, and that are not yet open.
	ChildStartCount int
	// DiskBytes and MessageDiskBytes are the parts of RecordBytes and MessageBytes that this replica does not have in memory.
	DiskBytes, MessageDiskBytes int
}

// GetUsage returns the size of the state.
func (s *State) GetUsage() Usage {
	_, diskBytes := s.cells.GetDiskUsage()
	return Usage{
		OpenTransactionCount: s.home.GetOpenTransactionCount(),
		ParticipationCount:   s.holds.GetParticipationCount() + s.home.GetParticipationCount(),
		LeaderWorkCount:      s.home.GetLeaderWorkCount() + s.children.GetLeaderWorkCount(),
		DeferredAnswerCount:  s.holds.GetDeferredAnswerCount(),
		ChildStartCount:      s.children.GetLeaderWorkCount(),
		MessageBytes:         s.channel.GetMessageBytes(),
		RecordBytes:          s.registry.GetLiveByteCount(),
		OutboxBytes:          s.exchange.GetOutboxBytes(),
		MessageCount:         s.channel.GetMessageCount(),
		DiskBytes:            diskBytes,
		MessageDiskBytes:     s.channel.GetMessageDiskBytes(),
	}
}

// GetLastVersion2HistorySequence returns the last block of the history that precedes format version 3.
func (s *State) GetLastVersion2HistorySequence() uint64 {
	return s.shared.Root.LastVersion2HistorySequence
}

// RefusesShards reports whether the last entry has refuses_shards for group.
func (s *State) RefusesShards(group int) bool { return s.shared.GetGroupLimit(group).RefusesShards }

// HasBacklog reports whether a task waits for Entry.BacklogAllowance.
func (s *State) HasBacklog() bool { return s.tasks.HasTasks(tasks.Backlog) }

// ListLeaderWork returns the numbers of the transactions that wait for a step, a fetch or a decision, and
// the sequences of the scheduled starts.
func (s *State) ListLeaderWork() (transactions, scheduledStarts []uint64) {
	return s.home.ListTransactionWork(0, math.MaxInt), s.children.ListScheduledStarts()
}

// GetValue returns the committed value of a counter or map entry, or nil.
func (s *State) GetValue(address []byte) []byte { return s.accounts.GetValue(address) }

// GetTentativeAmounts returns the amounts of one address.
func (s *State) GetTentativeAmounts(address []byte) accounts.TentativeAmounts {
	return s.accounts.GetTentativeAmounts(address)
}

// ScanTentativeAddresses returns the addresses with the given prefix whose amounts are not zero, from part on; see
// memory.Table.ScanPart. It stops after the part in which it has visited visitLimit addresses.
func (s *State) ScanTentativeAddresses(prefix []byte, part, visitLimit int) (addresses [][]byte, nextPart int) {
	return s.accounts.ScanTentativeAddresses(prefix, part, visitLimit)
}

// IsQuiesced is [core.Shared.IsQuiesced].
func (s *State) IsQuiesced() bool { return s.shared.IsQuiesced() }

// GetTimerLag is [core.Shared.GetTimerLag].
func (s *State) GetTimerLag() int64 { return s.shared.GetTimerLag() }

// GetDeduplicationTimeLimit is [core.Shared.GetDeduplicationTimeLimit].
func (s *State) GetDeduplicationTimeLimit() int64 { return s.shared.GetDeduplicationTimeLimit() }

// GetReceiptTimeLimit returns the latest time by which message IDs may be expired. An overdue timer may yet extend a TTL.
func (s *State) GetReceiptTimeLimit() int64 {
	limit, margin := min(s.shared.GetDeduplicationTimeLimit(), s.timers.GetFirstTTLTime()), limits.DeduplicationMargin.Microseconds()
	// The margin after a TTL is real time, also while the timer clock catches up.
	if earlier := s.GetTime() - margin; s.shared.ConvertLogTime(earlier) < earlier {
		limit = min(limit, s.shared.ConvertLogTime(earlier)+margin)
	}
	return limit
}

// HasDueTimer reports whether an entry with the given time would use its ControlAllowance.
func (s *State) HasDueTimer(entryTime int64) bool { return s.GetNextTimerTime() <= entryTime }

// GetNextTimerTime is [timers.State.GetNextTimerTime], for which a control task or a deferred chunk counts as a due timer.
func (s *State) GetNextTimerTime() int64 {
	if s.tasks.HasTasks(tasks.Control) || s.exchange.HasDeferredChunks() {
		return min(s.GetTime(), s.timers.GetNextTimerTime())
	}
	return s.timers.GetNextTimerTime()
}

// GetMonotonicTimerDelay is [timers.State.GetMonotonicTimerDelay].
func (s *State) GetMonotonicTimerDelay() int64 { return s.timers.GetMonotonicTimerDelay() }

// GetStream is [exchange.State.GetStream].
func (s *State) GetStream(group int) *enginepb.Stream { return s.exchange.GetStream(group) }

// GetLastHandled is [exchange.State.GetLastHandled].
func (s *State) GetLastHandled(group int) uint64 { return s.exchange.GetLastHandled(group) }

// GetChunk is [exchange.State.GetChunk].
func (s *State) GetChunk(group int, sequence uint64) []byte {
	return s.exchange.GetChunk(group, sequence)
}

// FindRoute is [catalog.State.FindRoute].
func (s *State) FindRoute(kind programpb.TaskKind, name string) uint32 {
	return s.catalog.FindRoute(kind, name)
}

// GetDeployments is [catalog.State.GetDeployments].
func (s *State) GetDeployments() []*enginepb.Deployment { return s.catalog.GetDeployments() }

// GetMapFields is [catalog.State.GetMapFields].
func (s *State) GetMapFields() []*programpb.MapSchema { return s.catalog.GetMapFields() }

// GetDeployment is [catalog.State.GetDeployment].
func (s *State) GetDeployment(number uint32) *enginepb.Deployment {
	return s.catalog.GetDeployment(number)
}

// FindDeployment is [catalog.State.FindDeployment].
func (s *State) FindDeployment(digest []byte) uint32 { return s.catalog.FindDeployment(digest) }

// GetExclusion is [catalog.State.GetExclusion].
func (s *State) GetExclusion() *enginepb.Exclusion { return s.catalog.GetExclusion() }

// IsPaused is [catalog.State.IsPaused].
func (s *State) IsPaused(deployment uint32) bool { return s.catalog.IsPaused(deployment) }

// GetDeploymentRevision is [catalog.State.GetDeploymentRevision].
func (s *State) GetDeploymentRevision() uint64 { return s.catalog.GetDeploymentRevision() }

// MayBeFallback is [catalog.State.MayBeFallback].
func (s *State) MayBeFallback(deployment *enginepb.Deployment) bool {
	return s.catalog.MayBeFallback(deployment)
}

// ListRoutes is [catalog.State.ListRoutes].
func (s *State) ListRoutes(deployment *enginepb.Deployment) (programs, channels []string) {
	return s.catalog.ListRoutes(deployment)
}

// ListExpiredDeployments is [catalog.State.ListExpiredDeployments].
func (s *State) ListExpiredDeployments() (expired []*enginepb.Deployment) {
	return s.catalog.ListExpiredDeployments()
}

// GetConfiguration is [catalog.State.GetConfiguration].
func (s *State) GetConfiguration() *enginepb.Configuration { return s.catalog.GetConfiguration() }

// ListRestorations is [restoration.State.ListRestorations].
func (s *State) ListRestorations() []*enginepb.Restoration { return s.restoration.ListRestorations() }

// GetRestoration is [restoration.State.GetRestoration].
func (s *State) GetRestoration() *enginepb.Restoration { return s.restoration.GetRestoration() }

// IsEndpointHeld is [restoration.State.IsEndpointHeld].
func (s *State) IsEndpointHeld(name string) bool { return s.restoration.IsEndpointHeld(name) }

// FindSourceRequests is [restoration.State.FindSourceRequests].
func (s *State) FindSourceRequests(keys []string) (requests []*enginepb.SourceRequest) {
	return s.restoration.FindSourceRequests(keys)
}

// ScanLockHolders is [lock.State.ScanLockHolders].
func (s *State) ScanLockHolders(addresses [][]byte, part, visitLimit int) (holders []lock.LockHolder, nextPart int) {
	return s.lock.ScanLockHolders(addresses, part, visitLimit)
}

// GetLargestBufferShare is [channel.State.GetLargestBufferShare].
func (s *State) GetLargestBufferShare() channel.BufferShare { return s.channel.GetLargestBufferShare() }

// ScanMessages is [channel.State.ScanMessages]. Each AcceptTime is a log time that is not too early, or zero if it is unknown.
func (s *State) ScanMessages(firstSequence uint64, maxCount, maxBytes int) (slice channel.MessageSlice) {
	s.registry.TrimCaches()
	slice = s.channel.ScanMessages(firstSequence, maxCount, maxBytes)
	for _, message := range slice.Messages {
		if message.AcceptTime != 0 {
			message.AcceptTime = s.restoration.GetLatestLogTime(message.AcceptTime)
		}
	}
	return slice
}

// GetBufferedBytes is [channel.State.GetBufferedBytes].
func (s *State) GetBufferedBytes(sender string) int { return s.channel.GetBufferedBytes(sender) }

// GetSourceBytes is [channel.State.GetSourceBytes].
func (s *State) GetSourceBytes(address []byte) int { return s.channel.GetSourceBytes(address) }

// FindWaiterPriority is [channel.State.FindWaiterPriority].
func (s *State) FindWaiterPriority(content *enginepb.MessageContent) (priority int, exists bool) {
	s.registry.TrimCaches()
	return s.channel.FindWaiterPriority(content)
}

// ListSubscribedGroups is [channel.State.ListSubscribedGroups].
func (s *State) ListSubscribedGroups(address []byte) (groups []int) {
	return s.channel.ListSubscribedGroups(address)
}

// PredictSelects is [channel.State.PredictSelects].
func (s *State) PredictSelects(records, encodedSteps [][]byte, visit func(index int, predicted []byte)) {
	s.channel.PredictSelects(records, encodedSteps, func(index int, predicted []byte) {
		visit(index, predicted)
		s.registry.TrimCaches()
	})
}

// PrefetchMatches is [channel.State.PrefetchMatches].
func (s *State) PrefetchMatches(messages []*enginepb.Message) { s.channel.PrefetchMatches(messages) }

// GetUncheckedStart is [children.State.GetUncheckedStart].
func (s *State) GetUncheckedStart(sequence uint64) *enginepb.Start {
	return s.children.GetUncheckedStart(sequence)
}

// FindIDReservation is [children.State.FindIDReservation].
func (s *State) FindIDReservation(id string) *enginepb.IDReservation {
	return s.children.FindIDReservation(id)
}

// ListFallbacks is [children.State.ListFallbacks].
func (s *State) ListFallbacks(sequence uint64) (digests [][]byte, home int) {
	return s.children.ListFallbacks(sequence)
}

// ListStartChecks is [children.State.ListStartChecks].
func (s *State) ListStartChecks() []uint64 { return s.children.ListStartChecks() }

// ListScheduledStarts is [children.State.ListScheduledStarts].
func (s *State) ListScheduledStarts() []uint64 { return s.children.ListScheduledStarts() }

// GetScheduledStart is [children.State.GetScheduledStart].
func (s *State) GetScheduledStart(sequence uint64) *enginepb.Start {
	return s.children.GetScheduledStart(sequence)
}

// CopyParticipation is [participant.State.CopyParticipation].
func (s *State) CopyParticipation(transaction core.TransactionReference) participant.ParticipationCopy {
	return s.participant.CopyParticipation(transaction)
}

// FindTransaction is [home.State.FindTransaction].
func (s *State) FindTransaction(number uint64) *home.Transaction {
	s.registry.TrimCaches()
	return s.home.FindTransaction(number)
}

// FindTransactionNumber is [home.State.FindTransactionNumber].
func (s *State) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	return s.home.FindTransactionNumber(id)
}

// ExtendsDeadline is [home.State.ExtendsDeadline].
func (s *State) ExtendsDeadline(t *home.Transaction, deadline int64) bool {
	return s.home.ExtendsDeadline(t, deadline)
}

// HasContinued is [home.State.HasContinued].
func (s *State) HasContinued(number uint64) bool { return s.home.HasContinued(number) }

// GetOldestTransactionAge is [catalog.State.GetOldestTransactionAge].
func (s *State) GetOldestTransactionAge() (minuteCount uint64) {
	return s.catalog.GetOldestTransactionAge()
}

// HasDelayedAborts is [home.State.HasDelayedAborts].
func (s *State) HasDelayedAborts() bool { return s.home.HasDelayedAborts() }

// GetOverdueTransactionCount is [home.State.GetOverdueTransactionCount].
func (s *State) GetOverdueTransactionCount() uint64 { return s.home.GetOverdueTransactionCount() }

// ListSentRequests is [home.State.ListSentRequests].
func (s *State) ListSentRequests(t *home.Transaction) (requests []*programpb.SentRequest) {
	return s.home.ListSentRequests(t)
}

// GetCancelStatus is [home.State.GetCancelStatus].
func (s *State) GetCancelStatus(id string) (status home.CancelStatus, isOpen bool) {
	s.registry.TrimCaches()
	return s.home.GetCancelStatus(id)
}

// GetIdempotencyKey is [home.State.GetIdempotencyKey].
func (s *State) GetIdempotencyKey(t *home.Transaction, pending *enginepb.PendingOperation) string {
	return s.home.GetIdempotencyKey(t, pending)
}

// IsProtected is [home.State.IsProtected].
func (s *State) IsProtected(t *Transaction) bool { return s.home.IsProtected(t) }

// CheckRemovalOfAllowAbort is [home.State.CheckRemovalOfAllowAbort].
func (s *State) CheckRemovalOfAllowAbort(t *Transaction, migration *enginepb.Migration, result *programpb.TaskResult) (reason string) {
	return s.home.CheckRemovalOfAllowAbort(t, migration, result)
}

// HoldsUnusableReply is [home.State.HoldsUnusableReply].
func (s *State) HoldsUnusableReply(t *Transaction, pending *enginepb.PendingOperation) bool {
	return s.home.HoldsUnusableReply(t, pending)
}

// NewReplyCheck is [home.State.NewReplyCheck].
func (s *State) NewReplyCheck(number uint64, operation uint32, httpStatus int, body []byte) home.ReplyCheck {
	return s.home.NewReplyCheck(number, operation, httpStatus, body)
}

// GetAttemptID is [home.State.GetAttemptID].
func (s *State) GetAttemptID(t *home.Transaction, pending *enginepb.PendingOperation) string {
	return s.home.GetAttemptID(t, pending)
}

// NewResolutionCheck is [home.State.NewResolutionCheck].
func (s *State) NewResolutionCheck(resolution *enginepb.FetchResolution) home.ReplyCheck {
	return s.home.NewResolutionCheck(resolution)
}

// ListUnresolvedRequests is [home.State.ListUnresolvedRequests].
func (s *State) ListUnresolvedRequests(first uint64) (page home.UnresolvedPage) {
	return s.home.ListUnresolvedRequests(first)
}

// BeginScan is [home.State.BeginScan].
func (s *State) BeginScan() home.ScanCursor { return s.home.BeginScan() }

// FindNextFollowUp is [home.State.FindNextFollowUp].
func (s *State) FindNextFollowUp(firstNumber uint64) (t *home.Transaction, scanNumber uint64) {
	s.registry.TrimCaches()
	return s.home.FindNextFollowUp(firstNumber)
}

// ContinueScan is [home.State.ContinueScan].
func (s *State) ContinueScan(cursor *home.ScanCursor, timerLimit int, visit func(*home.Transaction) bool) (isComplete bool) {
	s.registry.TrimCaches()
	return s.home.ContinueScan(cursor, timerLimit, visit)
}

// CopyTransaction is [home.State.CopyTransaction].
func (s *State) CopyTransaction(number uint64) *enginepb.Transaction {
	return s.home.CopyTransaction(number)
}

// CopyScannedTransactions is [home.State.CopyScannedTransactions].
func (s *State) CopyScannedTransactions(
	cursor *home.ScanCursor, timerLimit, byteLimit int,
) (scanned []home.ScannedTransaction, isComplete bool) {
	return s.home.CopyScannedTransactions(cursor, timerLimit, byteLimit)
}

// ListTransactionWork is [home.State.ListTransactionWork].
func (s *State) ListTransactionWork(first uint64, limit int) (numbers []uint64) {
	return s.home.ListTransactionWork(first, limit)
}

// ListClaimedWork is [home.State.ListClaimedWork].
func (s *State) ListClaimedWork() []uint64 { return s.home.ListClaimedWork() }

// ListRecentWork is [home.State.ListRecentWork].
func (s *State) ListRecentWork(limit int) []uint64 { return s.home.ListRecentWork(limit) }

// PrefetchIDs is [home.State.PrefetchIDs].
func (s *State) PrefetchIDs(ids []string) { s.home.PrefetchIDs(ids) }
