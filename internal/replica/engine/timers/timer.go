// Package timers stores the timers of all roles, and fires the due ones within the allowance of an entry.
//
// Invariants:
//   - No timer fires early. One may fire any number of entries late, so commands check deadlines and TTLs themselves.
//   - The timers of one queue fire in order. No rule may rest on the order of timers in different queues.
//   - The role that sets a timer checks its presence, with RequireTimer.
package timers

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	handleTimer, addPrefetch func(Timer)
	removeMargin             func(Timer) (ordinaryTime int64)
	isFrozen                 func(number uint64) bool

	// items has each timer but the deadlines, and the monotonic timers.
	items tables.Set[Timer]
	// postponed has the timers that wait for the decision of a move.
	postponed tables.Set[Timer]
	// deadlines has that of each transaction that is not aborting. The home role derives it.
	deadlines memory.Timeline
	// deferred is the argument of FireTimers during that call.
	deferred []uint64
}

// Config has what the role uses.
type Config struct {
	Shared       *core.Shared
	HandleTimer  func(Timer)
	RemoveMargin func(Timer) (ordinaryTime int64)
	// AddPrefetch announces a call of HandleTimer.
	AddPrefetch func(Timer)
	// IsFrozen reports whether a move postpones the deadline of a transaction.
	IsFrozen func(number uint64) bool
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{
		Shared: config.Shared, handleTimer: config.HandleTimer, removeMargin: config.RemoveMargin, addPrefetch: config.AddPrefetch,
		isFrozen: config.IsFrozen,
	}
	registry.AddStored("timers.items", &s.items)
	registry.AddStored("timers.postponed", &s.postponed)
	registry.AddDerived("timers.deadlines", &s.deadlines)
	return s
}

// Kind tells what the subject of a timer is. The values are part of the snapshot format.
type Kind uint64

const (
	Deadline     Kind = 0  // A transaction's deadline.
	Operation    Kind = 1  // The end of a sleep or a fetch of a transaction, unless it is a Sleep.
	Release      Kind = 2  // An aborted transaction's wait for its participants.
	Message      Kind = 3  // A listed message's expiry.
	Subscription Kind = 4  // The end of an idle subscription, by generation.
	Retention    Kind = 22 // The next check of an expired message.
	Sweep        Kind = 24 // The next sweep of a key, by address hash.
	Withdrawal   Kind = 25 // The withdrawal of the positions of an undecided transaction's messages.
	Prepares     Kind = 27 // The next barriers to the homes of transactions that had prepared by a sequence.

	UndecidedWait Kind = 60 // The end of a reservation's wait for undecided transactions, by reference.
	HeldMessage   Kind = 61 // The next renewal of the receipt of a granted message, by reference.
	Deferral      Kind = 62 // The end of the time in which a withdrawable grant defers timeouts, by reference.

	ImportedCancellation Kind = 40 // The repetition of the checks of a cancellation, after an import or a move.
	Check                Kind = 80 // The repetition of a check of a cancellation.

	Sleep         Kind = 90 // The end of a sleep that is its transaction's only operation.
	Wait          Kind = 91 // The timeout of a waiting hold, by reference.
	WaitDeadline  Kind = 92 // The deadline of a waiting hold, by reference.
	TopicTimeout  Kind = 93 // The timeout in an EXPIRE, by reference.
	OverflowCheck Kind = 94 // The next attempt to prepare or commit a credit, by reference.

	Confirmation Kind = 95 // The next attempt to confirm the timeout of a waiting hold, by reference.
	Archival     Kind = 96 // An aborted transaction's wait for the archive. Its time is Ending.abort_number.
	SourceAbort  Kind = 97 // The repetition of an abort that followed the cut of a restore. It may outlast its transaction.

	IntentSuspension Kind = 120 // The end of the time in which a counter refuses intents, by address hash.

	ExpiredMessages Kind = 110 // The deletion of the expired messages that are kept for delayed waits.

	Handover Kind = 100 // It has no handler, and only causes an entry in which a move can advance.
)

// New returns the timer that is due at time, on the clock of the queue of kind.
func New(time int64, kind Kind, operationID uint32, subject uint64) Timer {
	return Timer{kind.getQueue().getFirstKey() + uint64(time), uint64(kind)<<32 | uint64(operationID), subject}
}

// GetTime returns the due time.
func (t Timer) GetTime() int64 { return int64(t.key & (1<<timerQueueShift - 1)) }

// GetKind tells what the subject is.
func (t Timer) GetKind() Kind { return Kind(t.rank >> 32) }

// GetOperationID returns the operation of the subject that the timer concerns, or zero.
func (t Timer) GetOperationID() uint32 { return uint32(t.rank) }

// Insert sets timer, unless it is set.
func (s *State) Insert(timer Timer) { s.items.Insert(timer) }

// Delete removes timer if it is set. It leaves a monotonic timer.
func (s *State) Delete(timer Timer) { s.items.Delete(timer) }

// Contains reports whether timer is set.
func (s *State) Contains(timer Timer) bool { return s.items.Contains(timer) }

// InsertDeadline sets the Deadline of the transaction with the given number.
func (s *State) InsertDeadline(deadline int64, number uint64) {
	s.deadlines.Insert(memory.Event{Time: uint64(deadline), Subject: number})
}

// DeleteDeadline removes a Deadline that is set, and its monotonic timer.
func (s *State) DeleteDeadline(deadline int64, number uint64) {
	s.deadlines.Delete(memory.Event{Time: uint64(deadline), Subject: number})
	s.DeleteMonotonicTimer(New(0, Deadline, 0, number))
}

// SeekDeadline returns the first (deadline, transaction number) that is not less than pivot.
func (s *State) SeekDeadline(pivot memory.Event) (deadline memory.Event, exists bool) {
	return s.deadlines.Seek(pivot)
}

// GetLastDeadline returns zero if there is none.
func (s *State) GetLastDeadline() uint64 { return s.deadlines.GetLast().Time }

func (s *State) seekDeadlineTimer(minTime int64) (timer Timer, exists bool) {
	event, exists := s.deadlines.Seek(memory.Event{Time: uint64(minTime)})
	for exists && int64(event.Time) <= s.GetTimerTime() && (s.isDeferred(event.Subject) || s.isFrozen(event.Subject)) {
		event, exists = s.deadlines.Seek(memory.Event{Time: event.Time, Subject: event.Subject + 1})
	}
	return New(int64(event.Time), Deadline, 0, event.Subject), exists
}

func (s *State) isDeferred(number uint64) bool {
	_, isListed := slices.BinarySearch(s.deferred, number)
	return isListed
}

// ListTimers returns the timers of kind that are due by lastTime.
func (s *State) ListTimers(kind Kind, lastTime int64) (listed []Timer) {
	lastKey := New(lastTime, kind, 0, 0).key
	for timer, exists := s.items.Seek(New(0, kind, 0, 0)); exists && timer.key <= lastKey; timer, exists = s.items.Seek(timer) {
		if timer.GetKind() == kind {
			listed = append(listed, timer)
		}
		timer.Subject++
	}
	return listed
}

// Fire removes timer and handles it. A deadline is removed by its handler.
func (s *State) Fire(timer Timer) {
	s.DeleteTimer(timer)
	s.handleTimer(timer)
}

// Timer identifies a timer by its time, kind, operation and subject.
type Timer struct {
	// key is the queue and the due time, and rank the kind and the operation ID.
	key, rank uint64
	Subject   uint64
}

// RequireTimer is part of the invariants of the role that sets timer.
func (s *State) RequireTimer(c *core.Checker, timer Timer) {
	c.Require(s.Contains(timer) || s.postponed.Contains(timer), "subject %d has no timer of kind %d at time %d", timer.Subject, timer.GetKind(), timer.GetTime())
}

// RequireDeadlines compares the deadlines with those of the transactions.
func (s *State) RequireDeadlines(c *core.Checker, expected *memory.Timeline) {
	c.RequireEqual("timers.deadlines", &s.deadlines, expected)
}

// ConvertCutoffs replaces each timer whose time has the mark UnconvertedCutoff, and passes it to convertSubject.
func (s *State) ConvertCutoffs(convertSubject func(Timer)) {
	for _, queue := range []timerQueue{queueTimeouts, queueSleeps} {
		pivot := Timer{key: queue.getFirstKey() + core.UnconvertedCutoff}
		for timer, exists := s.items.Seek(pivot); exists && timer.key < (queue+1).getFirstKey(); timer, exists = s.items.Seek(pivot) {
			s.Delete(timer)
			s.Insert(New(s.ConvertMarkedCutoff(timer.GetTime()), timer.GetKind(), timer.GetOperationID(), timer.Subject))
			convertSubject(timer)
		}
	}
}

// Postpone keeps a timer that is due until ResumePostponed.
func (s *State) Postpone(timer Timer) { s.postponed.Insert(timer) }

// ResumePostponed sets the arguments of Postpone again. One that its monotonic timer has fired needs that timer again too.
func (s *State) ResumePostponed() {
	for timer := range s.postponed.Scan {
		s.Insert(timer)
		if timer.GetKind().getQueue() < queueRetries && timer.GetTime() > s.GetTimerTime() {
			s.InsertMonotonicTimer(timer, 0)
		}
	}
	s.postponed.Clear()
}
