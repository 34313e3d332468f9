// Package counter is the owner's role for reservations, for unlocked reads of counters and map entries, and for the limit of a
// counter.
//
// Invariants:
//   - The reserved amount of a counter is the sum of its granted reservations.
//   - A request waits only for a transaction that was prepared on its address, or had finished, before it arrived, for
//     a barrier to a home with an intent on its address, or for a task that loads its value.
//   - Each finished transaction of this group, and each lasting prepare, has a mark on every counter that it may add to.
package counter

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/intents"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	timers   *timers.State
	tasks    *tasks.Queue
	exchange *exchange.State
	accounts *accounts.Table
	holds    *holds.State
	intents  *intents.Table

	marks markTable
	// blockedWaiters has the reservations and reads that wait for a prepare or an intent, and undecidedWaiters the reservations
	// that wait only for marks.
	blockedWaiters, undecidedWaiters tables.Set[holds.Waiter]
	// These order the same reservations by amount. blockedAmounts is derived, and omits those that can never be granted.
	blockedAmounts, undecidedAmounts tables.Set[waitingAmount]
	// intents.go describes these.
	awaitedHomes     tables.Set[awaitedHome]
	awaitedAddresses tables.NumberMap
}

// waitingAmount has a result of hashAddressUniquely as its addressKey.
type waitingAmount struct{ addressKey, amount, position uint64 }

// Config has what the role uses.
type Config struct {
	Shared   *core.Shared
	Timers   *timers.State
	Tasks    *tasks.Queue
	Exchange *exchange.State
	Accounts *accounts.Table
	Holds    *holds.State
	Intents  *intents.Table
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{
		Shared: config.Shared, timers: config.Timers, tasks: config.Tasks, exchange: config.Exchange, accounts: config.Accounts,
		holds: config.Holds, intents: config.Intents,
	}
	registry.AddStored("counter.marks", &s.marks)
	registry.AddStored("counter.blockedWaiters", &s.blockedWaiters)
	registry.AddStored("counter.undecidedWaiters", &s.undecidedWaiters)
	registry.AddStored("counter.undecidedAmounts", &s.undecidedAmounts)
	registry.AddStored("counter.awaitedHomes", &s.awaitedHomes)
	registry.AddStored("counter.awaitedAddresses", &s.awaitedAddresses)
	registry.AddDerived("counter.blockedAmounts", &s.blockedAmounts)
	return s
}

// CheckInvariants checks those of the package comment. It adds the reservations and waiters to expectedAccounts.
func (s *State) CheckInvariants(
	c *core.Checker, participations []*holds.Participation, getMarkSequence func(*holds.Participation) uint64, expectedAccounts *accounts.Table,
) {
	expected := &State{Shared: s.Shared, holds: s.holds, accounts: expectedAccounts}
	for _, p := range participations {
		if sequence := getMarkSequence(p); sequence != 0 {
			expected.InsertMarks(p, sequence)
		}
		for _, h := range p.Holds {
			if h.IsReservation() {
				expectedAccounts.GetAccount(h.Address).Reserved += h.Amount
			} else if h.Position != 0 && !h.IsWait() {
				expected.AddWaiter(p, h)
				_, isBlocked := s.accounts.FindPrepared(h.Address, h.BlockingTimestamp, func(int, int64) bool { return true })
				isBlocked = isBlocked || s.isAwaitingIntent(h.Address) || (h.BlockingTimestamp == noBlockingTimestamp && s.awaitsUndecided(h, 1))
				c.Require(isBlocked || s.tasks.HasTasks(tasks.Control), "reference %#x waits on %s, which has no intent, and no prepare at or below %d",
					p.GetReference(), core.DescribeAddress(h.Address), h.BlockingTimestamp)
			}
		}
	}
	c.RequireEqual("counter.marks", &s.marks, &expected.marks)
	c.RequireEqual("counter.blockedWaiters", &s.blockedWaiters, &expected.blockedWaiters)
	c.RequireEqual("counter.blockedAmounts", &s.blockedAmounts, &expected.blockedAmounts)
	c.RequireEqual("counter.undecidedWaiters", &s.undecidedWaiters, &expected.undecidedWaiters)
	c.RequireEqual("counter.undecidedAmounts", &s.undecidedAmounts, &expected.undecidedAmounts)
}
