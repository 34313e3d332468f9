package catalog

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/mapschema"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

const (
	// RetainedDeploymentCount deployments without a route are kept for rollbacks.
	RetainedDeploymentCount = 3
	// StagingRetention is how long a staged deployment is kept for its activation or a dry run.
	StagingRetention = time.Hour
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
func (s *State) GetDeployments() []*enginepb.Deployment { return s.Root.Deployments }

// GetMapFields returns the fields that activated deployments have declared. The result is immutable.
func (s *State) GetMapFields() []*programpb.MapSchema { return s.Root.MapFields }

// GetDeployment returns the deployment with the given number, or nil for 0 and for a removed one.
func (s *State) GetDeployment(number uint32) *enginepb.Deployment {
	for _, deployment := range slices.Backward(s.Root.Deployments) {
		if deployment.Number == number {
			return deployment
		}
	}
	return nil
}

// FindDeployment returns the number of the deployment whose executable has the SHA-256 digest, or 0.
func (s *State) FindDeployment(digest []byte) uint32 {
	for _, deployment := range s.Root.Deployments {
		if bytes.Equal(deployment.Digest, digest) {
			return deployment.Number
		}
	}
	return 0
}

// ChangeDeployment stages, activates, pauses, resumes or removes a deployment.
func (s *State) ChangeDeployment(change *enginepb.DeploymentChange) {
	existing := s.GetDeployment(s.FindDeployment(change.Digest))
	if change.Manifest != nil && existing == nil {
		s.Root.LastDeploymentNumber++
		// A private copy keeps the root from retaining the whole entry.
		existing = &enginepb.Deployment{}
		tables.DecodeMessage(wire.Encode(&enginepb.Deployment{
			Number: s.Root.LastDeploymentNumber, Digest: change.Digest, Manifest: change.Manifest,
		}), existing)
		s.Root.Deployments = append(s.Root.Deployments, existing)
	}
	switch {
	case existing == nil:
		return
	case change.Manifest != nil:
		existing.StagingTime = s.Root.Time
	case change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_ACTIVATE:
		s.activateDeployment(existing, s.Root.Time)
	case change.Action != enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE:
		existing.Paused, existing.HasPauseCommand = change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE, true
	case change.Revision == existing.Revision && !s.IsUsed(existing):
		s.keepActivation(existing)
		s.Root.Deployments = slices.DeleteFunc(s.Root.Deployments, func(other *enginepb.Deployment) bool {
			return other == existing
		})
		s.BuildRoutes()
	}
	s.recordChange(existing)
}

func (s *State) activateDeployment(deployment *enginepb.Deployment, activationTime int64) {
	s.keepActivation(deployment)
	activation := s.TakeSequence()
	if deployment.Activation == 0 {
		deployment.FirstActivation, deployment.FirstActivationTime = activation, activationTime
	}
	deployment.Activation, deployment.ActivationTime, deployment.StagingTime = activation, activationTime, 0
	s.BuildRoutes()
	s.Root.MapFields = mapschema.AddFields(s.Root.MapFields, deployment.Manifest.MapSchemas)
}

func (s *State) recordChange(deployment *enginepb.Deployment) {
	s.Root.DeploymentRevision++
	deployment.Revision = s.Root.DeploymentRevision
}

// BuildRoutes derives the routes from the deployments.
func (s *State) BuildRoutes() {
	s.routes, s.activations = map[route]uint32{}, s.listActivations()
	for _, deployment := range s.Root.Deployments {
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
func (s *State) GetExclusion() *enginepb.Exclusion { return s.Root.Exclusion }

// SetExclusion replaces the exclusion. One without deployments ends it.
func (s *State) SetExclusion(exclusion *enginepb.Exclusion) {
	s.Root.Exclusion = nil
	if len(exclusion.Deployments) > 0 {
		s.Root.Exclusion = proto.CloneOf(exclusion)
		s.Root.Exclusion.Time = s.Root.Time
	}
}

// IsPaused reports whether the transactions of a deployment take no steps.
func (s *State) IsPaused(deployment uint32) bool { return s.GetDeployment(deployment).GetPaused() }

// HasHeldTransactions reports whether any transaction is held.
func (s *State) HasHeldTransactions() bool {
	return slices.ContainsFunc(s.Root.Deployments, func(deployment *enginepb.Deployment) bool {
		return deployment.HeldTransactionCount > 0
	})
}

// GetDeploymentRevision returns a number that grows with each change to the deployments.
func (s *State) GetDeploymentRevision() uint64 { return s.Root.DeploymentRevision }

// ListRoutes returns the programs that start on deployment, and the channels and topics that it validates.
func (s *State) ListRoutes(deployment *enginepb.Deployment) (programs, channels []string) {
	selectRouted := func(kind programpb.TaskKind, names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return s.FindRoute(kind, name) != deployment.Number
		})
	}
	return selectRouted(programpb.TaskKind_TASK_KIND_STEP, deployment.Manifest.Programs), append(
		selectRouted(programpb.TaskKind_TASK_KIND_VALIDATE_MESSAGE, deployment.Manifest.Channels),
		selectRouted(programpb.TaskKind_TASK_KIND_VALIDATE_PUBLICATION, deployment.Manifest.Topics)...)
}

func (s *State) hasRoute(deployment *enginepb.Deployment) bool {
	programs, channels := s.ListRoutes(deployment)
	return len(programs)+len(channels) > 0
}

// IsUsed reports whether a route or an open transaction uses deployment, or a child of one may need it.
func (s *State) IsUsed(deployment *enginepb.Deployment) bool {
	return deployment.OpenTransactionCount > 0 || s.hasRoute(deployment) || s.MayBeFallback(deployment)
}

// ListExpiredDeployments returns the unused deployments that are not retained. Open transactions do not affect
// which ones are retained for rollbacks, so all groups retain the same for that purpose. A paused deployment is
// retained, because its removal would end the pause.
func (s *State) ListExpiredDeployments() (expired []*enginepb.Deployment) {
	unrouted := slices.DeleteFunc(slices.Clone(s.Root.Deployments), s.hasRoute)
	for _, deployment := range unrouted {
		newerCount := 0
		for _, other := range unrouted {
			if other.Activation > deployment.Activation {
				newerCount++
			}
		}
		isRecent := deployment.Activation != 0 && newerCount < RetainedDeploymentCount
		isRecentlyStaged := s.Root.Time-deployment.StagingTime < StagingRetention.Microseconds()
		if !isRecent && !isRecentlyStaged && !deployment.Paused && deployment.OpenTransactionCount == 0 &&
			!s.mayHaveRetainedOutcome(deployment) && !s.MayBeFallback(deployment) {
			expired = append(expired, deployment)
		}
	}
	return expired
}

// mayHaveRetainedOutcome reports whether an audit that can still be exported may need the executable of deployment.
func (s *State) mayHaveRetainedOutcome(deployment *enginepb.Deployment) bool {
	configuration := s.GetConfiguration()
	return deployment.LastOutcomeTime != 0 &&
		(configuration == nil || s.Root.Time-deployment.LastOutcomeTime <= configuration.Retention)
}
