package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// Result tells a replica what an entry did. Everything in it, except EncodedBlock, is valid only until
// the next Apply. A listed transaction may have moved on later in the same entry. If it has suspended, the list has
// its state as of that suspension.
type Result struct {
	// Cancellations has one status per cancellation of the entry, and then one per termination.
	Cancellations []CancelStatus
	// Resolutions has one status per resolution of the entry.
	Resolutions []ResolutionStatus
	// Runnable lists transactions whose record grew, or whose step was void, and that have taken no step since.
	Runnable []*Transaction
	// Resumed lists those of Runnable whose wait for a message, a publication or a timer has ended.
	Resumed []*Transaction
	// Fetches lists new fetch operations, and Claimed the successful claims.
	Fetches, Claimed []Fetch
	// EndedFetches lists the fetches that are no longer pending.
	EndedFetches []Fetch
	// Replays lists the transactions that each replica replays and attests, in the same order everywhere.
	Replays []*Transaction
	// Ended lists the numbers of the transactions whose outcomes are in Block.
	Ended []uint64
	// ScheduledStarts lists the sequences of new starts that committed transactions requested.
	ScheduledStarts []uint64
	// StartChecks lists the sequences of the starts that wait for a StartCheck before their parents can commit.
	StartChecks []uint64
	// Changes lists the committed writes to counters and maps.
	Changes []Change
	// Block is the entry's addition to the history. It is empty if EncodedBlock is nil.
	Block        historypb.Block
	EncodedBlock []byte
	// FullyAttestedCommitCount is the number of commits in Block that every replica attested.
	FullyAttestedCommitCount int
	// LastHeld is the last transaction that the entry put on hold, or nil.
	LastHeld *Transaction
	// DeploymentsChanged is set if a deployment was registered, changed or removed.
	DeploymentsChanged bool
	// OwnershipError describes the first command that contradicts the shard map, or is nil.
	// Such commands are void.
	OwnershipError error
}

// Fetch is a pending fetch operation.
type Fetch struct {
	Transaction *Transaction
	Operation   *enginepb.PendingOperation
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
	s.resetScans()
	isApplicable := s.applyShardMap(entry)
	if !isApplicable {
		return &s.result
	}

	s.applyBackupCut(entry)
	s.randomSeed = entry.RandomSeed
	s.advanceTime(entry)
	s.root.Clock = max(s.root.Clock, s.root.Time, entry.MinimumClock)
	s.applyConfiguration(entry)
	applyEach(s, entry.RestoreUpdates, s.applyRestoreUpdate)

	// Deployment changes precede starts and steps, so that a pause applies to those of its own entry.
	applyEach(s, entry.DeploymentChanges, s.changeDeployment)
	if entry.Exclusion != nil {
		s.setExclusion(entry.Exclusion)
	}
	applyEach(s, entry.Acknowledgments, s.trimOutbox)

	// A scheduled start releases its reserved ID and deployment only after its transaction is open. Starts precede
	// messages and cancellations, so that those find a transaction that starts in the same entry.
	s.applyStarts(entry.Starts)
	applyEach(s, entry.ResolvedScheduledStarts, s.removeScheduledStart)
	applyEach(s, entry.StartChecks, s.applyStartCheck)

	// Messages, chunks, wake-ups and fetch replies extend choice records. They precede the steps, because the leader
	// executes a step on the predicted record, and a step is void unless that is the present record.
	applyPrefetched(s, entry.Messages, s.PrefetchMatches, s.acceptClientMessage)
	s.applyCancellations(entry.Cancellations)
	applyEach(s, entry.Terminations, s.terminateTransaction)
	applyEach(s, entry.Chunks, s.receiveChunk)
	s.continueWakeUps(int(entry.WakeBudget))
	s.continueScans()
	if !entry.PausesAnswers {
		s.deliverAnswers()
	}
	applyEach(s, entry.FetchResolutions, s.applyResolution)
	applyPrefetched(s, entry.FetchReplies, s.prefetchFetchReplies, s.recordFetchReply)
	s.applySteps(entry.Steps)
	// A migration before the steps would void a step that ran on the source deployment.
	applyEach(s, entry.Migrations, s.applyMigration)
	// An update can release a claim, and a claim is void while the previous one exists.
	applyEach(s, entry.FetchUpdates, s.applyFetchUpdate)
	applyEach(s, entry.FetchClaims, s.claimFetch)
	// Decisions follow terminations, so a termination wins against a decision in the same entry. Replay requests
	// follow decisions, so a decided transaction is not replayed again.
	applyPrefetched(s, entry.Decisions, s.prefetchDecisions, s.applyDecision)
	applyEach(s, entry.ReplayRequests, s.requestReplay)
	applyEach(s, entry.BarrierGroups, s.requestBarrier)
	applyEach(s, entry.MessageDeletions, s.deleteBufferedMessage)
	if entry.QuarantineRelease != nil {
		s.applyRelease(entry.QuarantineRelease)
		s.finishCommand()
	}

	// Wake-ups precede timers, so that an accepted message reaches a waiter before its timeout. Both have budgets and
	// can lag by many entries, so no rule may rest on their position: commands check deadlines and TTLs themselves,
	// and timeout.go orders messages and timeouts.
	s.fireTimers(int(entry.TimerBudget))
	s.advanceUpgrade(entry)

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

func (s *State) finishCommand() {
	s.drainLocalQueue()
	s.releaseRecords()
	s.scratch.resetMessages()
}

// releaseRecords invalidates the records of a command, and prefetches those of a later one. The memory of a transaction
// is not reused before the next entry, because the Result may point to it.
func (s *State) releaseRecords() {
	s.prefetchStream.Advance()
	s.transactions.endCommand()
	if len(s.participations.touched) > 0 {
		s.participations.endCommand()
		s.participations.reuseRecords()
	}
	if len(s.messages.touched) > 0 {
		s.messages.endCommand()
		s.messages.reuseRecords()
	}
}

func (s *State) beginEntry() {
	s.transactions.reuseRecords()
	s.participations.reuseRecords()
	s.messages.reuseRecords()
	for _, table := range s.listTables() {
		table.ReclaimRecords()
	}
	s.scratch.releaseElements()
	s.answers.usedBytes, s.answers.valueKeys = 0, nil
	s.usedWork, s.acceptedStepCount, s.requestsHash = 0, 0, 0
	r := &s.result
	r.Cancellations, r.ScheduledStarts, r.StartChecks = r.Cancellations[:0], r.ScheduledStarts[:0], r.StartChecks[:0]
	r.Runnable, r.Resumed, r.Replays = truncateSlice(r.Runnable), truncateSlice(r.Resumed), truncateSlice(r.Replays)
	r.Fetches, r.Claimed, r.Changes = truncateSlice(r.Fetches), truncateSlice(r.Claimed), truncateSlice(r.Changes)
	r.Block.Outcomes, r.Block.Messages = truncateSlice(r.Block.Outcomes), truncateSlice(r.Block.Messages)
	r.Block.Audits, r.EndedFetches = truncateSlice(r.Block.Audits), truncateSlice(r.EndedFetches)
	r.EncodedBlock, r.LastHeld, r.DeploymentsChanged = nil, nil, false
	r.Ended, r.Resolutions, r.FullyAttestedCommitCount = r.Ended[:0], r.Resolutions[:0], 0
}

func (s *State) endEntry() {
	s.result.Runnable = slices.DeleteFunc(s.result.Runnable, func(t *Transaction) bool { return t == nil })
	s.forgetEndedIDs()
	s.transactions.endEntry(s.root.Time)
	s.participations.endEntry(s.root.Time)
	s.messages.endEntry(s.root.Time)
	s.accounts.endEntry()
	for group := range s.outgoing {
		s.sealChunk(group)
	}
	if block := &s.result.Block; len(block.Outcomes)+len(block.Messages) > 0 {
		s.root.HistorySequence++
		block.Sequence, block.Time, block.PreviousHash = s.root.HistorySequence, s.root.Time, s.root.HistoryHash
		s.result.EncodedBlock, s.root.HistoryHash = s.blockBuilder.finishBlock(block)
	}
}
