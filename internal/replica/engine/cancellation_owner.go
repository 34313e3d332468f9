package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func (s *State) newCut() *enginepb.GroupCut {
	return &enginepb.GroupCut{
		Group: uint32(s.group), Sequence: s.root.Sequence, PublicationSequence: s.root.PublicationSequence, Clock: s.root.Clock,
	}
}

// handleCheck answers the CHECK of a cancellation in the group home.
func (s *State) handleCheck(home int, message *groupMessage) {
	cut := message.check.Cut
	if cut == nil {
		cut = s.newCut()
	}
	transaction := newReference(home, message.transaction)
	// The search for a message may add a deferred answer, so it comes first.
	mayAnswer := s.mayAnswerWait(s.modifyParticipation(transaction), message.request.id, cut) ||
		s.answers.hasTransaction(transaction) || s.hasUnsentPublication(home, message.request, cut)
	reply := s.newGroupMessage(kindChecked, message.transaction)
	reply.operationID = message.request.id
	reply.check = &enginepb.WaitCheck{Cancellation: message.check.Cancellation, Cut: cut, IsBlocked: !mayAnswer}
	s.sendMessage(home, reply)
}

// mayAnswerWait reports whether an event before cut may yet answer a waiting hold of p, which may be nil.
func (s *State) mayAnswerWait(p *participation, operationID uint32, cut *enginepb.GroupCut) bool {
	switch h := p.findHold(operationID); {
	case h == nil || h.position == 0:
		return false
	case s.isTimeoutDue(p, h):
		return true
	case h.kind == operationLock:
		return s.mayGrantLock(p, h, cut)
	default:
		return s.mayGrantMessage(p, h, cut)
	}
}

// mayGrantMessage grants h a message whose wake-up has not reached it yet. Otherwise it reports whether a scan, a fence or
// an earlier waiter delays a message before cut.
func (s *State) mayGrantMessage(p *participation, h *hold, cut *enginepb.GroupCut) bool {
	if h.isScanning() {
		return true
	}
	cases := s.scratch.decodeCases(&h.request)
	result := s.tryReceive(p, h, cases)
	if result == receiveIncomplete {
		s.startScan(p, h, cases)
		return true
	}
	for i := 0; i < len(cases) && result == receiveBlocked; i++ {
		m, _, isComplete := s.findEarliestMessage(p, h, cases, i)
		if !isComplete || m != nil && s.getAnswerSequence(p, m) <= cut.Sequence {
			return true
		}
	}
	return false
}

// mayGrantLock reports whether the lock of h is being passed on, or all its holders may have committed before cut. The
// answer to a barrier follows every such commit.
func (s *State) mayGrantLock(p *participation, h *hold, cut *enginepb.GroupCut) bool {
	var lock enginepb.LockState
	if loadRecord(&s.locks, h.address, &lock) && lock.HasContinuation {
		return true
	}
	homes := s.listUndecidedHomes(p, h, cut.Clock)
	for _, home := range homes {
		s.sendBarrier(home)
	}
	return len(homes) > 0
}

// hasUnsentPublication reports whether a subscription of home to a topic key of requested has not caught up with cut.
func (s *State) hasUnsentPublication(home int, requested *request, cut *enginepb.GroupCut) bool {
	for c := range requested.visitCases {
		var list enginepb.Subscribers
		loadRecord(&s.subscribers, c.address, &list)
		if slices.ContainsFunc(list.Subscribers, func(subscriber *enginepb.Subscriber) bool {
			return int(subscriber.Group) == home && subscriber.NextSequence != 0 && subscriber.NextSequence <= cut.PublicationSequence
		}) {
			return true
		}
	}
	return false
}
