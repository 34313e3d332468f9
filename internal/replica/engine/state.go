// Package engine is the replicated state machine of one group. Apply is its only writer. It runs no user code and does no I/O
// apart from its two stores, and its result depends only on the log.
//
// This package has the order of an entry's phases, and dispatches commands, messages, timers and tasks to the roles in its
// subpackages. A package imports only those in lower rows:
//
//	home      participant
//	          counter  lock  channel  children
//	holds     handover  intents
//	exchange  restoration
//	timers    tasks  catalog  accounts
//	core
//	progress
//	tables
//
// The home imports none of the owner's roles, and those do not import each other. They exchange messages through package exchange.
//
// The hashes do not see a value change in place, so each record in memory, cached value and recent history block also has
// a checksum, which every use verifies. The assertions in Apply are always enabled. The simulator also runs
// State.CheckInvariants after every entry.
package engine

import (
	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/children"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/counter"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/handover"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/lock"
	"github.com/gendry-freight/reprise/internal/replica/engine/participant"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/restoration"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State is the replicated state of one group. It is not safe for concurrent use.
type State struct {
	shared   *core.Shared
	registry tables.Registry
	result   Result
	// cells is nil if all records stay in memory.
	cells *memory.CellStore

	timers        *timers.State
	tasks         *tasks.Queue
	exchange      *exchange.State
	catalog       *catalog.State
	restoration   *restoration.State
	accounts      *accounts.Table
	holds         *holds.State
	intents       *intents.Table
	intentTracker *intents.Tracker
	counter       *counter.State
	lock          *lock.State
	channel       *channel.State
	children      *children.State
	participant   *participant.State
	home          *home.State
	handover      *handover.State

	// deferredCommands has encoded entries that wait for the decision of a move, under the keys from 0 on.
	deferredCommands tables.NumberMap
	movePreload      movePreload
}

// New returns the initial state of a group. The order in which it creates the roles is part of the snapshot format.
func New(group, groupCount int) *State {
	s := &State{accounts: &accounts.Table{}}
	shared, registry := core.NewShared(group, groupCount, &s.result.Block), &s.registry
	shared.FinishCommand, shared.ReleaseRecords, shared.PrefetchRecords = s.finishCommand, s.releaseRecords, s.prefetchRecords
	s.shared, s.accounts.Loads = shared, &shared.Loads
	registry.AddStored("accounts", s.accounts)
	s.timers = timers.NewState(timers.Config{
		Shared: shared, HandleTimer: s.handleTimer, RemoveMargin: s.removeTimerMargin, AddPrefetch: s.addTimerPrefetch,
		IsFrozen: movedRows{s}.IsFrozen,
	}, registry)
	s.tasks = tasks.NewQueue(shared, registry)
	s.exchange = exchange.NewState(exchange.Config{Shared: shared, Timers: s.timers, Tasks: s.tasks}, registry)
	s.catalog = catalog.NewState(catalog.Config{Shared: shared})
	s.restoration = restoration.NewState(restoration.Config{Shared: shared, Catalog: s.catalog}, registry)
	s.holds = holds.NewState(holds.Config{Shared: shared, Timers: s.timers, Tasks: s.tasks, Exchange: s.exchange, Accounts: s.accounts}, registry)
	s.intents, s.intentTracker = intents.NewTable(shared, s.timers, s.accounts, registry), intents.NewTracker(shared, s.exchange, registry)
	s.counter = counter.NewState(counter.Config{
		Shared: shared, Timers: s.timers, Tasks: s.tasks, Exchange: s.exchange, Accounts: s.accounts, Holds: s.holds, Intents: s.intents,
	}, registry)
	s.lock = lock.NewState(lock.Config{
		Shared: shared, Timers: s.timers, Tasks: s.tasks, Exchange: s.exchange, Accounts: s.accounts, Holds: s.holds,
	}, registry)
	s.channel = channel.NewState(channel.Config{Shared: shared, Timers: s.timers, Tasks: s.tasks, Exchange: s.exchange, Holds: s.holds}, registry)
	s.children = children.NewState(children.Config{Shared: shared, Catalog: s.catalog, Report: &s.result.StartReport, OnIDReleased: s.forgetReleasedID}, registry)
	s.participant = participant.NewState(participant.Config{
		Shared: shared, Timers: s.timers, Tasks: s.tasks, Exchange: s.exchange, Accounts: s.accounts, Holds: s.holds,
		Counter: s.counter, Lock: s.lock, Channel: s.channel, Children: s.children, Changes: &s.result.Changes,
	}, registry)
	s.home = home.NewState(home.Config{
		Shared: shared, Timers: s.timers, Tasks: s.tasks, Exchange: s.exchange, Catalog: s.catalog, Restoration: s.restoration, Holds: s.holds,
		Intents: s.intentTracker, Participant: s.participant, Report: &s.result.TransactionReport,
	}, registry)
	s.holds.SetHome(s.home)
	s.handover = handover.NewState(handover.Config{
		Shared: shared, Timers: s.timers, Exchange: s.exchange, Catalog: s.catalog, Restoration: s.restoration, Rows: movedRows{s},
	}, registry)
	shared.BeforeModify = s.handover.ResolvePrecopy
	registry.AddStored("engine.deferredCommands", &s.deferredCommands)
	return s
}

// AttachData sets the data store. It must precede Apply and GetHash.
func (s *State) AttachData(data core.Data) {
	s.shared.Data = data
	s.accounts.AttachData(data)
}

// AttachCellStore lets store move transactions, participations and messages to disk. It must precede Load. Any method may
// then block on a read, and panics if that fails; see memory.CellStoreConfig.
func (s *State) AttachCellStore(store *memory.CellStore) {
	s.cells = store
	s.registry.AttachCellStore(store)
	s.channel.AttachCellStore(store)
}

// GetHash returns the hash of the whole state: the memory, the committed data and, through the root's
// hash chain, every outcome.
func (s *State) GetHash() uint64 {
	s.registry.FlushRecords()
	return s.hashState(true)
}

// GetAttestedHash is cheap enough for every entry. It leaves out only the cells and leaderWork; an
// attestation covers the record of its own transaction anyway.
func (s *State) GetAttestedHash() uint64 { return s.hashState(false) }

func (s *State) hashState(includesRecords bool) uint64 {
	s.shared.EncodeBuffer = tables.AppendWord(s.registry.AppendHashes(s.shared.EncodeMessage(s.shared.Root), includesRecords), s.shared.Data.GetHash())
	return xxh3.Hash(s.shared.EncodeBuffer)
}

// SetAddressHashBits shortens the hashes of addresses, so that tests meet collisions. Every replica of a group must
// call it with the same bitCount, before Load and Apply.
func (s *State) SetAddressHashBits(bitCount int) {
	s.shared.AddressHasher = progress.AddressHasher{Shift: uint8(64 - bitCount)}
}

// SetWorkLimit replaces core.DefaultWorkLimit, so that tests reach the tasks. It has the conditions of SetAddressHashBits.
func (s *State) SetWorkLimit(limit int) { s.shared.WorkLimit = limit }

// EnableEagerEviction keeps no record decoded, which is slow. Tests compare such a state with an ordinary one, to find a change
// that does not reach its cell.
func (s *State) EnableEagerEviction() { s.registry.EnableEagerEviction() }

// CheckInvariants returns an error that describes each broken invariant, or nil. It visits the whole state, and is
// called between entries by tests and the simulator.
func (s *State) CheckInvariants() error {
	s.registry.FlushRecords()
	c := &core.Checker{Group: s.shared.Group}
	participations := append(s.home.CheckInvariants(c, s.children.CountReservedStarts()), s.holds.CheckInvariants(c)...)
	s.participant.CheckInvariants(c, participations, s.checkPrecopies(c))
	s.exchange.CheckInvariants(c)
	s.intents.CheckInvariants(c)
	return c.GetError()
}
