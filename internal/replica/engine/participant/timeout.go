package participant

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// ExpireWait is called when a timers.Wait has fired.
func (s *State) ExpireWait(transaction core.Reference, operationID uint32) {
	if p, h := s.holds.ModifyWait(transaction, operationID); h != nil {
		h.TimeoutTime = min(h.TimeoutTime, s.GetTimerTime()) // A monotonic timer fires before the margin has passed.
		s.channel.ExpireTopicWaits(p, h)
		s.scheduleConfirmation(p, h)
	}
}

// scheduleConfirmation lets ConfirmTimeout follow the owners of the topics of h and all control tasks, which may have an
// earlier publication or release.
func (s *State) scheduleConfirmation(p *holds.Participation, h *holds.Hold) {
	s.channel.FollowMovedTopics(p, h)
	if !h.AwaitsTopicOwner() && !s.tasks.Follow(tasks.New(tasks.Confirmation, p.GetReference(), uint64(h.ID))) {
		s.ConfirmTimeout(p.GetReference(), h.ID)
	}
}

// ConfirmTimeout answers a wait whose timeout has passed. If something that preceded the timeout is undecided, its
// decision ends the wait instead.
func (s *State) ConfirmTimeout(transaction core.Reference, operationID uint32) {
	switch p, h := s.holds.ModifyWait(transaction, operationID); {
	case h == nil, s.holds.PostponeIfListed(p, timers.Confirmation, operationID):
	case h.Kind == progress.OperationLock:
		s.lock.ConfirmLockTimeout(p, h)
	default:
		s.channel.ConfirmTimeout(p, h)
	}
}

// ConfirmTopicTimeout is called when the timeout of a wait has passed on the clock of the owner of one of its topics.
func (s *State) ConfirmTopicTimeout(owner int, number uint64, operationID uint32) {
	p, h := s.holds.ModifyWait(core.NewReference(s.Group, number), operationID)
	if w := h.FindTopicWait(owner); w != nil && w.IsDue {
		w.IsConfirmed = true
		s.scheduleConfirmation(p, h)
	}
}

// ExpireWaitDeadline is called when a timers.WaitDeadline has fired.
func (s *State) ExpireWaitDeadline(transaction core.Reference, operationID uint32) {
	if p, h := s.holds.ModifyWait(transaction, operationID); h != nil && h.IsPastDeadline(s.GetTimerTime()) &&
		!s.holds.PostponeIfListed(p, timers.WaitDeadline, operationID) {
		s.holds.AnswerEndedWait(p, h)
		s.removeHold(p, h)
	}
}
