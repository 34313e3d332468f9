package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// minTimeAfterWait is the least time that a default deadline leaves between the timeout of a wait and the abort.
const minTimeAfterWait = time.Hour

// extendDefaultDeadline lets a deadline that nobody chose count from the timeout of pending, if its ordinary or its
// monotonic timer would cut that wait short. Neither timer moves back.
func (s *State) extendDefaultDeadline(t *Transaction, pending *enginepb.PendingOperation) {
	if !t.HasDefaultDeadline {
		return
	}
	deadline := newTimer(t.getDeadline(), timerDeadline, 0, t.Number)
	deadlineDelay := s.getTimerDelay(deadline)
	timeoutDelay := s.getTimerDelay(newTimer(pending.TimeoutTime, timerOperation, pending.Id, t.Number))
	// TimeoutTime includes the present margin. The deadline may include a larger one.
	extendedDeadline := pending.TimeoutTime + limits.DefaultDeadline.Microseconds()
	if min(t.getDeadline()-pending.TimeoutTime, deadlineDelay-timeoutDelay) >= minTimeAfterWait.Microseconds() {
		return
	}
	if extendedDeadline > t.getDeadline() {
		s.moveDeadline(t, extendedDeadline)
	}
	s.deleteMonotonicTimer(deadline)
	if delay := max(deadlineDelay, timeoutDelay+limits.DefaultDeadline.Microseconds()); delay < t.getDeadline()-s.root.Time {
		s.insertMonotonicTimer(deadline, delay)
	}
}

// moveDeadline replaces the deadline of t by a later one.
func (s *State) moveDeadline(t *Transaction, deadline int64) {
	extension := &enginepb.DeadlineExtension{Sequence: s.takeSequence(), PreviousDeadline: t.getDeadline()}
	t.DeadlineExtensions = append(t.DeadlineExtensions, extension)
	s.indexes.extensions.addExtension(t.Number, extension)
	s.deleteDeadline(t)
	t.Duration = deadline - t.StartTime
	s.indexes.deadlines.Insert(t.getDeadlineEvent())
}

// getTimerDelay returns the time until an ordinary timer or its monotonic timer is due, if the log time does not jump.
func (s *State) getTimerDelay(timer memory.Item) int64 {
	delay := int64(timer.Key) - s.root.Time
	if dueTime, exists := s.findMonotonicTimer(timer); exists {
		return min(delay, int64(dueTime)-s.root.MonotonicTime)
	}
	return delay
}
