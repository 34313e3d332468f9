// Package handover changes the shard map of a running cluster. A move gives some shards of a source to a target, adds groups, or
// removes an empty source. Group 0 requests one move at a time, and the log of the source decides it.
//
// Every group passes through the same phases, and reports them in its streams. A report follows all that its group has sent
// before, so whoever has the reports of a phase has also got every earlier message.
//
//	Phase     A group enters it after               From then on
//	PLANNED   the source                            Nothing is delayed yet. An unreachable group costs no pause.
//	DRAINING  the source, which has all PLANNED     No step names a key of the shards, so they get no new hold. They have no
//	                                                intent either, and every transaction that finishes prepares.
//	LISTED    the source, which has all DRAINING    The transactions with a row in the shards are listed. They take no step, and
//	                                                answers to them are diverted. The writes of clients to the shards are void.
//	FROZEN    all LISTED                            No answer to a listed transaction is in flight. Nothing changes one.
//	EXPORTED  all FROZEN, and the source's rows     No message of or to a listed transaction is in flight. The report is a vote.
//
// The source exports the shards that are settled, and leaves the others to a later move. It commits once all groups have voted
// for that, and aborts if one objects or delays a phase. Each group passes the decision on in all its streams before it acts on
// it, so no group gets a message under a map that it lacks. On a commit the target imports the rows, and every group replaces the
// references and groups in the listed transactions and their holds. The diverted answers then go to the present homes.
//
// A move has as many shards as one entry can handle. A larger shard moves alone, and its reservations are pre-copied in the phase
// PLANNED, so that they add no work to the pause; see precopy.go.
//
// Invariants:
//   - A shard has at most one owner that serves it, and the target serves it only after the source has stopped.
//   - No message that concerns a moved transaction or hold is sent under one map and received under another.
//   - The target's log time and clock are at least the source's at the commit.
//   - The target has the outcomes and the receipts of a shard before it owns that shard.
package handover

import (
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/restoration"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

const (
	kindRequest     = enginepb.HandoverKind_HANDOVER_KIND_REQUEST
	kindRefusal     = enginepb.HandoverKind_HANDOVER_KIND_REFUSAL
	kindPhase       = enginepb.HandoverKind_HANDOVER_KIND_PHASE
	kindRows        = enginepb.HandoverKind_HANDOVER_KIND_ROWS
	kindDecision    = enginepb.HandoverKind_HANDOVER_KIND_DECISION
	kindHistory     = enginepb.HandoverKind_HANDOVER_KIND_HISTORY
	kindRestoration = enginepb.HandoverKind_HANDOVER_KIND_RESTORATION
	kindPrecopy     = enginepb.HandoverKind_HANDOVER_KIND_PRECOPY
	kindWithdrawal  = enginepb.HandoverKind_HANDOVER_KIND_WITHDRAWAL
	kindCatalog     = enginepb.HandoverKind_HANDOVER_KIND_CATALOG
)

// Rows is what a move needs of the other roles.
type Rows interface {
	PrecopiedRows
	// EndIntents precedes the report of DRAINING. It sends the PREPARE of each finished transaction that has sent none, and ends this
	// group's intents on the shards of move, or all of them if move removes this group.
	EndIntents(move *enginepb.Move)
	// CountTransactions returns the number of those with a row in each of shards, but at most limit.
	CountTransactions(shards []uint32, limit int) []int
	// ListTransactions returns those with a row in shards, and the topic keys for which those with an ID in shards wait.
	ListTransactions(shards *keyspace.ShardSet) (transactions []core.Reference, topics [][]byte)
	// Subscribe is called in the target for each of those keys.
	Subscribe(topic []byte)
	// RemoveUnsettled removes the shards that cannot be exported now.
	RemoveUnsettled(shards *keyspace.ShardSet)
	// HasPrepares reports whether a transaction of another group awaits its outcome here.
	HasPrepares() bool
	// HasDeferredSuccessors reports whether a deferred outcome has yet to pass reservations to a transaction, which may be listed.
	HasDeferredSuccessors() bool
	// ExportMove passes each batch of rows to send, and returns one MoveExport for each group.
	ExportMove(move *enginepb.Move, send func(*exportpb.Batch)) ([]*enginepb.MoveExport, error)
	// IsFrozen reports whether this group's transaction with the given number is frozen.
	IsFrozen(number uint64) bool
	// CommitMove follows the change of the shard map. The listed transactions are still frozen.
	CommitMove(*Commit)
	// ResumeTransactions follows each decision. commit is nil for an abort.
	ResumeTransactions(commit *Commit)
}

// Commit is a committed move.
type Commit struct {
	Move   *enginepb.Move
	Export *enginepb.MoveExport
	// FirstNumber is the target's number for the first of Export.Transactions.
	FirstNumber uint64
	// Batches is set in the target. The first has only the header.
	Batches []*exportpb.Batch
	// PrecopiedAmounts has the sum of the pre-copied reservations of each counter, in the target.
	PrecopiedAmounts []*exportpb.Value
	// HasPrecopies is set if PrecopiedRows.FinishMove follows later.
	HasPrecopies bool
}

// State is this role's part of the state of a group. Root.handover and Root.placement have the rest.
type State struct {
	*core.Shared
	timers      *timers.State
	exchange    *exchange.State
	catalog     *catalog.State
	restoration *restoration.State
	rows        Rows

	// staged has the MoveExport under exportKey, and in the target the batches of rows under the following keys.
	staged          tables.NumberMap
	copiedHistories tables.Set[copiedHistory]
	precopies       precopyTables
	// selector is derived from selectedCopy and copiedHistories.
	selectedCopy *enginepb.HistoryCopy
	selector     *HistorySelector
}

const exportKey = 0

// Config has what the role uses.
type Config struct {
	Shared      *core.Shared
	Timers      *timers.State
	Exchange    *exchange.State
	Catalog     *catalog.State
	Restoration *restoration.State
	Rows        Rows
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{
		Shared: config.Shared, timers: config.Timers, exchange: config.Exchange, catalog: config.Catalog,
		restoration: config.Restoration, rows: config.Rows,
	}
	registry.AddStored("handover.staged", &s.staged)
	registry.AddStored("handover.copiedHistories", &s.copiedHistories)
	s.precopies.addTo(registry)
	return s
}

// HandleMessage handles a HANDOVER from sender. It may finish commands.
func (s *State) HandleMessage(sender int, message *enginepb.HandoverMessage) {
	if s.Root.Handover == nil {
		s.Root.Handover = &enginepb.Handover{}
	}
	switch message.Kind {
	case kindRequest:
		s.handleRequest(message)
	case kindRefusal:
		s.recordResult(message)
	case kindPhase:
		s.handleReport(sender, message)
	case kindRows:
		if progress := s.findProgress(message); progress != nil {
			progress.BatchCount++
			s.staged.Put(exportKey+progress.BatchCount, message.Content)
		}
	case kindDecision:
		if message.MoveNumber > s.Root.Handover.MoveNumber || s.findProgress(message) != nil {
			s.applyDecision(message)
		}
	case kindPrecopy:
		if s.findProgress(message) != nil {
			s.handlePrecopy(message)
		}
	case kindWithdrawal:
		if s.findProgress(message) != nil {
			s.handleWithdrawal(message.References)
		}
	case kindCatalog:
		s.checkCatalog(sender, decodeCopy[exportpb.Header](message.Content))
	case kindHistory:
		s.handleHistory(message.Content)
	case kindRestoration:
		s.handleRestoration(message.Content)
	default:
		s.FailAssertion("group %d sent a handover message of unknown kind %d", sender, message.Kind)
	}
}

// Advance follows the commands and the timers of each entry.
func (s *State) Advance() {
	if s.Root.Handover == nil && s.Root.Placement == nil {
		return
	}
	// The outcomes of this entry precede a commit in the stream to the target.
	s.forwardHistory()
	for s.GetMove() != nil && s.advanceMove() || s.requestNextMove() {
		s.FinishCommand()
		s.forwardHistory()
	}
	s.expireHistoryCopy()
}

// findProgress returns nil unless message belongs to the undecided move.
func (s *State) findProgress(message *enginepb.HandoverMessage) *enginepb.MoveProgress {
	if message.MoveNumber != s.Root.Handover.MoveNumber {
		return nil
	}
	return s.Root.Handover.Progress
}

// sendMessage handles a message to this group at once.
func (s *State) sendMessage(group int, message *enginepb.HandoverMessage) {
	if group == s.Group {
		s.HandleMessage(group, message)
	} else {
		s.exchange.SendMessage(group, &exchange.Message{Kind: exchange.KindHandover, Handover: message})
	}
}

// requestEntry has Advance called at logTime or later.
func (s *State) requestEntry(logTime int64) {
	s.timers.Insert(timers.New(logTime, timers.Handover, 0, 0))
}

// BuildIndexes derives MovingShards.
func (s *State) BuildIndexes() { s.MovingShards = *keyspace.NewShardSet(s.GetMove().GetShards()...) }
