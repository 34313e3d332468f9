// Package home is the role of a group for its own transactions. It keeps their choice records, applies their steps, and alone
// decides their outcomes.
//
// Invariants:
//   - An ID leads to at most one open transaction.
//   - A step is applied only to the record on which it ran. Each operation gets at most one choice.
//   - Only a running or held transaction has pending operations or a cancellation.
//   - A transaction has a deadline until it commits or aborts, and a timer for each sleep and each timeout of a fetch.
//   - The leader's work has exactly the stored transactions that wait for a step, a fetch or a decision.
//   - A transaction commits only after isReadyToCommit: in commitIfReady after every prepare, or in commitDirectly under intents.
//   - Unless a transaction has needs_prepare, its holds in other groups are among its remote_reservations.
//
// Apply decides a cancellation. The home asks each owner whether a wait is blocked, and repeats that while an earlier
// input may still answer it. The first answer fixes the owner's cut. Later messages are recorded as usual, but cause no
// step. A deadline after a request with effects begins the same procedure.
package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/restoration"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	timers      *timers.State
	tasks       *tasks.Queue
	exchange    *exchange.State
	catalog     *catalog.State
	restoration *restoration.State
	holds       *holds.State
	intents     *intents.Tracker
	participant Participant
	report      *TransactionReport

	// transactions is keyed by number. leaderWork and claimed have such numbers.
	transactions        tables.RecordTable[Transaction, *Transaction]
	leaderWork, claimed tables.Set[uint64]
	// stalled has the numbers of the transactions that a move has kept from the leader.
	stalled tables.Set[uint64]

	// These are derived, and not in the state hash. transactionNumbers maps hashID to the number, and has a parity instead.
	transactionNumbers memory.Index
	extensions         extensionIndex
	// abortedDeadlines keeps an aborting transaction, which has no timer for its deadline, in the scans.
	abortedDeadlines memory.Timeline
	// laterStages has the numbers of the transactions that have committed a stage.
	laterStages tables.Set[uint64]
	// localParticipationCount counts the cells of transactions with holds or effects in this group.
	localParticipationCount int

	// The remaining fields mean nothing between entries.
	randomSeed []byte
	// reviews has the numbers from scheduleReview. They wait while defersReviews is set.
	reviews           []uint64
	defersReviews     bool
	acceptedStepCount int
	requestsHash      uint64
	ended             endedIDs
	// startedNumbers has the transaction for each Step.StartPosition of the entry, or zero.
	startedNumbers                  []uint64
	steps                           [tables.PrefetchBatchSize]progress.Step
	audit                           historypb.Audit
	effectBuffer, completionEffects []progress.Effect
	recordBytes                     allocator.Bytes
	fetchStates                     allocator.Values[enginepb.FetchState]
	lastEndpoint                    string
	peeked                          Transaction
}

// Participant is the owner of this group's keys. A transaction calls it instead of sending a message, and its commit has one
// phase. The answers arrive through package exchange. *participant.State implements it, and documents the methods.
type Participant interface {
	HandleRequest(p *holds.Participation, requested *progress.Request, cases []progress.SelectCase, timeout core.DueTime, deadlineTime, issueTime int64)
	HandleRelease(p *holds.Participation, operationID uint32)
	HandleReject(p *holds.Participation, requestID uint32)
	HasEarlyPublication(c *enginepb.Cancellation, cases []byte) bool
	PrepareLocal(p *holds.Participation) (markSequence uint64, awaitsStartChecks bool)
	CheckLocal(p *holds.Participation) (failure *enginepb.Failure, isWaiting bool)
	CommitLocal(p *holds.Participation, markSequence uint64, commit *exchange.Message)
	AbortLocal(p *holds.Participation, markSequence uint64)
	KeepReservations(p, successor *holds.Participation, effects []progress.Effect)
	KeepConsumedMessages(p, successor *holds.Participation) (hasKept bool)
	IsCursorObsolete(cursor *programpb.SelectCase) bool
	DeferSuccessor(successor core.Reference)
	AwaitsPredecessor(transaction core.Reference) bool
	UnprepareLocal(p *holds.Participation, markSequence uint64)
	ImportHolds(p *holds.Participation, rows []*exportpb.Hold)
	IndexHolds(p *holds.Participation)
	AddIndexPrefetch(queue *memory.PrefetchQueue, p *holds.Participation)
	AddRequestPrefetch(requested *progress.Request, cases []progress.SelectCase)
}

// Config has what the role uses.
type Config struct {
	Shared      *core.Shared
	Timers      *timers.State
	Tasks       *tasks.Queue
	Exchange    *exchange.State
	Catalog     *catalog.State
	Restoration *restoration.State
	Holds       *holds.State
	Intents     *intents.Tracker
	Participant Participant
	Report      *TransactionReport
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{
		Shared: config.Shared, timers: config.Timers, tasks: config.Tasks, exchange: config.Exchange, catalog: config.Catalog,
		restoration: config.Restoration, holds: config.Holds, intents: config.Intents, participant: config.Participant, report: config.Report,
	}
	s.transactions.HandleWrite, s.transactions.Loads = s.updateSummaries, &s.Loads
	s.transactions.BeforeModify = func(number uint64) { s.BeforeModify(core.NewReference(s.Group, number)) }
	s.transactions.FlushPrefetches = []func(*Transaction, *memory.PrefetchQueue){(*Transaction).prefetchCell, (*Transaction).prefetchMessages}
	registry.AddCached("home.transactions", &s.transactions)
	registry.AddCached("home.leaderWork", &s.leaderWork)
	registry.AddCached("home.claimed", &s.claimed)
	registry.AddStored("home.stalled", &s.stalled)
	return s
}

// BeginEntry invalidates the report of the previous entry, and the transactions in it.
func (s *State) BeginEntry() {
	s.transactions.ReuseRecords()
	s.acceptedStepCount, s.requestsHash = 0, 0
	r := s.report
	*r = TransactionReport{
		Cancellations: r.Cancellations[:0], Resolutions: r.Resolutions[:0], Ended: r.Ended[:0],
		Runnable: tables.TruncateSlice(r.Runnable), Resumed: tables.TruncateSlice(r.Resumed), Replays: tables.TruncateSlice(r.Replays),
		Fetches: tables.TruncateSlice(r.Fetches), Claimed: tables.TruncateSlice(r.Claimed), EndedFetches: tables.TruncateSlice(r.EndedFetches),
	}
}

// SetRandomSeed sets the seed of the RANDOM operations of the present entry.
func (s *State) SetRandomSeed(seed []byte) { s.randomSeed = seed }

// EndCommand does not reuse the memory of a transaction, because the report may point to it.
func (s *State) EndCommand() { s.transactions.EndCommand() }

// EndEntry completes the report.
func (s *State) EndEntry() {
	s.report.Runnable = slices.DeleteFunc(s.report.Runnable, func(t *Transaction) bool { return t == nil })
	s.forgetEndedIDs()
	s.transactions.EndEntry(s.Root.Time)
}

// GetOpenTransactionCount is exact between entries.
func (s *State) GetOpenTransactionCount() int { return s.transactionNumbers.GetCount() }

// GetParticipationCount counts the stored transactions with holds or effects in this group.
func (s *State) GetParticipationCount() int { return s.localParticipationCount }

// GetLeaderWorkCount counts the stored transactions that wait for a step, a fetch or a decision.
func (s *State) GetLeaderWorkCount() int { return s.leaderWork.GetCount() }

// FindParticipation returns what the transaction with the given number holds in its home group, or nil.
func (s *State) FindParticipation(number uint64) *holds.Participation {
	if t := s.transactions.FindRecord(number); t != nil {
		return &t.local
	}
	return nil
}

// PeekParticipation is FindParticipation without an effect on the cache.
func (s *State) PeekParticipation(number uint64) *holds.Participation {
	if t := s.transactions.PeekRecord(number, nil); t != nil {
		return &t.local
	}
	return nil
}

// ScanParticipations visits that of each stored transaction with a row in shards. It is valid only during the call.
func (s *State) ScanParticipations(shards []int, visit func(*holds.Participation)) {
	s.transactions.ScanShards(shards, func(t *Transaction) { visit(&t.local) })
}

// EstimateShardSize returns about the number of transactions that ScanParticipations visits for shard.
func (s *State) EstimateShardSize(shard int) int { return s.transactions.EstimateShardSize(shard) }
