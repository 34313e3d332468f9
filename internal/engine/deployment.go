package engine

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/wire"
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

// GetDeployments returns the deployments; number n is at index n-1. The caller must not modify them.
func (s *State) GetDeployments() []*enginepb.Deployment { return s.root.Deployments }

// GetDeployment returns the deployment with the given number, or nil for 0.
func (s *State) GetDeployment(number uint32) *enginepb.Deployment {
	if number == 0 {
		return nil
	}
	return s.root.Deployments[number-1]
}

// FindDeployment returns the number of the deployment whose executable has the SHA-256 digest, or 0.
func (s *State) FindDeployment(digest []byte) uint32 {
	return uint32(1 + slices.IndexFunc(s.root.Deployments, func(deployment *enginepb.Deployment) bool {
		return bytes.Equal(deployment.Digest, digest)
	}))
}

func (s *State) changeDeployment(change *enginepb.DeploymentChange) {
	existing := s.GetDeployment(s.FindDeployment(change.Digest))
	switch {
	case change.Manifest != nil && existing == nil:
		// A private copy keeps the root from retaining the whole entry.
		deployment := &enginepb.Deployment{}
		decode(wire.Encode(&enginepb.Deployment{Digest: change.Digest, Manifest: change.Manifest}), deployment)
		s.root.Deployments = append(s.root.Deployments, deployment)
	case change.Manifest == nil && existing != nil:
		existing.Activation = s.takeSequence()
		s.buildRoutes()
	}
	s.result.DeploymentsChanged = true
}

func (s *State) buildRoutes() {
	s.routes = map[route]uint32{}
	for i, deployment := range s.root.Deployments {
		addRoutes := func(kind programpb.TaskKind, names []string) {
			for _, name := range names {
				if deployment.Activation > s.GetDeployment(s.FindRoute(kind, name)).GetActivation() {
					s.routes[route{kind, name}] = uint32(i + 1)
				}
			}
		}
		addRoutes(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels)
		addRoutes(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)
	}
}

// GetExclusion returns the replica whose dissent is ignored, or nil. The caller must not modify it.
func (s *State) GetExclusion() *enginepb.Exclusion { return s.root.Exclusion }

func (s *State) setExclusion(exclusion *enginepb.Exclusion) {
	s.root.Exclusion = nil
	if len(exclusion.Deployments) > 0 {
		s.root.Exclusion = proto.CloneOf(exclusion)
		s.root.Exclusion.Time = s.root.Time
	}
}
