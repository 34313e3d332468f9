package engine

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/mapschema"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const (
	// retainedDeploymentCount deployments without a route are kept for rollbacks.
	retainedDeploymentCount = 3
	// stagingRetention is how long a staged deployment is kept for its activation or a dry run.
	stagingRetention = time.Hour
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

// GetMapFields returns the fields that activated deployments have declared. The result is immutable.
func (s *State) GetMapFields() []*programpb.MapSchema { return s.root.MapFields }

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
		decodeMessage(wire.Encode(&enginepb.Deployment{
			Number: s.root.LastDeploymentNumber, Digest: change.Digest, Manifest: change.Manifest,
		}), existing)
		s.root.Deployments = append(s.root.Deployments, existing)
	}
	switch {
	case existing == nil:
		return
	case change.Manifest != nil:
		existing.StagingTime = s.root.Time
	case change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_ACTIVATE:
		s.keepActivation(existing)
		activation := s.takeSequence()
		if existing.Activation == 0 {
			existing.FirstActivation, existing.FirstActivationTime = activation, s.root.Time
		}
		existing.Activation, existing.ActivationTime, existing.StagingTime = activation, s.root.Time, 0
		s.buildRoutes()
		s.root.MapFields = mapschema.AddFields(s.root.MapFields, existing.Manifest.MapSchemas)
	case change.Action != enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE:
		existing.Paused = change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE
	case change.Revision == existing.Revision && !s.IsUsed(existing):
		s.keepActivation(existing)
		s.root.Deployments = slices.DeleteFunc(s.root.Deployments, func(other *enginepb.Deployment) bool {
			return other == existing
		})
		s.buildRoutes()
	}
	s.root.DeploymentRevision++
	existing.Revision, s.result.DeploymentsChanged = s.root.DeploymentRevision, true
}

func (s *State) buildRoutes() {
	s.routes, s.activations = map[route]uint32{}, s.listActivations()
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

// IsPaused reports whether the transactions of a deployment take no steps.
func (s *State) IsPaused(deployment uint32) bool { return s.GetDeployment(deployment).GetPaused() }

// IsHeld reports whether the transaction waits for a migration after a panic.
func (t *Transaction) IsHeld() bool { return !t.deleted && t.Phase == phaseHeld }

// HasHeldTransactions reports whether any transaction is held.
func (s *State) HasHeldTransactions() bool {
	return slices.ContainsFunc(s.root.Deployments, func(deployment *enginepb.Deployment) bool {
		return deployment.HeldTransactionCount > 0
	})
}

// GetDeploymentRevision returns a number that grows with each change to the deployments.
func (s *State) GetDeploymentRevision() uint64 { return s.root.DeploymentRevision }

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

// IsUsed reports whether a route or an open transaction uses deployment.
func (s *State) IsUsed(deployment *enginepb.Deployment) bool {
	return deployment.OpenTransactionCount > 0 || s.hasRoute(deployment)
}

// ListExpiredDeployments returns the unused deployments that are not retained. Open transactions do not affect
// which ones are retained for rollbacks, so all groups retain the same for that purpose. A paused deployment is
// retained, because its removal would end the pause.
func (s *State) ListExpiredDeployments() (expired []*enginepb.Deployment) {
	unrouted := slices.DeleteFunc(slices.Clone(s.root.Deployments), s.hasRoute)
	for _, deployment := range unrouted {
		newerCount := 0
		for _, other := range unrouted {
			if other.Activation > deployment.Activation {
				newerCount++
			}
		}
		isRecent := deployment.Activation != 0 && newerCount < retainedDeploymentCount
		isRecentlyStaged := s.root.Time-deployment.StagingTime < stagingRetention.Microseconds()
		if !isRecent && !isRecentlyStaged && !deployment.Paused && deployment.OpenTransactionCount == 0 &&
			!s.mayHaveRetainedOutcome(deployment) && !s.mayBeFallback(deployment) {
			expired = append(expired, deployment)
		}
	}
	return expired
}

// mayHaveRetainedOutcome reports whether an audit that can still be exported may need the executable of deployment.
func (s *State) mayHaveRetainedOutcome(deployment *enginepb.Deployment) bool {
	configuration := s.GetConfiguration()
	return deployment.LastOutcomeTime != 0 &&
		(configuration == nil || s.root.Time-deployment.LastOutcomeTime <= configuration.Retention)
}
