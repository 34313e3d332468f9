// Package waitmodel specifies how the owner of a key answers waits. It has no timer, budget, index or stream: each answer
// is a function of the owner's log and clock. The tests of package engine compare the engine with it.
//
//  1. A wait begins when it reaches the owner. Its timeout and its deadline count from then.
//  2. It can receive a message that was available before its timeout, and that had not expired when it began or, if that
//     is earlier, at its LatestIssueTime.
//  3. It is granted the earliest such message, unless that is undecided or an earlier wait can receive it.
//  4. It times out once its timeout has passed and it can receive no message, not even an undecided one.
//  5. For the waits that have begun, a returned message is available from its return. One that is withdrawn within
//     MaxDeferral of its grant was available throughout, so a timeout waits that long for it.
//  6. A lock is granted in the order of its queue, if it was free before the timeout. A prepared holder's lock counts as
//     free from its prepare, unless its home reports that it was undecided after the timeout.
//
// Times and durations are in microseconds.
package waitmodel

import (
	"math"
	"slices"
)

const (
	// Never is the time of a timeout, deadline or expiry that does not exist.
	Never = math.MaxInt64 / 2
	// MaxDeferral bounds rule 5, both from the grant and from the timeout.
	MaxDeferral = 1_000_000
)

// Status is the state of a wait. Only Waiting changes.
type Status string

// The states of a wait.
const (
	Waiting  Status = "waiting"
	Granted  Status = "granted"
	TimedOut Status = "timed out"
	// Dropped means that the wait was released, or has reached its deadline, without an answer.
	Dropped Status = "dropped"
)

// Message is a channel message or a publication.
type Message struct {
	Key, ID, Sender string
	IsPublication   bool
	ConsumerCount   int
	ExpiryTime      int64
	// Preparer is the transaction whose commit decides the message, or empty.
	Preparer string

	acceptTime, availableTime int64
	grants                    []*Wait
}

func (m *Message) String() string { return m.ID }

// Wait is the request of a transaction for a message or a lock on one key.
type Wait struct {
	Transaction, Key string
	// Sender is a filter unless it is empty.
	Sender              string
	IsLock, IsExclusive bool
	// A grant is tentative while another owner may win its Select, and withdrawable while a step may cancel it.
	IsTentative, IsWithdrawable bool
	TimeoutTime, DeadlineTime   int64
	// LatestIssueTime is the latest time at which another group can have issued the wait, or Never.
	LatestIssueTime int64
	// PreviousPublication is nil, or the last one that the transaction has received. It sees only later ones.
	PreviousPublication *Message

	Status  Status
	Message *Message

	startTime, deferralEndTime, prepareTime int64
	// freeTime is when the last conflicting request for the lock has ended.
	freeTime int64
}

// Owner is the group that owns the keys. Each method is one event of its log.
type Owner struct {
	time int64
	// waits has the waiting and the granted waits in the order of their arrival.
	waits    []*Wait
	messages []*Message
}

// AdvanceTime sets the clock.
func (o *Owner) AdvanceTime(time int64) {
	for o.time < time {
		nextTime := time
		for _, w := range o.waits {
			if endTime := min(w.TimeoutTime, w.DeadlineTime); endTime > o.time {
				nextTime = min(nextTime, endTime)
			}
		}
		o.time = nextTime
		o.answerWaits()
	}
}

// AcceptMessage adds a client's message, or the prepared message of a transaction.
func (o *Owner) AcceptMessage(m *Message) {
	m.acceptTime, m.availableTime, o.messages = o.time, o.time, append(o.messages, m)
	o.answerWaits()
}

// CommitMessage decides a prepared message.
func (o *Owner) CommitMessage(m *Message, commitTime, ttl int64) {
	m.Preparer, m.ExpiryTime = "", min(o.time, max(commitTime, m.availableTime))+ttl
	o.answerWaits()
}

// DiscardMessages removes the prepared messages of a transaction.
func (o *Owner) DiscardMessages(transaction string) {
	o.messages = slices.DeleteFunc(o.messages, func(m *Message) bool { return m.Preparer == transaction })
	o.answerWaits()
}

// BeginWait adds a wait.
func (o *Owner) BeginWait(w *Wait) {
	w.Status, w.startTime, w.prepareTime, o.waits = Waiting, min(o.time, w.LatestIssueTime), Never, append(o.waits, w)
	o.answerWaits()
}

// ConfirmGrant reports that the grant of w has won its Select.
func (o *Owner) ConfirmGrant(w *Wait) {
	w.IsTentative = false
	o.answerWaits()
}

// ConfirmReceipt reports that no step can cancel w.
func (o *Owner) ConfirmReceipt(w *Wait) {
	w.IsWithdrawable = false
	o.answerWaits()
}

// ReleaseWait ends w, and returns what it was granted.
func (o *Owner) ReleaseWait(w *Wait) { o.endWait(w, false) }

// PrepareTransaction reports that the home of a transaction may commit it at any time.
func (o *Owner) PrepareTransaction(transaction string) {
	for _, w := range o.waits {
		if w.Transaction == transaction {
			w.prepareTime = o.time
		}
	}
}

// EndTransaction applies a commit or an abort.
func (o *Owner) EndTransaction(transaction string, isCommitted bool) {
	o.DiscardMessages(transaction)
	for _, status := range []Status{Waiting, Granted} {
		for _, w := range slices.Clone(o.waits) {
			if w.Transaction == transaction && w.Status == status {
				o.endWait(w, isCommitted)
			}
		}
	}
}

// ListUndecidedHolders returns the prepared transactions that keep the lock wait w from timing out.
func (o *Owner) ListUndecidedHolders(w *Wait) (transactions []string) {
	for _, holder := range o.waits {
		if holder.Key != w.Key || holder.Status != Granted {
			continue
		}
		if max(holder.prepareTime, w.freeTime) >= w.TimeoutTime {
			return nil
		}
		transactions = append(transactions, holder.Transaction)
	}
	return transactions
}

// ConfirmLockTimeout reports that one of ListUndecidedHolders was undecided after the timeout of w.
func (o *Owner) ConfirmLockTimeout(w *Wait) {
	o.removeWait(w, TimedOut)
	o.answerWaits()
}

func (o *Owner) endWait(w *Wait, isCommitted bool) {
	if !slices.Contains(o.waits, w) {
		return
	}
	o.removeWait(w, Dropped)
	if m := w.Message; m != nil && !m.IsPublication {
		m.grants = slices.DeleteFunc(m.grants, func(grant *Wait) bool { return grant == w })
		if !isCommitted && (o.time < m.ExpiryTime || w.IsTentative || w.IsWithdrawable) {
			o.returnMessage(w, m)
		}
	}
	o.answerWaits()
}

func (o *Owner) returnMessage(w *Wait, m *Message) {
	switch {
	case m.ConsumerCount > 0 || w.IsTentative || slices.ContainsFunc(m.grants, isTentative):
	case o.defersTimeouts(w):
		m.availableTime = max(m.availableTime, o.time-MaxDeferral)
	default:
		m.availableTime = o.time
	}
	m.ConsumerCount++
}

// removeWait gives w the status if it is waiting.
func (o *Owner) removeWait(w *Wait, status Status) {
	endTime := min(o.time, w.prepareTime)
	if w.Status == Waiting {
		w.Status, endTime = status, min(o.time, w.TimeoutTime)
	}
	isFirst := !slices.ContainsFunc(o.listEarlierWaits(w), func(earlier *Wait) bool { return earlier.Key == w.Key && earlier.Status == Waiting })
	index := slices.Index(o.waits, w)
	o.waits = slices.Delete(o.waits, index, index+1)
	for _, later := range o.waits[index:] {
		// At the head of the queue, an exclusive request keeps the shared ones from the lock like a holder.
		if w.IsLock && conflictsWith(w, later) && (w.Status == Granted || (isFirst && !later.IsExclusive)) {
			later.freeTime = max(later.freeTime, endTime)
		}
	}
}

func isTentative(w *Wait) bool { return w.IsTentative }

func (o *Owner) defersTimeouts(w *Wait) bool { return w.IsWithdrawable && o.time <= w.deferralEndTime }

func conflictsWith(a, b *Wait) bool { return a.Key == b.Key && (a.IsExclusive || b.IsExclusive) }

func (o *Owner) answerWaits() {
	for slices.ContainsFunc(o.waits, o.answerWait) {
	}
}

// answerWait reports whether it has changed the status of w.
func (o *Owner) answerWait(w *Wait) bool {
	switch {
	case w.Status != Waiting:
		return false
	case o.time >= w.DeadlineTime:
		o.removeWait(w, Dropped)
	case w.IsLock:
		o.answerLockWait(w)
	default:
		o.answerMessageWait(w)
	}
	return w.Status != Waiting
}

func (o *Owner) listEarlierWaits(w *Wait) []*Wait { return o.waits[:slices.Index(o.waits, w)] }

func (o *Owner) answerLockWait(w *Wait) {
	isBlocked := slices.ContainsFunc(o.listEarlierWaits(w), func(earlier *Wait) bool { return conflictsWith(earlier, w) })
	if !isBlocked && w.freeTime < w.TimeoutTime {
		w.Status = Granted
	} else if o.time >= w.TimeoutTime && len(o.ListUndecidedHolders(w)) == 0 {
		o.removeWait(w, TimedOut)
	}
}

func canReceive(w *Wait, m *Message) bool {
	hasReceived := slices.ContainsFunc(m.grants, func(grant *Wait) bool { return grant.Transaction == w.Transaction && !grant.IsTentative })
	isInTime := m.acceptTime < w.TimeoutTime && (m.availableTime < w.TimeoutTime || m.availableTime <= w.startTime)
	return w.Status == Waiting && m.Key == w.Key && (w.Sender == "" || w.Sender == m.Sender) && !hasReceived &&
		isInTime && w.startTime < m.ExpiryTime
}

func (o *Owner) answerMessageWait(w *Wait) {
	isDeferred := false
	for _, m := range o.messages[slices.Index(o.messages, w.PreviousPublication)+1:] {
		switch {
		case !canReceive(w, m):
		case m.ConsumerCount > 0 || slices.ContainsFunc(m.grants, isTentative):
			if !o.isUndecided(w, m) {
				o.grantMessage(w, m)
			}
			return
		case slices.ContainsFunc(m.grants, o.defersTimeouts):
			isDeferred = o.time < w.TimeoutTime+MaxDeferral
		}
	}
	if o.time >= w.TimeoutTime && !isDeferred {
		o.removeWait(w, TimedOut)
	}
}

// isUndecided reports whether it depends on another group's log that w gets m.
func (o *Owner) isUndecided(w *Wait, m *Message) bool {
	return m.Preparer != "" || (!m.IsPublication && (m.ConsumerCount == 0 ||
		slices.ContainsFunc(m.grants, func(grant *Wait) bool { return grant.Transaction == w.Transaction }) ||
		slices.ContainsFunc(o.listEarlierWaits(w), func(earlier *Wait) bool { return canReceive(earlier, m) })))
}

func (o *Owner) grantMessage(w *Wait, m *Message) {
	w.Status, w.Message, w.deferralEndTime = Granted, m, o.time+MaxDeferral
	if !m.IsPublication {
		m.ConsumerCount, m.grants = m.ConsumerCount-1, append(m.grants, w)
	}
}
