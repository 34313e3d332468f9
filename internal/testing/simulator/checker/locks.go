package checker

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// lockWait is what the log of a key's owner has shown of a lock request.
type lockWait struct {
	// isOverdue is set once the owner's clock has passed the timeout.
	isOverdue bool
	// mustBeGranted is set if every other transaction that had requested the lock had committed by then.
	mustBeGranted bool
	// mustTimeOut is set if another transaction still held the lock when the owner's clock had passed the timeout.
	mustTimeOut bool
}

// markOverdueLockWaits is called when the owner g has the time of an entry, but has not applied its commands.
func (c *Checker) markOverdueLockWaits(g *groupLog) {
	for _, home := range c.groups {
		for _, t := range home.openTransactions {
			for _, wait := range t.locks {
				arrival, hasArrived := wait.getArrival(g.group)
				if wait.choice != nil || c.getOwner(wait.Address) != g.group || !hasArrived {
					continue
				}
				if !wait.isOverdue && arrival.start.getOverdueTime(arrival.timeout, g.time) >= 0 {
					wait.isOverdue, wait.mustBeGranted = true, !c.hasCompetingRequest(wait)
				}
				wait.mustTimeOut = wait.mustTimeOut || (g.time.wall >= arrival.latestTimeoutTime && c.hasConflictingHolder(wait))
			}
		}
	}
}

func (c *Checker) hasConflictingHolder(wait *issuedOperation) bool {
	return slices.ContainsFunc(c.requests[string(wait.Address)], func(other *issuedOperation) bool {
		return other.transaction != wait.transaction && (other.Exclusive || wait.Exclusive) && other.choice != nil &&
			other.mayBeGranted() && !other.isCancelled && c.isRunning(other.transaction)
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

// hasCompetingRequest reports whether another transaction has requested the lock of wait, and has not committed.
func (c *Checker) hasCompetingRequest(wait *issuedOperation) bool {
	return slices.ContainsFunc(c.requests[string(wait.Address)], func(other *issuedOperation) bool {
		outcome := other.transaction.outcome
		return other.transaction != wait.transaction && (outcome == nil || outcome.ErrorCode != "")
	})
}

// checkLockTimeout requires that a delay between the groups alone does not cause a timeout.
func (c *Checker) checkLockTimeout(wait *issuedOperation) {
	if wait.mustBeGranted {
		Fail(CheckOrder, "operation %d of transaction %q times out on a lock whose holders had all committed",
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
			if next != held && held.mayBeGranted() && (next.choice == nil || next.answerEntry >= firstEntry) {
				blocking = append(blocking, next)
			}
		}
	}
	return blocking
}
