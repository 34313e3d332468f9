// Package lock is the owner's role for the locks of map entries.
//
// Invariants:
//   - A lock counts exactly its granted holds. If one is exclusive, all belong to one transaction.
//   - Waiters are served in the order of their positions, in which an upgrade precedes the others.
//   - A lock with a waiter has a holder, or a continuation that passes it on.
//   - A waiter is granted a lock only if that was free before its timeout.
package lock

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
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

	// locks is keyed by address.
	locks   tables.Map[*enginepb.LockState]
	waiters tables.Set[holds.Waiter]
	// deferredWaiters has those whose timeout or upgrade waits for the continuation of their lock.
	deferredWaiters tables.Set[holds.Waiter]
	holders         tables.Set[holderRow]
}

// holderRow is a granted lock. rank is pseudorandom.
type holderRow struct {
	addressHash, rank uint64
	transaction       core.Reference
}

func (s *State) newHolderItem(p *holds.Participation, h *holds.Hold) holderRow {
	holder := p.GetReference()
	return holderRow{addressHash: s.HashAddress(h.Address), rank: tables.HashNumbers(holder, 0) ^ uint64(h.ID), transaction: holder}
}

func (r holderRow) getOperationID() uint32 {
	return uint32(r.rank ^ tables.HashNumbers(r.transaction, 0))
}

// Config has what the role uses.
type Config struct {
	Shared   *core.Shared
	Timers   *timers.State
	Tasks    *tasks.Queue
	Exchange *exchange.State
	Accounts *accounts.Table
	Holds    *holds.State
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{
		Shared: config.Shared, timers: config.Timers, tasks: config.Tasks, exchange: config.Exchange, accounts: config.Accounts,
		holds: config.Holds,
	}
	registry.AddStored("lock.locks", &s.locks)
	registry.AddStored("lock.waiters", &s.waiters)
	registry.AddStored("lock.deferredWaiters", &s.deferredWaiters)
	registry.AddStored("lock.holders", &s.holders)
	return s
}

// CheckInvariants checks those of the package comment. It adds the waiters to expectedAccounts.
func (s *State) CheckInvariants(c *core.Checker, participations []*holds.Participation, expectedAccounts *accounts.Table) {
	expected := &State{Shared: s.Shared, holds: s.holds, accounts: expectedAccounts}
	for _, p := range participations {
		for _, h := range p.Holds {
			if h.Kind != progress.OperationLock {
				continue
			}
			var lock enginepb.LockState
			s.locks.Read(h.Address, &lock)
			if h.Position != 0 {
				expected.AddWaiter(p, h)
				c.Require(lock.HoldCount > 0 || lock.HasContinuation,
					"reference %#x waits for the free lock %s", p.GetReference(), core.DescribeAddress(h.Address))
				continue
			}
			expected.AddLockHold(p, h)
			ownCount := p.SumGrants(h.Address).LockCount
			c.Require(!h.Exclusive || ownCount == lock.HoldCount, "reference %#x locks %s exclusively, but has %d of its %d holds",
				p.GetReference(), core.DescribeAddress(h.Address), ownCount, lock.HoldCount)
		}
	}
	var holdCounts tables.Map[*enginepb.LockState]
	for _, address := range s.locks.ListKeys() {
		var lock enginepb.LockState
		s.locks.Read(address, &lock)
		c.Require(!lock.HasContinuation || s.tasks.HasTasks(tasks.Backlog), "the lock %s has lost its continuation", core.DescribeAddress(address))
		holdCounts.Write(address, &enginepb.LockState{HoldCount: lock.HoldCount, ExclusiveHoldCount: lock.ExclusiveHoldCount})
	}
	c.RequireEqual("lock.locks", &holdCounts, &expected.locks)
	c.RequireEqual("lock.holders", &s.holders, &expected.holders)
	c.RequireEqual("lock.waiters", &s.waiters, &expected.waiters)
}
