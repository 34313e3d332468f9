package engine

import (
	"cmp"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// A release of another executable can reject the input of an open parent's child. If a deployment that has had the
// child's route since the parent's start accepts that input, the parent commits, and the child opens as held until an
// operator migrates it. That earlier deployment only validates: it may have been withdrawn for a defect.

const (
	// codeHeldInput is the failure code of a logged start that opens as held.
	codeHeldInput = "held_input"
	// maxChildDeployments bounds Effect.ChildDeployments.
	maxChildDeployments = 4
)

// NewRejectedStep returns the step of a scheduled start whose program rejects the input. The transaction is held if
// the input has passed a StartCheck and the entry has format version 4, and otherwise aborts.
func NewRejectedStep(rejection string, isHeld bool) *enginepb.Step {
	if isHeld {
		return &enginepb.Step{Failure: &enginepb.Failure{Code: codeHeldInput, Message: "a release has rejected its " + rejection}}
	}
	return &enginepb.Step{Failure: &enginepb.Failure{Code: abortcode.InvalidArgument, Message: rejection}}
}

// recordReplacements is called before the routes of the programs of activated change.
func (s *State) recordReplacements(activated *enginepb.Deployment) {
	for _, program := range activated.Manifest.Programs {
		replaced := s.GetDeployment(s.FindRoute(programpb.TaskKind_TASK_KIND_STEP, program))
		if !s.HasVersion4() || replaced == nil || replaced == activated {
			continue
		}
		if len(replaced.Replacements) == 0 {
			replaced.Replacements = make([]uint64, len(replaced.Manifest.Programs))
		}
		replaced.Replacements[slices.Index(replaced.Manifest.Programs, program)] = activated.Activation
	}
}

// listRoutesSinceStart returns the digests of the first and the last deployments that have had the route of program
// since t started. The present one is included, because the child's group may be ahead of this one.
func (s *State) listRoutesSinceStart(t *Transaction, program string) (digests [][]byte) {
	route := s.FindRoute(programpb.TaskKind_TASK_KIND_STEP, program)
	var deployments []*enginepb.Deployment
	for _, deployment := range s.root.Deployments {
		index := slices.Index(deployment.Manifest.Programs, program)
		if deployment.Number == route || index >= 0 && index < len(deployment.Replacements) && deployment.Replacements[index] > t.Number {
			deployments = append(deployments, deployment)
		}
	}
	slices.SortFunc(deployments, func(a, b *enginepb.Deployment) int { return cmp.Compare(a.Activation, b.Activation) })
	for index, deployment := range deployments {
		if index == 0 || index > len(deployments)-maxChildDeployments {
			digests = append(digests, deployment.Digest)
		}
	}
	return digests
}

// ListChildDeployments returns the deployments, except the present route, whose acceptance of its input lets the start
// with the given sequence open as held.
func (s *State) ListChildDeployments(sequence uint64) (numbers []uint32) {
	details := &programpb.Effect{}
	decodeMessage(s.findPreparedStart(sequence).GetEffect(), details)
	route := s.FindRoute(programpb.TaskKind_TASK_KIND_STEP, details.Program)
	if !s.HasVersion4() || route == 0 {
		return nil
	}
	for _, digest := range details.ChildDeployments {
		if number := s.FindDeployment(digest); number != 0 && number != route {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// isUsedByStartCheck reports whether the leader may be validating the input of a child on deployment.
func (s *State) isUsedByStartCheck(deployment *enginepb.Deployment) bool {
	return slices.ContainsFunc(s.ListStartChecks(), func(sequence uint64) bool {
		return slices.Contains(s.ListChildDeployments(sequence), deployment.Number)
	})
}
