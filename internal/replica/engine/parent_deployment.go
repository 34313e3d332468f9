package engine

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// A parent and the newest deployment in its child's group may be different releases, as after a rollback. If that
// deployment refuses the start, the child starts on a fallback: its parent's deployment or, if that lacks the program,
// one that has had the program's route since the parent's was first activated.

// addParentDeployment names the deployment of t in each start.
func (s *State) addParentDeployment(t *Transaction, effects []effect) {
	for i := range effects {
		if e := &effects[i]; e.kind == effectStart && s.HasVersion4() {
			digest := s.GetDeployment(t.Deployment).GetDigest()
			e.encoded = slices.Concat(e.encoded, wire.Encode(&programpb.Effect{ParentDeployment: digest}))
		}
	}
}

// GetParentDeployment returns the deployment of the parent of the start with the given sequence, and that parent's
// home group, which stores it while the parent is open. digest is empty if the start names none.
func (s *State) GetParentDeployment(sequence uint64) (digest []byte, home int) {
	prepared, details := s.findPreparedStart(sequence), &programpb.Effect{}
	decodeMessage(prepared.GetEffect(), details)
	home, _ = splitReference(prepared.GetParent())
	return details.ParentDeployment, home
}

// FindNextChildDeployment returns the deployment on which the start with the given sequence is checked once
// refusingDeployment has refused it, or 0 if there is none.
func (s *State) FindNextChildDeployment(sequence uint64, refusingDeployment uint32) uint32 {
	start := s.GetUncheckedStart(sequence)
	if start == nil {
		return 0
	}
	candidates := []uint32{s.FindRoute(programpb.TaskKind_TASK_KIND_STEP, start.Program)}
	digest, _ := s.GetParentDeployment(sequence)
	if parent := s.GetDeployment(s.FindDeployment(digest)); parent != nil {
		for _, fallback := range slices.Backward(s.listFallbacks(parent, start.Program, parent.FirstActivation)) {
			if fallback.Number != candidates[0] {
				candidates = append(candidates, fallback.Number)
			}
		}
	}
	return append(candidates, 0)[slices.Index(candidates, refusingDeployment)+1]
}

// listFallbacks returns the deployments on which a transaction of parent may start program, in order of activation.
// It omits those that were replaced before minActivation.
func (s *State) listFallbacks(parent *enginepb.Deployment, program string, minActivation uint64) []*enginepb.Deployment {
	if slices.Contains(parent.Manifest.Programs, program) {
		return []*enginepb.Deployment{parent}
	}
	fallbacks := slices.DeleteFunc(slices.Clone(s.root.Deployments), func(other *enginepb.Deployment) bool {
		return other.Activation == 0 || !slices.Contains(other.Manifest.Programs, program)
	})
	slices.SortFunc(fallbacks, func(a, b *enginepb.Deployment) int { return cmp.Compare(a.Activation, b.Activation) })
	for len(fallbacks) > 1 && fallbacks[1].Activation < minActivation {
		fallbacks = fallbacks[1:]
	}
	return fallbacks
}

// ExcludeFallbacks returns expired without the first two fallbacks of each other activated deployment. One of the two
// was released together with that deployment, whichever was deployed first.
func (s *State) ExcludeFallbacks(expired []*enginepb.Deployment) []*enginepb.Deployment {
	return slices.DeleteFunc(slices.Clone(expired), func(deployment *enginepb.Deployment) bool {
		for _, parent := range s.root.Deployments {
			if parent.Activation == 0 || slices.Contains(expired, parent) {
				continue
			}
			for _, program := range deployment.Manifest.Programs {
				fallbacks := s.listFallbacks(parent, program, cmp.Or(parent.FirstActivation, parent.Activation))
				if index := slices.Index(fallbacks, deployment); index == 0 || index == 1 {
					return true
				}
			}
		}
		return false
	})
}
