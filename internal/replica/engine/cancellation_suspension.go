package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// While a cancellation request waits, the leader suspends the fetches of its transaction that are neither claimed nor
// exempt. That delay must not affect an outcome. So while a fetch is suspended, Apply completes the request instead of
// the fetch's timeout, the deadline, or a step that disables cancellation, withdraws the fetch or ends the program.
// An earlier message may lead to the last two, until a timeout, a reply, a contended lock or a late message overtakes
// the fetch.
//
// A message is late if its owner has accepted it after the request.

// uncontendedAnswer is the flag in the operation ID of an ANSWER that grants a lock without a wait.
const uncontendedAnswer = 4

// followsEarlierMessage reports whether the new fetch issued is between a message and the next reply or late message.
// The record does not name branches, so that message may have caused it.
func (s *State) followsEarlierMessage(t *Transaction, issued *enginepb.PendingOperation) bool {
	for _, other := range slices.Backward(t.Pending) {
		if other.Id < t.OperationCount {
			break
		}
		if other != issued && other.Fetch != nil {
			return other.Fetch.IsExemptFromSuspension // A step scans its record once.
		}
	}
	return !s.hasLateMessage(t) && GetMessagePhase(t.Record) == BeforeFirstReply
}

// exemptFetch applies an element of Entry.exempt_fetches.
func (s *State) exemptFetch(fetch *enginepb.FetchClaim) {
	if _, pending := s.expireOrModifyPending(fetch.Transaction, fetch.Operation); pending.GetFetch() != nil {
		pending.Fetch.IsExemptFromSuspension = true
	}
}

func (s *State) hasLateMessage(t *Transaction) bool {
	_, exists := s.findRequestItem(lateMessageTag | t.Number)
	return exists
}

func (s *State) awaitsCancellation(t *Transaction) bool {
	_, exists := s.findRequestItem(t.Number)
	return exists && !t.CancellationDisabled && t.Phase == phaseRunning
}

func (s *State) abortCancelled(t *Transaction) {
	s.abortTransaction(t, abortcode.Cancelled, "a client cancelled the transaction")
}

// observeGrantedMessage is called when m answers a wait of p. It returns the accept time that the answer must carry, or zero.
func (s *State) observeGrantedMessage(p *participation, m *storedMessage) (acceptTime int64) {
	switch {
	case p.transaction == nil:
		return m.AcceptTime
	case s.awaitsCancellation(p.transaction):
		// The accept time of a publication's copy is reduced by the margin.
		owner := s.getOwner(m.Content.Address)
		s.checkLateMessage(p.transaction, owner, m.AcceptTime+s.getClockSkewMargin(owner))
	}
	return 0
}

// checkLateMessage records the first late message of t. acceptTime is from the clock of owner.
func (s *State) checkLateMessage(t *Transaction, owner int, acceptTime int64) {
	if t == nil || !s.awaitsCancellation(t) || s.hasLateMessage(t) {
		return
	}
	request, _ := s.findRequestItem(t.Number)
	requestTime := int64(request.Rank)
	if s.root.Streams[owner].PassedBarrierTime < requestTime {
		requestTime += s.getClockSkewMargin(owner) // The message may have been in transit.
	}
	if acceptTime > requestTime {
		s.cancellationRequests.Insert(memory.Item{Key: lateMessageTag | t.Number})
	}
}

// isSuspendable reports whether a cancellation request suspends pending.
func (s *State) isSuspendable(pending *enginepb.PendingOperation) bool {
	return IsFetch(pending) && !pending.Claimed && (!pending.Fetch.GetIsExemptFromSuspension() || !s.isIdempotent(pending.Endpoint))
}

func (s *State) isSuspendedFetch(t *Transaction, pending *enginepb.PendingOperation) bool {
	return s.awaitsCancellation(t) && s.isSuspendable(pending)
}

func (s *State) hasSuspendedFetch(t *Transaction) bool {
	return s.awaitsCancellation(t) && slices.ContainsFunc(t.Pending, s.isSuspendable)
}

// observeCompetingChoice is called for each timeout, fetch reply and answer to a contended lock.
func (s *State) observeCompetingChoice(t *Transaction) {
	if s.hasSuspendedFetch(t) && !hasKey(&s.cancellationRequests, competingChoiceTag|t.Number) {
		s.cancellationRequests.Insert(memory.Item{Key: competingChoiceTag | t.Number})
	}
}

// cancelAtTimeout is called when the timer of pending has fired. It reports whether it has aborted t.
func (s *State) cancelAtTimeout(t *Transaction, pending *enginepb.PendingOperation) bool {
	isSuspended := s.isSuspendedFetch(t, pending)
	if isSuspended {
		s.abortCancelled(t)
	} else {
		s.observeCompetingChoice(t)
	}
	return isSuspended
}

// cancelAtContendedLock is called when owner has answered a contended lock of t, which awaits its cancellation. It
// reports whether it has aborted t. The leader waits for a barrier only to learn whether a remote lock is free. During
// that round trip, the cancellation of a holder must not let its cancelled waiters commit.
func (s *State) cancelAtContendedLock(owner int, t *Transaction) bool {
	if owner == s.group || s.mayHaveAwaitedWork(t) || len(s.ListAwaitedLockOwners(t)) == 0 {
		return false
	}
	s.abortCancelled(t)
	return true
}

// mayHaveAwaitedWork reports whether the cancellation of t may wait for anything but locks.
func (s *State) mayHaveAwaitedWork(t *Transaction) bool {
	if fenceSequence, _ := s.FindAwaitedFence(t); t.Runnable || fenceSequence != 0 || len(s.ListMessageOwners(t)) > 0 {
		return true
	}
	return s.AwaitsInternalAnswer(t) || slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		if pending.Kind == operationSelect {
			h := t.local.findHold(pending.Id)
			return h != nil && (h.position == 0 || h.isScanning() || s.wakeUps.GetCount() > 0)
		}
		return pending.Kind != operationLock && !s.isSuspendable(pending)
	})
}

// mayDependOnSuspension reports whether the cancellation request of t must replace step.
func (s *State) mayDependOnSuspension(t *Transaction, step *decodedStep) bool {
	if !s.hasSuspendedFetch(t) {
		return false
	}
	endsFetch := len(step.completion) > 0 || slices.ContainsFunc(step.cancelledOperations, func(id uint32) bool {
		pending := t.FindPending(id)
		return pending != nil && s.isSuspendable(pending)
	})
	return step.cancellationDisabled ||
		endsFetch && (s.hasLateMessage(t) || hasKey(&s.cancellationRequests, competingChoiceTag|t.Number))
}
