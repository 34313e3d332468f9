package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A parent and the newest deployment in its child's group may be different releases, as after a rollback. If that
// deployment refuses the start, the child starts on its parent's deployment, and never on any other.

// addParentDeployment names the deployment of t in each start for which it is the fallback.
func (s *State) addParentDeployment(t *Transaction, effects []effect) {
	for i := range effects {
		e := &effects[i]
		if e.kind != effectStart {
			continue
		}
		deployment := s.GetDeployment(t.Deployment)
		var details programpb.Effect
		if details.UnmarshalVTUnsafe(e.encoded) == nil && s.areReleasedTogether(deployment, t.Program, details.Program) {
			e.encoded = slices.Concat(e.encoded, wire.Encode(&programpb.Effect{ParentDeployment: deployment.Digest}))
		}
	}
}

// areReleasedTogether reports whether deployment has childProgram, and no later activation has replaced that without
// parentProgram. New parents start on deployment after such an activation, and must not bypass its validation.
func (s *State) areReleasedTogether(deployment *enginepb.Deployment, parentProgram, childProgram string) bool {
	replacesOnlyChild := func(other *enginepb.Deployment) bool {
		programs := other.Manifest.Programs
		return other.Activation > deployment.Activation &&
			slices.Contains(programs, childProgram) && !slices.Contains(programs, parentProgram)
	}
	return slices.Contains(deployment.GetManifest().GetPrograms(), childProgram) &&
		!slices.ContainsFunc(s.root.Deployments, replacesOnlyChild)
}

// GetParentDeployment returns the deployment of the parent of the start with the given sequence, and that parent's
// home group, which stores it while the parent is open. digest is empty if the start names none.
func (s *State) GetParentDeployment(sequence uint64) (digest []byte, home int) {
	prepared, details := s.findPreparedStart(sequence), &programpb.Effect{}
	decodeMessage(prepared.GetEffect(), details)
	home, _ = splitReference(prepared.GetParent())
	return details.ParentDeployment, home
}

// FindParentDeployment returns the deployment of the parent of the start with the given sequence, or 0 if this group
// does not store it or the start names none.
func (s *State) FindParentDeployment(sequence uint64) uint32 {
	digest, _ := s.GetParentDeployment(sequence)
	return s.FindDeployment(digest)
}
