package engine

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/children"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// Result tells a replica what an entry did. Everything in it, except EncodedBlock, is valid only until the next Apply.
type Result struct {
	home.TransactionReport
	children.StartReport
	// Changes lists the committed writes to counters and maps.
	Changes []accounts.Change
	// IntentAnswers has one element for each of Entry.intent_requests. The elements stay valid.
	IntentAnswers []*enginepb.IntentAnswer
	// UncoveredEffectCount counts the effects of DIRECT_COMMIT messages that have had no intent, which only a defect can cause.
	UncoveredEffectCount int
	// Block is the entry's addition to the history. It is empty if EncodedBlock is nil.
	Block        historypb.Block
	EncodedBlock []byte
	// DeploymentsChanged is set if a deployment was registered, changed or removed.
	DeploymentsChanged bool
	// PreviousShardMap is the map before the entry.
	PreviousShardMap *keyspace.ShardMap
	// OwnershipError describes the first command that contradicts the shard map, or is nil.
	// Such commands are void.
	OwnershipError error
}

// Apply executes one log entry, which it may modify. The result shares memory with entry.
//
// The order of the phases is part of the format, because it determines sequence numbers and the order of the outbox.
// The comments name the dependencies. Any other order of two phases is a convention.
func (s *State) Apply(entry *enginepb.Entry) *Result {
	// A checkpoint has the state before the entry.
	if s.BeginsBackupEpoch(entry) {
		s.addCutToOutputHash()
	}

	// An entry under another shard map must change nothing else.
	s.beginEntry()
	s.prefetchDirectories(entry)
	isApplicable := s.applyShardMap(entry)
	if !isApplicable {
		s.shared.Loads.EndEntry()
		return &s.result
	}

	s.shared.SetGroupLimits(entry.GroupLimits)
	s.applyBackupCut(entry)
	s.home.SetRandomSeed(entry.RandomSeed)
	s.expireDrain(entry)
	s.shared.AdvanceTime(entry)
	s.applyConfiguration(entry)
	if entry.ResetsIntents {
		s.intentTracker.BeginTerm()
	}
	applyEach(s, entry.RestoreUpdates, s.applyRestoreUpdate)

	// Deployment changes precede starts and steps, so that a pause applies to those of its own entry.
	revision := s.catalog.GetDeploymentRevision()
	applyEach(s, entry.DeploymentChanges, s.catalog.ChangeDeployment)
	if entry.Exclusion != nil {
		s.catalog.SetExclusion(entry.Exclusion)
	}
	applyEach(s, entry.Acknowledgments, s.applyAcknowledgment)
	s.holds.ScheduleAllAnswers()

	// A scheduled start releases its reserved ID and deployment only after its transaction is open. Starts precede
	// messages and cancellations, so that those find a transaction that starts in the same entry.
	s.requireStartConfirmations(entry.Starts)
	s.home.ApplyStarts(entry.Starts)
	applyEach(s, entry.ResolvedScheduledStarts, s.children.RemoveScheduledStart)
	applyEach(s, entry.StartChecks, s.participant.ApplyStartCheck)

	// Messages, chunks, wake-ups and fetch replies extend choice records. They precede the steps, because the leader
	// executes a step on the predicted record, and a step is void unless that is the present record.
	applyPrefetched(s, entry.Messages, s.channel.PrefetchMatches, s.channel.AcceptClientMessage)
	s.home.ApplyCancellations(entry.Cancellations, entry.CancellationSubjects)
	s.home.ApplyTerminations(entry.Terminations, entry.TerminationSubjects)
	// Confirmations follow cancellations, so a request does not leave beside the cancellation of its transaction.
	applyEach(s, entry.Confirmations, s.home.ApplyConfirmation)
	s.receiveChunks(entry.Chunks)
	s.runBacklog(int(entry.BacklogAllowance))
	applyEach(s, entry.FetchResolutions, s.home.ApplyResolution)
	// The chunks may have ended a move, and no transaction is frozen before the end of the entry.
	results := s.deferFrozenCommands(entry)
	applyPrefetched(s, results.FetchReplies, s.home.PrefetchFetchReplies, s.home.RecordFetchReply)
	s.home.ApplySteps(entry.Steps)
	// A victim before the steps would void the step of another branch.
	applyEach(s, entry.DeadlockVictims, s.home.FailDeadlockVictim)
	// A migration before the steps would void a step that ran on the source deployment.
	applyEach(s, entry.Migrations, s.home.ApplyMigration)
	applyEach(s, entry.DeadlineChanges, s.home.ApplyDeadlineChange)
	// An update can release a claim, and a claim is void while the previous one exists.
	applyEach(s, results.FetchUpdates, s.home.ApplyFetchUpdate)
	applyEach(s, entry.FetchClaims, s.home.ClaimFetch)
	// Decisions follow terminations, so a termination wins against a decision in the same entry. Replay requests
	// follow decisions, so a decided transaction is not replayed again.
	s.intentTracker.RaiseClock(results.Decisions)
	applyPrefetched(s, results.Decisions, s.home.PrefetchDecisions, s.home.ApplyDecision)
	applyEach(s, entry.ReplayRequests, s.home.RequestReplay)
	// Floors follow decisions, so an entry can end the intents that it uses.
	applyEach(s, entry.IntentFloors, s.intentTracker.ApplyFloor)
	applyEach(s, entry.BarrierGroups, s.exchange.RequestBarrier)
	applyEach(s, entry.MessageDeletions, s.channel.DeleteBufferedMessage)

	// Wake-ups precede timers, so that an accepted message reaches a waiter before its timeout. Both have allowances and
	// can lag by many entries, so no rule may rest on their position: commands check deadlines and TTLs themselves,
	// and each grant compares its time with the timeout.
	s.runControl(int(entry.ControlAllowance), entry.DeferredDeadlines)
	s.timers.FireArchivalTimers(entry.ArchivedAbortCount)
	s.advanceMoves(entry)
	s.advanceUpgrade(entry)
	// Requests for intents follow the chunks, which may have the floor that admits their IDs.
	applyEach(s, entry.IntentRequests, s.applyIntentRequest)
	s.result.DeploymentsChanged = s.catalog.GetDeploymentRevision() != revision

	// The output hash is last, because a full audit hashes the sealed chunks and the new history position.
	s.endEntry()
	s.extendOutputHash(entry)
	return &s.result
}

func applyEach[T any](s *State, commands []T, apply func(T)) {
	for _, command := range commands {
		apply(command)
		s.finishCommand()
	}
}

// FinishCommand follows each command and each timer.
func (s *State) finishCommand() {
	s.drainLocalQueues()
	s.releaseRecords()
	s.exchange.ResetMessages()
}

// ReleaseRecords invalidates the records of a command, and prefetches those of a later one.
func (s *State) releaseRecords() {
	s.shared.PrefetchStream.Advance()
	s.home.EndCommand()
	s.holds.EndCommand()
	s.channel.EndCommand()
}

func (s *State) beginEntry() {
	s.registry.ReclaimRecords()
	s.shared.BeginEntry()
	s.exchange.ResetMessages()
	s.home.BeginEntry()
	s.holds.BeginEntry()
	s.channel.BeginEntry()
	r := &s.result
	r.ScheduledStarts, r.StartChecks, r.Changes = r.ScheduledStarts[:0], r.StartChecks[:0], tables.TruncateSlice(r.Changes)
	r.IntentAnswers, r.UncoveredEffectCount = tables.TruncateSlice(r.IntentAnswers), 0
	r.EncodedBlock, r.DeploymentsChanged, r.PreviousShardMap = nil, false, s.shared.ShardMap
}

func (s *State) endEntry() {
	s.shared.Loads.EndEntry()
	s.home.EndEntry()
	s.holds.EndEntry()
	s.channel.EndEntry()
	s.accounts.EndEntry()
	s.exchange.SealChunks()
	s.result.EncodedBlock = s.shared.History.FinishBlock(s.shared.Root)
}

// drainLocalQueues reviews a transaction only while no answer and no message is queued.
func (s *State) drainLocalQueues() {
	for s.exchange.HasLocalMessages() || s.home.HasDueReview() {
		s.exchange.DeliverLocalMessages(s.home.HandleLocalAnswer, s.handleGroupMessage)
		if s.home.HasDueReview() {
			s.home.ReviewNextTransaction()
		}
	}
}

func (s *State) applyConfiguration(entry *enginepb.Entry) {
	if entry.Configuration == nil {
		return
	}
	previous := s.catalog.ReplaceConfiguration(entry.Configuration)
	if s.shared.Root.Restoration != nil && s.restoration.UpdateHolds(previous) {
		s.home.ResendReadOnlyRequests()
		s.finishCommand()
	}
}

// extendOutputHash makes GetAttestedHash cover everything that a leader derives from this entry and the earlier
// ones. The outbox already covers the chunks, and the history hash the outcomes.
func (s *State) extendOutputHash(entry *enginepb.Entry) {
	r, stateHash := &s.result, s.shared.Data.GetHash()
	if entry.FullAudit {
		stateHash = s.GetHash()
	}
	buffer := tables.AppendWord(s.shared.EncodeBuffer[:0], stateHash)
	stepCount, requestsHash := s.home.SummarizeEntry()
	// These counts differ on a replica that voids a step that the others accept.
	buffer = tables.AppendNumber(tables.AppendNumber(tables.AppendNumber(buffer, stepCount), len(r.Runnable)), len(r.Replays))
	// A step has just verified the other replays. A damaged copy must not count as a mismatch, which would abort.
	for i := 0; i < len(r.Replays) && len(entry.ReplayRequests) > 0; i++ {
		hash := home.HashTransaction(s.home.HashExecution(r.Replays[i]), r.Replays[i].Ending.Completion)
		buffer = append(buffer, hash[:]...)
	}
	for _, id := range entry.AuditedIds {
		if number, isOpen := s.home.FindTransactionNumber(id); isOpen {
			t := s.home.PeekParticipation(number).Transaction // The cache would keep each of them.
			buffer = tables.AppendWord(buffer, xxh3.HashSeed(t.Input, xxh3.HashString(t.Program))+t.StartDigest)
		}
	}
	for _, status := range r.Cancellations {
		buffer = append(buffer, byte(status))
	}
	for _, status := range r.Resolutions {
		buffer = append(buffer, byte(status))
	}
	for i := range r.Changes {
		buffer = tables.AppendWord(buffer, uint64(r.Changes[i].Timestamp))
	}
	for _, answer := range r.IntentAnswers {
		buffer = tables.AppendMessage(buffer, answer)
	}
	buffer = tables.AppendWord(buffer, requestsHash)
	s.shared.EncodeBuffer, s.shared.Root.OutputHash = buffer, xxh3.HashSeed(buffer, s.shared.Root.OutputHash)
}

// runBacklog has a budget of its own, so that neither the commands nor the backlog can starve the other.
func (s *State) runBacklog(allowance int) {
	commandBudget := s.shared.RenewBudget()
	s.tasks.RunTasks(tasks.Backlog, allowance, s.runTurn)
	s.shared.Budget = commandBudget
	s.shared.Loads.RenewBudget()
}

// runControl lets the tasks precede the timers, whose timeouts would otherwise follow them in the next entry.
func (s *State) runControl(allowance int, deferredDeadlines []uint64) {
	s.shared.RenewBudget()
	s.tasks.RunTasks(tasks.Control, allowance, s.runTurn)
	s.shared.UsedWork = min(s.shared.UsedWork, s.shared.WorkLimit-1) // Lasting tasks must not stop the timers.
	s.timers.FireTimers(allowance, deferredDeadlines)
}

func (s *State) applyAcknowledgment(acknowledgment *enginepb.Acknowledgment) {
	s.exchange.TrimOutbox(acknowledgment)
}
