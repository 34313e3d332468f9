package engine

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// minTimeAfterWait is the least time that a default deadline leaves between the timeout of a wait and the abort.
const minTimeAfterWait = time.Hour

// extendDefaultDeadline lets a deadline that nobody chose count from the timeout of a wait, if its ordinary or its
// monotonic timer would cut that wait short. Neither timer moves back.
func (s *State) extendDefaultDeadline(t *Transaction, timeout dueTime) {
	if !t.HasDefaultDeadline {
		return
	}
	timeout.time = RemoveCutoffMark(timeout.time)
	deadline := newTimer(t.getDeadline(), timerDeadline, 0, t.Number)
	deadlineDelay := s.getDelay(s.findDueTime(deadline))
	timeoutDelay := s.getDelay(timeout)
	// timeout includes the present margin. The deadline may include a larger one.
	extendedDeadline := timeout.time + limits.DefaultDeadline.Microseconds()
	if min(t.getDeadline()-timeout.time, deadlineDelay-timeoutDelay) >= minTimeAfterWait.Microseconds() {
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
	s.updateRemoteWaits(t)
}

// reportLongWait answers a REQUEST with a STARTED that has only its timeout. The request may have been delayed so much
// that a default deadline would cut the wait short.
func (s *State) reportLongWait(home int, request *groupMessage) {
	if request.timeout >= minTimeAfterWait.Microseconds() {
		reply := s.newGroupMessage(kindStarted, request.transaction)
		reply.operationID, reply.timeout = request.request.id, request.timeout
		s.sendMessage(home, reply)
	}
}
