package engine

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// route names a program, channel or topic by the kind of task that a client's write to it needs.
type route struct {
	kind programpb.TaskKind
	name string
}

// FindRoute returns the most recently activated deployment that declares name, or 0.
func (s *State) FindRoute(kind programpb.TaskKind, name string) uint32 {
	return s.routes[route{kind, name}]
}

// GetDeployments returns the deployments in ascending order of number. The caller must not modify them.
func (s *State) GetDeployments() []*enginepb.Deployment { return s.root.Deployments }

// GetDeployment returns the deployment with the given number, or nil for 0 and for a removed one.
func (s *State) GetDeployment(number uint32) *enginepb.Deployment {
	for _, deployment := range slices.Backward(s.root.Deployments) {
		if deployment.Number == number {
			return deployment
		}
	}
	return nil
}

// FindDeployment returns the number of the deployment whose executable has the SHA-256 digest, or 0.
func (s *State) FindDeployment(digest []byte) uint32 {
	for _, deployment := range s.root.Deployments {
		if bytes.Equal(deployment.Digest, digest) {
			return deployment.Number
		}
	}
	return 0
}

func (s *State) changeDeployment(change *enginepb.DeploymentChange) {
	existing := s.GetDeployment(s.FindDeployment(change.Digest))
	if change.Manifest != nil && existing == nil {
		s.root.LastDeploymentNumber++
		// A private copy keeps the root from retaining the whole entry.
		existing = &enginepb.Deployment{}
		decodeMessage(wire.Encode(&enginepb.Deployment{Number: s.root.LastDeploymentNumber, Digest: change.Digest, Manifest: change.Manifest}), existing)
		s.root.Deployments = append(s.root.Deployments, existing)
	}
	switch {
	case existing == nil:
		return
	case change.Manifest != nil:
		existing.StagingTime = s.root.Time
	case change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_ACTIVATE:
		existing.Activation, existing.ActivationTime, existing.StagingTime = s.takeSequence(), s.root.Time, 0
		s.buildRoutes()
	case change.Action != enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE:
		existing.Paused = change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE
	case change.Revision == existing.Revision && !s.IsUsed(existing):
		s.root.Deployments = slices.DeleteFunc(s.root.Deployments, func(other *enginepb.Deployment) bool { return other == existing })
	}
	s.root.DeploymentRevision++
	existing.Revision, s.result.DeploymentsChanged = s.root.DeploymentRevision, true
}

func (s *State) buildRoutes() {
	s.routes = map[route]uint32{}
	for _, deployment := range s.root.Deployments {
		addRoutes := func(kind programpb.TaskKind, names []string) {
			for _, name := range names {
				if deployment.Activation > s.GetDeployment(s.FindRoute(kind, name)).GetActivation() {
					s.routes[route{kind, name}] = deployment.Number
				}
			}
		}
		addRoutes(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)
	}
}

// GetExclusion returns the replica whose mismatch is ignored, or nil. The caller must not modify it.
func (s *State) GetExclusion() *enginepb.Exclusion { return s.root.Exclusion }

func (s *State) setExclusion(exclusion *enginepb.Exclusion) {
	s.root.Exclusion = nil
	if len(exclusion.Deployments) > 0 {
		s.root.Exclusion = proto.CloneOf(exclusion)
		s.root.Exclusion.Time = s.root.Time
	}
}
