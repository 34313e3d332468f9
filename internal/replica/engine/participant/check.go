package participant

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// HandleCheck answers the CHECK of a cancellation in the group home.
func (s *State) HandleCheck(home int, message *exchange.Message) {
	cut := message.Check.Cut
	if cut == nil {
		cut = s.NewCut()
	}
	transaction := core.NewReference(home, message.Transaction)
	// The search for a message may add a deferred answer, so it comes first.
	mayAnswer := s.mayAnswerWait(s.holds.ModifyParticipation(transaction), message.Request.ID, cut) ||
		s.holds.HasDeferredAnswer(transaction) || s.channel.HasUnsentPublication(home, message.Request, cut)
	reply := s.exchange.NewMessage(exchange.KindChecked, message.Transaction)
	reply.OperationID = message.Request.ID
	reply.Check = &enginepb.WaitCheck{Cancellation: message.Check.Cancellation, Cut: cut, IsBlocked: !mayAnswer}
	s.exchange.SendMessage(home, reply)
}

// mayAnswerWait reports whether an event before cut may yet answer a waiting hold of p, which may be nil.
func (s *State) mayAnswerWait(p *holds.Participation, operationID uint32, cut *enginepb.GroupCut) bool {
	switch h := p.FindHold(operationID); {
	case h == nil || h.Position == 0:
		return false
	case s.holds.IsTimeoutDue(p, h):
		return true
	case h.Kind == progress.OperationLock:
		return s.lock.MayGrantLock(p, h, cut)
	default:
		return s.channel.MayGrantMessage(p, h, cut)
	}
}

// HasEarlyPublication reports whether one of the encoded cases matches a publication before the cuts of c.
func (s *State) HasEarlyPublication(c *enginepb.Cancellation, cases []byte) bool {
	return s.channel.HasEarlyPublication(c, cases)
}
