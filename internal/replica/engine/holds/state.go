// Package holds has what the owner's roles share: the record of each transaction's granted and waiting requests in this group,
// the timers of a wait, and the delivery of answers.
//
// Invariants:
//   - A transaction has at most one [Participation] in a group. In its home group, that is part of the transaction's record.
//   - A participation ends only by its transaction's outcome, never by a timeout.
//   - A hold waits exactly while its position is not zero. Positions come from Root.sequence.
//   - A request is answered at most once, and the answers of one transaction keep their order.
package holds

import (
	"iter"

	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	timers   *timers.State
	tasks    *tasks.Queue
	exchange *exchange.State
	accounts *accounts.Table

	home Home

	// participations has those of other groups' transactions, by reference.
	participations tables.RecordTable[RemoteParticipation, *RemoteParticipation]
	answers        answerQueue
}

// Home stores the participations of this group's transactions. *home.State implements it, and documents the methods.
type Home interface {
	AddPrefetch(number uint64)
	AddReadAhead(number uint64)
	FindParticipation(number uint64) *Participation
	PeekParticipation(number uint64) *Participation
	ScanParticipations(shards []int, visit func(*Participation))
	VisitShardNumbers(shard int) iter.Seq[uint64]
	ToggleHidden(shard int, number uint64)
}

// SetHome must precede any other use of s.
func (s *State) SetHome(home Home) { s.home = home }

// Config has what the role uses.
type Config struct {
	Shared   *core.Shared
	Timers   *timers.State
	Tasks    *tasks.Queue
	Exchange *exchange.State
	Accounts *accounts.Table
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{Shared: config.Shared, timers: config.Timers, tasks: config.Tasks, exchange: config.Exchange, accounts: config.Accounts}
	s.participations.FlushPrefetches = []func(*RemoteParticipation, *memory.PrefetchQueue){(*RemoteParticipation).AddCellPrefetch}
	s.participations.Loads, s.answers.values.Loads = &s.Loads, &s.Loads
	registry.AddCached("holds.participations", &s.participations)
	registry.AddStored("holds.answers", &s.answers.messages)
	registry.AddCached("holds.answerValues", &s.answers.values)
	registry.AddStored("holds.answersByHome", &s.answers.byHome)
	registry.AddStored("holds.answersByTransaction", &s.answers.byTransaction)
	registry.AddStored("holds.answersByValue", &s.answers.byValue)
	return s
}

// BeginEntry invalidates the records of the previous entry.
func (s *State) BeginEntry() {
	s.participations.ReuseRecords()
	s.answers.values.ReuseRecords()
	s.answers.valueKeys = nil
}

// EndCommand invalidates the participations of other groups' transactions.
func (s *State) EndCommand() {
	s.participations.EndCommandAndReuse()
	s.answers.values.EndCommandAndReuse()
}

// EndEntry evicts idle records.
func (s *State) EndEntry() {
	s.participations.EndEntry(s.Root.Time)
	s.answers.values.EndEntry(s.Root.Time)
}

// GetParticipationCount counts the stored participations of other groups' transactions.
func (s *State) GetParticipationCount() int { return s.participations.GetCount() }

// FindParticipation returns what a transaction of any group holds in this one, or nil.
func (s *State) FindParticipation(transaction core.Reference) *Participation {
	if home, number := core.SplitReference(transaction); home == s.Group {
		return s.home.FindParticipation(number)
	} else if p := s.participations.FindRecord(transaction); p != nil {
		return &p.Participation
	}
	return nil
}

// ModifyParticipation is FindParticipation for writing.
func (s *State) ModifyParticipation(transaction core.Reference) *Participation {
	s.BeforeModify(transaction)
	p := s.FindParticipation(transaction)
	if p != nil {
		p.Record.Modified = true
	}
	return p
}

// ModifyOrCreateParticipation is for a transaction of another group.
func (s *State) ModifyOrCreateParticipation(transaction core.Reference) *Participation {
	if p := s.ModifyParticipation(transaction); p != nil {
		return p
	}
	return &s.participations.RecreateRecord(transaction).Participation // BeforeModify may have deleted it.
}

// PeekParticipation is FindParticipation without an effect on the caches. It returns an empty one instead of nil.
func (s *State) PeekParticipation(transaction core.Reference) *Participation {
	if home, number := core.SplitReference(transaction); home == s.Group {
		if p := s.home.PeekParticipation(number); p != nil {
			return p
		}
	} else if p := s.participations.PeekRecord(transaction, nil); p != nil {
		return &p.Participation
	}
	return &Participation{}
}

// DeleteParticipation removes the record of another group's transaction.
func (s *State) DeleteParticipation(p *Participation) {
	s.participations.DeleteRecord(s.participations.FindRecord(p.GetReference()))
}

// EvictParticipation encodes the record of another group's transaction, which is then invalid.
func (s *State) EvictParticipation(p *Participation) {
	s.participations.EvictRecord(s.participations.FindRecord(p.GetReference()))
}

// ScanParticipations visits those of the stored transactions with a row in shards, which may be only tables.AllShards. Each is
// valid only during the call.
func (s *State) ScanParticipations(shards []int, visit func(*Participation)) {
	s.home.ScanParticipations(shards, visit)
	s.participations.ScanShards(shards, func(p *RemoteParticipation) { visit(&p.Participation) })
}

// EstimateShardSize returns about the number of other groups' transactions with a row in shard.
func (s *State) EstimateShardSize(shard int) int { return s.participations.EstimateShardSize(shard) }

// BuildIndexes passes the participations of other groups' transactions in a snapshot to prefetch, and later to add.
func (s *State) BuildIndexes(prefetch func(*memory.PrefetchQueue, *Participation), add func(*Participation)) {
	s.answers.values.BuildIndexes(tables.Indexer[*answerValue]{Add: func(*answerValue) {}})
	s.participations.BuildIndexes(tables.Indexer[*RemoteParticipation]{
		Prefetch: func(queue *memory.PrefetchQueue, p *RemoteParticipation) { prefetch(queue, &p.Participation) },
		Add:      func(p *RemoteParticipation) { add(&p.Participation) },
	})
}

// CheckInvariants checks the records of other groups' transactions, and returns their participations.
func (s *State) CheckInvariants(c *core.Checker) (participations []*Participation) {
	for _, p := range s.participations.ListRecords() {
		c.Require(p.Home != s.Group, "transaction %d has a second record in its home group", p.Participation.Number)
		participations = append(participations, &p.Participation)
	}
	q := &s.answers
	count := q.messages.GetCount()
	c.Require(q.byHome.GetCount() == count && q.byTransaction.GetCount() == count && q.byValue.GetCount() == count,
		"%d answers are deferred, but their indexes have %d, %d and %d rows",
		count, q.byHome.GetCount(), q.byTransaction.GetCount(), q.byValue.GetCount())
	return participations
}
