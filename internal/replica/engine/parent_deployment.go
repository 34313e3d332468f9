package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A parent and the newest deployment in its child's group may be different releases, as after a rollback. If that
// deployment refuses the start, the child starts on its parent's deployment.

// addParentDeployment names the deployment of t in each start of a program that this deployment declares.
func (s *State) addParentDeployment(t *Transaction, effects []effect) {
	for i := range effects {
		e := &effects[i]
		if e.kind != effectStart || !s.HasVersion4() {
			continue
		}
		deployment := s.GetDeployment(t.Deployment)
		var details programpb.Effect
		if details.UnmarshalVTUnsafe(e.encoded) == nil &&
			slices.Contains(deployment.GetManifest().GetPrograms(), details.Program) {
			e.encoded = slices.Concat(e.encoded, wire.Encode(&programpb.Effect{ParentDeployment: deployment.Digest}))
		}
	}
}

// FindParentDeployment returns the deployment of the parent of the start with the given sequence, or 0 if this group
// does not store it or the start names none.
func (s *State) FindParentDeployment(sequence uint64) uint32 {
	details := &programpb.Effect{}
	decodeMessage(s.findPreparedStart(sequence).GetEffect(), details)
	return s.FindDeployment(details.ParentDeployment)
}
