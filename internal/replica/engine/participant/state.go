// Package participant is what a transaction addresses in the owner of a key. It passes each request to the role for its kind of
// key, and runs the owner's side of the commit across all of them.
//
// Invariants:
//   - A prepare promises that its effects can be applied, so a COMMIT cannot fail. Its timestamp is at most the clock.
//     A DIRECT_COMMIT relies on the promises of package intents instead.
//   - An account is retained once for each waiter and effect on it, and lists exactly the prepares that affect it.
//
// A request carries its timeout and the time until its deadline as durations. The owner runs both timers, and answers
// once. Each grant compares the timeout with the time since which the message or lock has been available, so the order of
// timers decides nothing. At the deadline the owner returns the request, and the home repeats it if its deadline has
// moved. internal/testing/waitmodel specifies these rules.
//
// A barrier is a message whose answer follows everything that the other group has sent before. A lock timeout behind
// prepared holders, and an overflow beside a prepared debit, wait for a barrier to their homes.
package participant

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/children"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/counter"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/lock"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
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
	holds    *holds.State
	counter  *counter.State
	lock     *lock.State
	channel  *channel.State
	children *children.State
	changes  *[]accounts.Change

	prepares tables.Set[prepareRow]
	// lastWrites maps an address to the timestamp of its value, as a word, and the ID of its writer; see applyWrite.
	lastWrites memory.Table
}

// Config has what the role uses.
type Config struct {
	Shared   *core.Shared
	Timers   *timers.State
	Tasks    *tasks.Queue
	Exchange *exchange.State
	Accounts *accounts.Table
	Holds    *holds.State
	Counter  *counter.State
	Lock     *lock.State
	Channel  *channel.State
	Children *children.State
	Changes  *[]accounts.Change
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{
		Shared: config.Shared, timers: config.Timers, tasks: config.Tasks, exchange: config.Exchange, accounts: config.Accounts,
		holds: config.Holds, counter: config.Counter, lock: config.Lock, channel: config.Channel,
		children: config.Children, changes: config.Changes,
	}
	registry.AddStored("participant.prepares", &s.prepares)
	registry.AddStored("participant.lastWrites", &s.lastWrites)
	return s
}

// IndexHolds adds the holds of a loaded or imported participation to the derived indexes.
func (s *State) IndexHolds(p *holds.Participation) {
	for _, h := range p.Holds {
		s.channel.IndexHold(p, h)
		s.counter.IndexHold(h)
	}
}

// AddIndexPrefetch prepares for IndexHolds.
func (s *State) AddIndexPrefetch(queue *memory.PrefetchQueue, p *holds.Participation) {
	for _, h := range tables.GetFirstElements(p.Holds) {
		s.channel.AddHoldPrefetch(queue, h)
	}
}

// AddRequestPrefetch prepares for HandleRequest.
func (s *State) AddRequestPrefetch(requested *progress.Request, cases []progress.SelectCase) {
	s.channel.AddCasePrefetch(cases)
	if requested.Kind == progress.OperationReserve {
		s.holds.AddAccountPrefetch(requested.Address)
	}
}

// CheckInvariants derives the accounts and the tables of the owner's roles from all participations in this
// group, and compares them with the stored ones. It adds to expectedAccounts.
func (s *State) CheckInvariants(c *core.Checker, participations []*holds.Participation, expectedAccounts *accounts.Table) {
	slices.SortFunc(participations, func(a, b *holds.Participation) int { return cmp.Compare(a.PrepareTimestamp, b.PrepareTimestamp) })
	expected := &State{accounts: expectedAccounts}
	for _, p := range participations {
		c.Require(p.PrepareTimestamp <= s.Root.Clock,
			"reference %#x is prepared at %d, above the clock %d", p.GetReference(), p.PrepareTimestamp, s.Root.Clock)
		expected.markPrepared(p)
	}
	s.counter.CheckInvariants(c, participations, s.getMarkSequence, expected.accounts)
	s.lock.CheckInvariants(c, participations, expected.accounts)
	s.channel.CheckInvariants(c, participations)
	s.checkLastWrites(c)
	err := s.accounts.CompareTentative(expected.accounts)
	c.Require(err == nil, "%v", err)
}

// getMarkSequence returns zero if p has no marks.
func (s *State) getMarkSequence(p *holds.Participation) uint64 {
	if p.PrepareTimestamp == 0 {
		return p.Transaction.GetEnding().GetSequence()
	}
	if item, exists := s.findMarkedPrepare(p); exists {
		return item.markSequence
	}
	return 0
}

// BuildIndexes derives those of the owner's roles from a snapshot, apart from the holds of this group's transactions.
func (s *State) BuildIndexes() {
	s.holds.BuildIndexes(s.AddIndexPrefetch, s.IndexHolds)
	s.channel.BuildIndexes()
	s.children.BuildIndexes()
}
