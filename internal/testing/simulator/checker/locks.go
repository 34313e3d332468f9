package checker

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// lockWait is what the log of a key's owner has shown of a lock request.
type lockWait struct {
	// hasArrived is set once the owner has applied the request from another group.
	hasArrived bool
	// arrivalTime is the owner's time of that entry.
	arrivalTime int64
	// followsEarlierRequest is set if a request from before its start was still queued after its arrival, or held the
	// lock beyond its timeout.
	followsEarlierRequest bool
	// mustTimeOut is set if another transaction still held the lock when the owner's clock had passed the timeout.
	mustTimeOut bool
}

// noteLockArrivals is called before the group applies chunks.
func (c *Checker) noteLockArrivals(g *groupLog, chunks []*enginepb.Chunk) {
	appliedCounts := make([]uint64, len(c.groups))
	for _, chunk := range chunks {
		if chunk.Sequence != g.state.GetStream(int(chunk.Group)).LastReceived+appliedCounts[chunk.Group]+1 {
			continue
		}
		appliedCounts[chunk.Group]++
		var content enginepb.ChunkContent
		decodeMessage(chunk.Content, &content)
		for _, message := range content.Messages {
			if message.Operation.GetKind() == programpb.OperationKind_OPERATION_KIND_LOCK {
				c.noteLockArrival(c.groups[chunk.Group], g, message)
			}
		}
	}
}

func (c *Checker) noteLockArrival(home, owner *groupLog, request *enginepb.GroupMessage) {
	stored := home.state.FindTransaction(request.Transaction)
	if stored == nil {
		return
	}
	for _, wait := range c.transactions[stored.Id].locks {
		if wait.Id == request.Operation.Id {
			wait.hasArrived, wait.arrivalTime, wait.requestEntry = true, owner.time.wall, c.entryCount
		}
	}
}

// markLostLockWaits is called when the owner g has the time of an entry, but has not applied its commands.
func (c *Checker) markLostLockWaits(g *groupLog) {
	for _, home := range c.groups {
		for _, t := range home.openTransactions {
			for _, wait := range t.locks {
				isQueued := wait.choice == nil && c.getOwner(wait.Address) == g.group && (wait.hasArrived || home == g)
				if isQueued && wait.hasArrived && !wait.followsEarlierRequest {
					wait.followsEarlierRequest = c.hasEarlierRequest(wait, g)
				}
				isOverdue := g.time.wall >= wait.latestStartTime+wait.getOwnerTimeout(g.group)
				if isOverdue && !isQueued && wait.choice == nil && c.getOwner(wait.Address) == g.group {
					wait.followsEarlierRequest = wait.followsEarlierRequest || c.hasEarlierHolder(wait)
				}
				if isQueued && isOverdue {
					wait.mustTimeOut = wait.mustTimeOut || c.hasConflictingHolder(wait, g.time.wall)
				}
			}
		}
	}
}

// hasEarlierRequest reports whether a conflicting request has reached owner before the start of wait, and is still pending.
func (c *Checker) hasEarlierRequest(wait *issuedOperation, owner *groupLog) bool {
	return slices.ContainsFunc(c.requests[string(wait.Address)], func(other *issuedOperation) bool {
		home := c.groups[other.transaction.home]
		isEarlier := (other.hasArrived || home == owner) && cmp.Or(other.arrivalTime, other.latestStartTime) <= wait.timerStart.logTime
		if !isEarlier || other.choice != nil || !c.isConflicting(wait, other) {
			return false
		}
		number, _ := home.state.FindTransactionNumber(other.transaction.id)
		pending := home.state.FindTransaction(number).FindPending(other.Id)
		return pending != nil && pending.Digest == other.Digest && len(pending.UnconfirmedGroups) == 0 &&
			(pending.TimeoutTime == 0 || owner.time.wall < other.timerStart.logTime+other.Timeout)
	})
}

// hasEarlierHolder reports whether a conflicting request that has reached the owner before the start of wait holds the lock.
func (c *Checker) hasEarlierHolder(wait *issuedOperation) bool {
	return slices.ContainsFunc(c.requests[string(wait.Address)], func(other *issuedOperation) bool {
		return cmp.Or(other.arrivalTime, other.latestStartTime) <= wait.timerStart.logTime && c.isConflictingHolder(wait, other)
	})
}

func (c *Checker) isConflictingHolder(wait, other *issuedOperation) bool {
	return other.choice != nil && other.mayBeGranted() && c.isConflicting(wait, other)
}

func (c *Checker) isConflicting(wait, other *issuedOperation) bool {
	return other.transaction != wait.transaction && (other.Exclusive || wait.Exclusive) && !other.isCancelled &&
		c.isRunning(other.transaction)
}

// hasConflictingHolder counts the timeout of a delayed request from its arrival for a holder that has overtaken it,
// unless the request would also have been queued without the delay.
func (c *Checker) hasConflictingHolder(wait *issuedOperation, ownerTime int64) bool {
	isDelayed := !wait.followsEarlierRequest && wait.arrivalTime > wait.timerStart.logTime+clockAllowance.Microseconds()
	return slices.ContainsFunc(c.requests[string(wait.Address)], func(other *issuedOperation) bool {
		hasOvertaken := isDelayed && cmp.Or(other.arrivalTime, other.latestStartTime) > wait.timerStart.logTime
		if hasOvertaken && ownerTime < wait.arrivalTime+wait.Timeout {
			return false
		}
		return c.isConflictingHolder(wait, other)
	})
}

// mayBeGranted includes an unanswered request, whose grant may be in flight to the home group.
func (o *issuedOperation) mayBeGranted() bool {
	return o.choice == nil || o.choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK
}

func (c *Checker) isRunning(t *transaction) bool {
	state := c.groups[t.home].state
	number, isOpen := state.FindTransactionNumber(t.id)
	return isOpen && state.FindTransaction(number).Phase == enginepb.Phase_PHASE_RUNNING
}

func checkLockGrant(wait *issuedOperation) {
	if wait.mustTimeOut {
		Fail(CheckOrder, "operation %d of transaction %q gets a lock that became free after its timeout",
			wait.Id, wait.transaction.id)
	}
}

// hasCompetingRequest reports whether another transaction has ever requested the lock of wait.
func (c *Checker) hasCompetingRequest(wait *issuedOperation) bool {
	return slices.ContainsFunc(c.requests[string(wait.Address)], func(other *issuedOperation) bool {
		return other.transaction != wait.transaction
	})
}

// checkLockTimeout requires that a delay between the groups alone does not cause a timeout.
func (c *Checker) checkLockTimeout(wait *issuedOperation) {
	if !c.hasCompetingRequest(wait) {
		Fail(CheckOrder, "operation %d of transaction %q times out on a lock that no other transaction has requested",
			wait.Id, wait.transaction.id)
	}
}

// checkDeadlockVictim requires a cycle through victim in the union of the wait-for graphs during its wait.
func (c *Checker) checkDeadlockVictim(victim *issuedOperation) {
	c.countEvent("deadlock")
	reached := c.listBlockingWaits(victim, victim.issueEntry)
	for index := 0; index < len(reached); index++ {
		for _, wait := range c.listBlockingWaits(reached[index], victim.issueEntry) {
			if !slices.Contains(reached, wait) {
				reached = append(reached, wait)
			}
		}
	}
	if !slices.Contains(reached, victim) {
		Fail(CheckLock, "operation %d of transaction %q ends as a deadlock, but was on no cycle of waits",
			victim.Id, victim.transaction.id)
	}
}

// listBlockingWaits returns the waits that the other holders of the lock of wait have had since firstEntry.
func (c *Checker) listBlockingWaits(wait *issuedOperation, firstEntry int) (blocking []*issuedOperation) {
	for _, held := range c.requests[string(wait.Address)] {
		holder := held.transaction
		if holder == wait.transaction || (holder.outcome != nil && holder.outcomeEntry < firstEntry) {
			continue
		}
		for _, next := range holder.locks {
			// A shared request also waits for an exclusive one that is queued before it, even if that times out later.
			mayBlock := (next != held && held.mayBeGranted()) || (next == held && held.Exclusive && !wait.Exclusive && held.mayPrecedeInQueue(wait))
			if mayBlock && (next.choice == nil || next.answerEntry >= firstEntry) {
				blocking = append(blocking, next)
			}
		}
	}
	return blocking
}

// mayPrecedeInQueue reports whether o has reached the owner no later than wait, or may be an upgrade.
func (o *issuedOperation) mayPrecedeInQueue(wait *issuedOperation) bool {
	isUpgrade := slices.ContainsFunc(o.transaction.locks, func(other *issuedOperation) bool {
		return other != o && slices.Equal(other.Address, o.Address)
	})
	return isUpgrade || o.requestEntry <= wait.requestEntry
}
