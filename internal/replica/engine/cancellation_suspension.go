package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// While a cancellation request waits, the leader suspends most fetches of its transaction. The program must not reach
// an outcome because of that delay, so Apply completes the request instead of:
//
//   - a timeout of such a fetch, or the deadline while one is pending;
//   - a step that disables cancellation while the timeout of such a fetch runs;
//   - a step that withdraws such a fetch, ends the program or disables cancellation, after a timer or a late message
//     that the reply could have preceded.
//
// A message is late if its owner has accepted it after the request.

// LateMessage describes the first late message of a transaction. The zero value means that there is none.
type LateMessage struct {
	exists bool
	// operationCount is that of the transaction when operation was answered.
	operation, operationCount uint32
}

// GetLateMessage returns the LateMessage of t.
func (s *State) GetLateMessage(t *Transaction) LateMessage {
	item, exists := s.findRequestItem(lateMessageTag | t.Number)
	return LateMessage{exists, uint32(item.Rank), uint32(item.Value)}
}

func (s *State) awaitsCancellation(t *Transaction) bool {
	_, exists := s.findRequestItem(t.Number)
	return exists && !t.CancellationDisabled && t.Phase == phaseRunning
}

func (s *State) abortCancelled(t *Transaction) {
	s.abortTransaction(t, abortcode.Cancelled, "a client cancelled the transaction")
}

// observeGrantedMessage is called when m answers h. It returns the accept time that the answer must carry, or zero.
func (s *State) observeGrantedMessage(p *participation, h *hold, m *storedMessage) (acceptTime int64) {
	switch {
	case !s.HasVersion4():
	case p.transaction == nil:
		return m.AcceptTime
	case s.awaitsCancellation(p.transaction):
		// The accept time of a publication's copy is reduced by the margin.
		owner := s.getOwner(m.Content.Address)
		s.checkLateMessage(p.transaction, h.id, owner, m.AcceptTime+s.getClockSkewMargin(owner))
	}
	return 0
}

// checkLateMessage records the first late message of t. acceptTime is from the clock of owner.
func (s *State) checkLateMessage(t *Transaction, operationID uint32, owner int, acceptTime int64) {
	if t == nil || !s.awaitsCancellation(t) || s.GetLateMessage(t).exists {
		return
	}
	request, _ := s.findRequestItem(t.Number)
	requestTime := int64(request.Rank)
	if s.root.Streams[owner].PassedBarrierTime < requestTime {
		requestTime += s.getClockSkewMargin(owner) // The message may have been in transit.
	}
	if acceptTime > requestTime {
		s.cancellationRequests.Insert(
			memory.Item{Key: lateMessageTag | t.Number, Rank: uint64(operationID), Value: uint64(t.OperationCount)})
	}
}

// cancelAtTimeout is called when the timer of pending has fired. It reports whether it has aborted t.
func (s *State) cancelAtTimeout(t *Transaction, pending *enginepb.PendingOperation) bool {
	switch {
	case !s.awaitsCancellation(t):
	case IsFetch(pending) && !pending.Claimed:
		s.abortCancelled(t)
		return true
	case !hasKey(&s.cancellationRequests, firedTimerTag|t.Number):
		s.cancellationRequests.Insert(memory.Item{Key: firedTimerTag | t.Number})
	}
	return false
}

// listSuspendedFetches returns the fetches of t that the leader may have suspended. The log does not show whether an
// idempotent one was sent before the request.
func (s *State) listSuspendedFetches(t *Transaction) (fetches []*enginepb.PendingOperation) {
	if !s.awaitsCancellation(t) {
		return nil
	}
	late := s.GetLateMessage(t)
	phase := GetMessagePhase(t.Record, late)
	for _, pending := range t.Pending {
		if IsFetch(pending) && !pending.Claimed &&
			(!s.isIdempotent(pending.Endpoint) || late.LimitPhase(phase, pending.Id) != BeforeFirstReply) {
			fetches = append(fetches, pending)
		}
	}
	return fetches
}

// mayDependOnSuspension reports whether the cancellation request of t must replace step.
func (s *State) mayDependOnSuspension(t *Transaction, step *decodedStep) bool {
	for _, fetch := range s.listSuspendedFetches(t) {
		if step.cancellationDisabled && fetch.TimeoutTime != 0 {
			return true
		}
		if (step.cancellationDisabled || len(step.completion) > 0 || slices.Contains(step.cancelledOperations, fetch.Id)) &&
			(s.GetLateMessage(t).exists || hasKey(&s.cancellationRequests, firedTimerTag|t.Number)) {
			return true
		}
	}
	return false
}
