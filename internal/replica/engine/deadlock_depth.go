package engine

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// A random walk rarely stays on a cycle whose locks have other holders, or whose transactions have other waits.
// Most probes therefore follow the longest path.
//
// The depth of a lock wait is 1 plus the greatest depth among the other holders of its lock, and that of a transaction is
// the greatest among its lock waits. With each probe, the home group asks the owners for the depths of some waits, and it
// reports each change of the transaction's depth to the participants. Depths settle outside a cycle, and keep growing
// on it. They only steer the probes, so an outdated one cannot make a victim.

const (
	maxWaitDepth = 32
	// maxDepthQueries limits the waits whose depth one probe updates, apart from the deepest.
	maxDepthQueries = 8
	// The rank of an item in State.waitingHolders is maxWaitDepth minus the depth, above holderHashBits pseudorandom bits.
	holderHashBits = 56
	holderHashMask = 1<<holderHashBits - 1
)

// getHolderDepth returns the reported depth of the transaction of a granted LOCK, which has no other use for amount.
func (h *hold) getHolderDepth() int64 { return h.amount }

// updateWaitingHolder inserts or deletes the item of a granted LOCK in State.waitingHolders, if it has one.
func (s *State) updateWaitingHolder(p *participation, h *hold, update func(*memory.Set, memory.Item)) {
	if depth := h.getHolderDepth(); depth != 0 {
		item := s.newHolderItem(p, h)
		item.Rank = uint64(maxWaitDepth-depth)<<holderHashBits | item.Rank&holderHashMask
		update(&s.waitingHolders, item)
	}
}

// findDeepestHolder lets hash select among the other holders with the greatest depth, if that is positive.
func (s *State) findDeepestHolder(address []byte, hash uint64, waiter reference) (holder memory.Item, exists bool) {
	first, exists := s.findOtherHolder(&s.waitingHolders, address, 0, waiter)
	if exists {
		selected, isFound := s.findOtherHolder(&s.waitingHolders, address, first.Rank&^holderHashMask|hash&holderHashMask, waiter)
		if isFound && selected.Rank>>holderHashBits == first.Rank>>holderHashBits {
			return selected, true
		}
	}
	return first, exists
}

// findDeepestWait returns nil unless a lock wait of t is known to have a depth above 1.
func (t *Transaction) findDeepestWait() *enginepb.PendingOperation {
	if deepestWait := t.DeadlockCheck.GetDeepestWait(); deepestWait != 0 {
		if pending := t.FindPending(deepestWait - 1); pending != nil && isLockWait(pending) {
			return pending
		}
	}
	return nil
}

// queryWaitDepths precedes a probe of t. hash selects the waits.
func (s *State) queryWaitDepths(t *Transaction, hash uint64) {
	if t.findLockWait(len(t.Pending)-1) == nil {
		return
	}
	deepest := t.findDeepestWait()
	if deepest == nil {
		s.setDepth(t, 1, 0)
	} else {
		s.setDepth(t, t.DeadlockCheck.Depth, deepest.Id)
		s.sendDepth(int(deepest.Groups[0]), kindQueryWaitDepth, t.Number, deepest.Id, t.DeadlockCheck.Depth)
	}
	for distance, queryCount := 0, 0; distance < len(t.Pending) && queryCount < maxDepthQueries; distance++ {
		if pending := t.Pending[(hash+uint64(distance))%uint64(len(t.Pending))]; pending != deepest && isLockWait(pending) {
			s.sendDepth(int(pending.Groups[0]), kindQueryWaitDepth, t.Number, pending.Id, 1)
			queryCount++
		}
	}
}

func (s *State) sendDepth(group int, kind enginepb.GroupMessageKind, number uint64, operationID uint32, depth int64) {
	message := s.newGroupMessage(kind, number)
	message.operationID, message.timestamp = operationID, depth
	s.sendMessage(group, message)
}

// handleWaitDepthQuery answers only if the depth of the wait differs from knownDepth.
func (s *State) handleWaitDepthQuery(waiter reference, operationID uint32, knownDepth int64) {
	h := s.findParticipation(waiter).findHold(operationID)
	if h == nil || h.position == 0 {
		return
	}
	depth := int64(1)
	if holder, exists := s.findOtherHolder(&s.waitingHolders, h.address, 0, waiter); exists {
		depth = min(maxWaitDepth, 1+maxWaitDepth-int64(holder.Rank>>holderHashBits))
	}
	if depth != knownDepth {
		home, number := splitReference(waiter)
		s.sendDepth(home, kindWaitDepth, number, operationID, depth)
	}
}

func (s *State) handleWaitDepth(number uint64, operationID uint32, depth int64) {
	t := s.transactions.findRecord(number)
	if t == nil || t.FindPending(operationID) == nil {
		return
	}
	if deepest := t.findDeepestWait(); deepest == nil || deepest.Id == operationID || depth >= t.DeadlockCheck.Depth {
		s.setDepth(s.transactions.modifyRecord(number), depth, operationID)
	}
}

// setDepth stores the depth of t and reports it if necessary. operationID is the deepest wait if depth exceeds 1.
func (s *State) setDepth(t *Transaction, depth int64, operationID uint32) {
	check := t.DeadlockCheck
	if depth != check.Depth || check.HasNewLock {
		for _, group := range t.Participants {
			s.sendDepth(int(group), kindHolderDepth, t.Number, 0, depth)
		}
	}
	check.Depth, check.DeepestWait, check.HasNewLock = depth, 0, false
	if depth > 1 {
		check.DeepestWait = operationID + 1
	}
}

// handleHolderDepth defers the report for lack of budget, or behind an earlier one that may have been deferred.
func (s *State) handleHolderDepth(source int, message *groupMessage) {
	switch {
	case s.root.DeferredWalkCount > 0 || s.usedWork >= s.workBudget:
		s.deferDeadlockMessage(source, message)
	default:
		s.storeHolderDepth(source, message)
	}
}

func (s *State) storeHolderDepth(source int, message *groupMessage) {
	p := s.findParticipation(newReference(source, message.transaction))
	if p == nil {
		return
	}
	s.usedWork += len(p.holds)
	for _, h := range p.holds {
		if h.kind == operationLock && h.position == 0 && h.getHolderDepth() != message.timestamp {
			s.updateWaitingHolder(p, h, (*memory.Set).Delete)
			h.amount, p.record.modified = message.timestamp, true
			s.updateWaitingHolder(p, h, (*memory.Set).Insert)
		}
	}
}
