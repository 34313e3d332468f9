package participant

import (
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// HandleDirectCommit applies a DIRECT_COMMIT of home. It never becomes a task, because no prepare would then make a read, a floor
// or a move wait for it. Package intents bounds its work.
func (s *State) HandleDirectCommit(home int, commit *exchange.Message) {
	s.Root.Clock = max(s.Root.Clock, commit.Timestamp)
	for i := range commit.Effects {
		e := &commit.Effects[i]
		s.addToCounter(s.accounts.GetAccount(e.Address), e, commit.Timestamp)
	}
	if commit.Transaction != 0 {
		if p := s.holds.ModifyParticipation(core.NewReference(home, commit.Transaction)); p != nil {
			s.endParticipation(p, true)
		}
	}
	for i := 0; i < len(commit.Effects) && s.counter.MayCoverWaiters(); i++ {
		s.counter.ResumeBlockedWaiters(tasks.NewContinuation(tasks.BlockedWaiters, commit.Effects[i].Address))
	}
}
