package engine

import (
	"github.com/gendry-freight/reprise/internal/formatversion"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
)

func (s *State) expireOperation(number uint64, operationID uint32) {
	t := s.modifyUndecided(number)
	if t == nil {
		return
	}
	switch pending := t.FindPending(operationID); {
	case pending == nil:
	case IsFetch(pending) && s.GetFormatVersion() >= formatversion.FetchStates:
		s.expireFetch(t, pending)
	default:
		s.recordTimeout(t, pending, "")
	}
}

func (s *State) recordTimeout(t *Transaction, pending *enginepb.PendingOperation, detail string) {
	s.sendReleases(t, pending.Id, pending.Groups, noGroup)
	s.recordChoice(t, pending, &programpb.Choice{Operation: pending.Id, Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT, Detail: detail})
}
