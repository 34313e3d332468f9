package lock

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// HandleLockProbe passes a probe from a waiter to another holder of its lock. A waiter that is compatible with
// the holders waits for the first of the queue instead.
func (s *State) HandleLockProbe(waiter core.Reference, operationID uint32, probe *enginepb.DeadlockProbe) {
	h := s.holds.FindParticipation(waiter).FindHold(operationID)
	if h == nil || h.Position == 0 {
		return
	}
	var lock enginepb.LockState
	s.locks.Read(h.Address, &lock)
	if lock.HasContinuation {
		return // h may be waiting only for the work budget.
	}
	if p, first := s.findBlockingWaiter(&lock, h); first != nil && p.GetReference() != waiter {
		s.exchange.SendMessage(p.Home,
			&exchange.Message{Kind: exchange.KindProbeHolder, Transaction: p.Number, OperationID: first.ID + 1, Probe: probe})
		return
	}
	hash := s.exchange.HashProbe(probe)
	if probe.Walk != nil {
		hash = tables.HashNumbers(waiter, probe.Walk.Seed)
	}
	holder, exists := s.findListedHolder(h.Address, waiter, probe)
	if !exists && hash%exchange.RandomHolderPeriod != 0 {
		if p, upgrade := s.findOtherUpgrade(waiter, h); upgrade != nil {
			s.exchange.SendMessage(p.Home,
				&exchange.Message{Kind: exchange.KindProbeHolder, Transaction: p.Number, OperationID: upgrade.ID + 1, Probe: probe})
			return
		}
	}
	if !exists {
		holder, exists = s.chooseHolder(probe, h.Address, hash, waiter)
	}
	if exists {
		home, number := core.SplitReference(holder)
		s.exchange.SendMessage(home, &exchange.Message{Kind: exchange.KindProbeHolder, Transaction: number, Probe: probe})
	}
}

// findListedHolder returns the holder among the last waits of probe that closes the shortest cycle.
func (s *State) findListedHolder(address []byte, waiter core.Reference, probe *enginepb.DeadlockProbe) (holder core.Reference, exists bool) {
	for _, wait := range slices.Backward(probe.Waits[max(0, len(probe.Waits)-exchange.MaxListedWaits):]) {
		holder = core.NewReference(int(wait.Home), wait.Transaction)
		if holder != waiter && s.isLockHolder(holder, address) {
			return holder, true
		}
	}
	return 0, false
}

// findOtherUpgrade returns the upgrade that follows the upgrade h in the queue, or else the first one, or nil. Any two
// upgrades of a lock form a cycle. Pairing neighbors lets concurrent probes choose different victims.
func (s *State) findOtherUpgrade(waiter core.Reference, h *holds.Hold) (*holds.Participation, *holds.Hold) {
	if !h.Exclusive || !s.isLockHolder(waiter, h.Address) {
		return nil, nil
	}
	for _, position := range []uint64{h.Position + 1, 0} {
		item, exists := s.waiters.SeekKey(s.HashAddress(h.Address), position)
		if exists && item.Transaction != waiter && s.isLockHolder(item.Transaction, h.Address) {
			if p, other := s.holds.FindWaiter(item); other.Exclusive && bytes.Equal(other.Address, h.Address) {
				return p, other
			}
		}
	}
	return nil, nil
}

func (s *State) isLockHolder(transaction core.Reference, address []byte) bool {
	p := s.holds.FindParticipation(transaction)
	return p != nil && p.SumGrants(address).LockCount > 0
}

// findBlockingWaiter returns the first waiter of the lock if both h and the holders are shared, and otherwise nil.
func (s *State) findBlockingWaiter(lock *enginepb.LockState, h *holds.Hold) (*holds.Participation, *holds.Hold) {
	if h.Exclusive || lock.ExclusiveHoldCount > 0 {
		return nil, nil
	}
	item, exists := s.waiters.SeekKey(s.HashAddress(h.Address), 0)
	for ; exists; item, exists = s.waiters.SeekKey(item.Key, item.Position+1) {
		if p, first := s.holds.FindWaiter(item); bytes.Equal(first.Address, h.Address) {
			return p, first
		}
	}
	return nil, nil
}

func (s *State) chooseHolder(probe *enginepb.DeadlockProbe, address []byte, hash uint64, waiter core.Reference) (holder core.Reference, exists bool) {
	var item holderRow
	if probe.FollowsDepth {
		item, exists = s.findDeepestHolder(address, hash, waiter)
	}
	if !exists {
		item, exists = s.findOtherHolder(&s.holders, address, hash, waiter)
	}
	if !exists {
		item, exists = s.findOtherHolder(&s.holders, address, 0, waiter)
	}
	return item.transaction, exists
}

// findOtherHolder searches holders, which is State.holders or State.waitingHolders.
func (s *State) findOtherHolder(holders *tables.Set[holderRow], address []byte, minimumRank uint64, waiter core.Reference) (holderRow, bool) {
	addressHash := s.HashAddress(address)
	item, exists := holders.SeekKey(addressHash, minimumRank)
	for ; exists; item, exists = holders.SeekKey(addressHash, item.rank+1) {
		if item.transaction != waiter && s.isLockHolder(item.transaction, address) {
			return item, true
		}
	}
	return holderRow{}, false
}

// newHolderItem has a pseudorandom rank, so that a seek from a random rank selects a random holder.
func (s *State) newHolderItem(p *holds.Participation, h *holds.Hold) holderRow {
	holder := p.GetReference()
	return holderRow{addressHash: s.HashAddress(h.Address), rank: tables.HashNumbers(holder, uint64(h.ID)), transaction: holder}
}

// A random walk rarely stays on a cycle whose locks have other holders, or whose transactions have other waits.
// Most probes therefore follow the longest path.
//
// The depth of a lock wait is 1 plus the greatest depth among the other holders of its lock, and that of a transaction is
// the greatest among its lock waits. With each probe, the home group asks the owners for the depths of some waits, and it
// reports each change of the transaction's depth to the participants. Depths settle outside a cycle, and keep growing
// on it. They only steer the probes, so an outdated one cannot make a victim.

const (
	maxWaitDepth = 32
	// The rank of an item in State.waitingHolders is maxWaitDepth minus the depth, above holderHashBits pseudorandom bits.
	holderHashBits = 56
	holderHashMask = 1<<holderHashBits - 1
)

// updateWaitingHolder inserts or deletes the item of a granted LOCK in State.waitingHolders, if it has one.
func (s *State) updateWaitingHolder(p *holds.Participation, h *holds.Hold, action tables.Action) {
	if depth := h.GetHolderDepth(); depth != 0 {
		item := s.newHolderItem(p, h)
		item.rank = uint64(maxWaitDepth-depth)<<holderHashBits | item.rank&holderHashMask
		s.waitingHolders.Update(action, item)
	}
}

// findDeepestHolder lets hash select among the other holders with the greatest depth, if that is positive.
func (s *State) findDeepestHolder(address []byte, hash uint64, waiter core.Reference) (holder holderRow, exists bool) {
	first, exists := s.findOtherHolder(&s.waitingHolders, address, 0, waiter)
	if exists {
		selected, isFound := s.findOtherHolder(&s.waitingHolders, address, first.rank&^holderHashMask|hash&holderHashMask, waiter)
		if isFound && selected.rank>>holderHashBits == first.rank>>holderHashBits {
			return selected, true
		}
	}
	return first, exists
}

// HandleWaitDepthQuery answers only if the depth of the wait differs from knownDepth.
func (s *State) HandleWaitDepthQuery(waiter core.Reference, operationID uint32, knownDepth int64) {
	h := s.holds.FindParticipation(waiter).FindHold(operationID)
	if h == nil || h.Position == 0 {
		return
	}
	depth := int64(1)
	if holder, exists := s.findOtherHolder(&s.waitingHolders, h.Address, 0, waiter); exists {
		depth = min(maxWaitDepth, 1+maxWaitDepth-int64(holder.rank>>holderHashBits))
	}
	if depth != knownDepth {
		home, number := core.SplitReference(waiter)
		s.exchange.SendDepth(home, exchange.KindWaitDepth, number, operationID, depth)
	}
}

// HandleHolderDepth defers the report for lack of budget, or behind an earlier one that may have been deferred.
func (s *State) HandleHolderDepth(source int, message *exchange.Message) {
	switch {
	case s.Root.DeferredWalkCount > 0 || !s.HasWork():
		s.exchange.DeferDeadlockMessage(source, message)
	default:
		s.StoreHolderDepth(source, message)
	}
}

func (s *State) StoreHolderDepth(source int, message *exchange.Message) {
	p := s.holds.FindParticipation(core.NewReference(source, message.Transaction))
	if p == nil {
		return
	}
	s.UsedWork += len(p.Holds)
	for _, h := range p.Holds {
		if h.Kind == progress.OperationLock && h.Position == 0 && h.GetHolderDepth() != message.Timestamp {
			s.updateWaitingHolder(p, h, tables.Delete)
			h.Amount, p.Record.Modified = message.Timestamp, true
			s.updateWaitingHolder(p, h, tables.Insert)
		}
	}
}
