package home

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// resolutionActions has the Intervention.action of each resolution.
var resolutionActions = map[enginepb.ResolutionAction]string{
	enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY:   annotations.ActionResolveReply,
	enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL:    annotations.ActionResolveFailed,
	enginepb.ResolutionAction_RESOLUTION_ACTION_UNKNOWN: annotations.ActionResolveUnknown,
	enginepb.ResolutionAction_RESOLUTION_ACTION_SEND:    annotations.ActionResolveSend,
}

// recordIntervention precedes the effect of a cancellation, a termination or a resolution, which may end t. It is not
// called for one that is refused or repeated.
func (s *State) recordIntervention(t *Transaction, action, subject, idempotencyKey string) {
	t.Annotations = annotations.AddIntervention(t.Annotations, &historypb.Intervention{
		Action: action, Subject: subject, Time: s.Root.Time, IdempotencyKey: idempotencyKey,
	})
}

// recordCancellation omits a known subject that joins a pending cancellation, because clients retry until the decision.
func (s *State) recordCancellation(t *Transaction, subject string) {
	isSameRequest := func(recorded *historypb.Intervention) bool {
		return recorded.Action == annotations.ActionCancel && recorded.Subject == subject
	}
	if !t.Cancellation.GetIsRequested() || !slices.ContainsFunc(annotations.Decode(t.Annotations).Interventions, isSameRequest) {
		s.recordIntervention(t, annotations.ActionCancel, subject, "")
	}
}

// getSubject returns an element of Entry.cancellation_subjects or Entry.termination_subjects.
func getSubject(subjects []string, index int) string {
	if index >= len(subjects) {
		return ""
	}
	return subjects[index]
}
