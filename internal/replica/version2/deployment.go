package version2

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/pb/version2pb"
)

// route names a program, channel or topic by the kind of task that a client's write to it needs.
type route struct {
	kind programpb.TaskKind
	name string
}

// findRoute returns the most recently activated deployment that declares name, or 0.
func (s *State) findRoute(kind programpb.TaskKind, name string) uint32 {
	return s.routes[route{kind, name}]
}

// getDeployment returns the deployment with the given number, or nil for 0 and for a removed one.
func (s *State) getDeployment(number uint32) *version2pb.Deployment {
	for _, deployment := range slices.Backward(s.root.Deployments) {
		if deployment.Number == number {
			return deployment
		}
	}
	return nil
}

// findDeployment returns the number of the deployment whose executable has the SHA-256 digest, or 0.
func (s *State) findDeployment(digest []byte) uint32 {
	for _, deployment := range s.root.Deployments {
		if bytes.Equal(deployment.Digest, digest) {
			return deployment.Number
		}
	}
	return 0
}

func (s *State) changeDeployment(change *version2pb.DeploymentChange) {
	existing := s.getDeployment(s.findDeployment(change.Digest))
	if change.Manifest != nil && existing == nil {
		s.root.LastDeploymentNumber++
		existing = &version2pb.Deployment{
			Number: s.root.LastDeploymentNumber, Digest: change.Digest, Manifest: change.Manifest,
		}
		s.root.Deployments = append(s.root.Deployments, existing)
	}
	switch {
	case existing == nil:
		return
	case change.Manifest != nil:
		existing.StagingTime = s.root.Time
	case change.Action == version2pb.DeploymentAction_DEPLOYMENT_ACTION_ACTIVATE:
		existing.Activation, existing.ActivationTime, existing.StagingTime = s.takeSequence(), s.root.Time, 0
		s.buildRoutes()
	case change.Action != version2pb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE:
		existing.Paused = change.Action == version2pb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE
	case change.Revision == existing.Revision && existing.OpenTransactionCount == 0 && !s.hasRoute(existing):
		s.root.Deployments = slices.DeleteFunc(s.root.Deployments, func(other *version2pb.Deployment) bool {
			return other == existing
		})
	}
	s.root.DeploymentRevision++
	existing.Revision = s.root.DeploymentRevision
}

func (s *State) buildRoutes() {
	s.routes = map[route]uint32{}
	for _, deployment := range s.root.Deployments {
		addRoutes := func(kind programpb.TaskKind, names []string) {
			for _, name := range names {
				if deployment.Activation > s.getDeployment(s.findRoute(kind, name)).GetActivation() {
					s.routes[route{kind, name}] = deployment.Number
				}
			}
		}
		addRoutes(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)
	}
}

func (s *State) setExclusion(exclusion *version2pb.Exclusion) {
	s.root.Exclusion = nil
	if len(exclusion.Deployments) > 0 {
		s.root.Exclusion = proto.CloneOf(exclusion)
		s.root.Exclusion.Time = s.root.Time
	}
}

func (s *State) isPaused(deployment *version2pb.Deployment) bool {
	return deployment.GetPaused() || s.root.Restoration.GetIsPaused()
}

// hasRoute reports whether a program starts on deployment, or deployment validates a channel or topic.
func (s *State) hasRoute(deployment *version2pb.Deployment) bool {
	isRouted := func(kind programpb.TaskKind, names []string) bool {
		return slices.ContainsFunc(names, func(name string) bool {
			return s.findRoute(kind, name) == deployment.Number
		})
	}
	return isRouted(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs) ||
		isRouted(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels) ||
		isRouted(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)
}
