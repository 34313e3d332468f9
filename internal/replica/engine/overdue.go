package engine

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// maxOverdueIDCount bounds OverdueTransactions.IDs.
const maxOverdueIDCount = 20

// OverdueTransactions counts transactions, and names the first few.
type OverdueTransactions struct {
	Count uint64
	IDs   []string
}

func (o *OverdueTransactions) addTransaction(id string) {
	o.Count++
	if len(o.IDs) < maxOverdueIDCount {
		o.IDs = append(o.IDs, strings.Clone(id))
	}
}

// OverdueScan counts what would end at once if a restore did not hold the timers. Something with a margin has two
// timers, and is counted at the ordinary one if both are due.
type OverdueScan struct {
	// PastDeadline has the transactions whose deadline has passed. PastTimeout has those of the others in which an
	// After, a sleep, a lock timeout or the time limit of a fetch has passed.
	PastDeadline, PastTimeout OverdueTransactions
	// MessageCount is the number of messages and publications whose TTL has passed.
	MessageCount uint64
	// ActiveCount is the number of transactions in PastDeadline and PastTimeout for which mayBeDelayedByHold is true.
	ActiveCount uint64
	// DelayedCount is the number of transactions, overdue or not, for which hasDelayedRequest is true.
	DelayedCount uint64

	time, monotonicTime int64
	// next is the first timer that the scan has not visited.
	next memory.Item
	// nextTransaction is the first transaction number that DelayedCount does not cover.
	nextTransaction uint64
}

// BeginOverdueScan returns a scan for the log time now.
func (s *State) BeginOverdueScan(now int64) *OverdueScan {
	return &OverdueScan{time: now, monotonicTime: s.root.MonotonicTime}
}

// ContinueOverdueScan advances scan over at most limit timers and limit transactions.
func (s *State) ContinueOverdueScan(scan *OverdueScan, limit int) (isComplete bool) {
	return s.scanOverdueTimers(scan, limit) && s.scanDelayedTransactions(scan, limit)
}

func (s *State) scanDelayedTransactions(scan *OverdueScan, limit int) (isComplete bool) {
	numbers := s.ListTransactionWork(scan.nextTransaction, limit)
	for _, number := range numbers {
		if t := s.FindTransaction(number); t != nil && s.hasDelayedRequest(t) {
			scan.DelayedCount++
		}
		scan.nextTransaction = number + 1
	}
	return len(numbers) < limit
}

func (s *State) scanOverdueTimers(scan *OverdueScan, timerLimit int) (isComplete bool) {
	for range timerLimit {
		timer, exists := s.seekDeadline(scan.next)
		switch {
		case !exists || timer.Key > monotonicKeyBase+uint64(scan.monotonicTime):
			return true
		case timer.Key > uint64(scan.time) && timer.Key < monotonicKeyBase:
			scan.next = memory.Item{Key: monotonicKeyBase}
		default:
			s.countOverdueTimer(scan, timer)
			scan.next = timer
			scan.next.Value++
		}
	}
	return false
}

func (s *State) countOverdueTimer(scan *OverdueScan, timer memory.Item) {
	isFirstVisit := func(ordinaryTime int64) bool { return timer.Key < monotonicKeyBase || ordinaryTime > scan.time }
	addOverdue := func(overdue *OverdueTransactions, t *Transaction) {
		overdue.addTransaction(t.Id)
		if s.mayBeDelayedByHold(t, overdue == &scan.PastDeadline) {
			scan.ActiveCount++
		}
	}
	switch timerKind((timer.Rank &^ monotonicRankFlag) >> 32) {
	case timerDeadline:
		t := s.FindTransaction(timer.Value)
		if isFirstVisit(t.getDeadline()) {
			addOverdue(&scan.PastDeadline, t)
		}
	case timerOperation:
		t := s.FindTransaction(timer.Value)
		first := s.findOverdueOperation(scan, t)
		if first != nil && first.Id == uint32(timer.Rank) && isFirstVisit(first.TimeoutTime) {
			addOverdue(&scan.PastTimeout, t)
		}
	case timerMessage:
		m := s.messages.findRecord(timer.Value)
		if !m.isCopy() && isFirstVisit(m.ExpiryTime) {
			scan.MessageCount++
		}
	}
}

// findOverdueOperation returns the first overdue operation of t, or nil if there is none or the deadline has passed.
func (s *State) findOverdueOperation(scan *OverdueScan, t *Transaction) *enginepb.PendingOperation {
	index := slices.IndexFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
		timer := t.newOperationTimer(pending)
		return pending.TimeoutTime != 0 && s.isOverdue(scan, timer) && !s.isTimerHeld(t, pending)
	})
	if index < 0 || s.isOverdue(scan, newTimer(t.getDeadline(), timerDeadline, 0, t.Number)) {
		return nil
	}
	return t.Pending[index]
}

// isOverdue reports whether an ordinary timer or its monotonic timer is due.
func (s *State) isOverdue(scan *OverdueScan, timer memory.Item) bool {
	dueTime, hasMargin := s.findMonotonicTimer(timer)
	return int64(timer.Key) <= scan.time || (hasMargin && int64(dueTime) <= scan.monotonicTime)
}

func (s *State) mayHaveHeldRequests() bool {
	restoration := s.root.Restoration
	return len(restoration.GetEndpointPolicies()) > 0 || restoration.GetHasUncertainKeys() &&
		slices.ContainsFunc(s.GetConfiguration().GetEndpoints(), (*enginepb.EndpointDeclaration).GetIdempotent)
}

// mayBeDelayedByHold reports whether the restore may have held requests, and t waits for a request, a step or its commit.
// A wait for a lock counts only if isPastDeadline is set, because the resumption postpones its timeout.
// A fetch that a cancellation request suspends does not count, because the leader completes that request only once timers run.
func (s *State) mayBeDelayedByHold(t *Transaction, isPastDeadline bool) bool {
	return s.mayHaveHeldRequests() &&
		(t.Runnable || len(t.Pending) == 0 || slices.ContainsFunc(t.Pending, func(pending *enginepb.PendingOperation) bool {
			return IsFetch(pending) || isPastDeadline && pending.Kind == operationLock
		}))
}
