package replica

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/replica/leader/migration"
)

const (
	// Staging waits up to stagingTimeout for a majority to store the executable, and then up to
	// stagingCopyTimeout for the other running replicas, so that they can attest from the first transaction on.
	stagingTimeout      = time.Minute
	stagingCopyTimeout  = 2 * time.Second
	stagingPollInterval = 20 * time.Millisecond
)

// DeploymentService lists and changes the deployments of the group.
type DeploymentService struct {
	environment
	leadership *leadership
	machine    *stateMachine
	replicator *executableReplicator
	stages     platform.Stages
	// fetcher is confined to the scheduling stage.
	fetcher platform.Fetcher
	copying deploymentCopy
	// checkSize returns an error unless the disks have room for an executable.
	checkSize func(byteCount int) error
}

func newDeploymentService(
	env environment, leadership *leadership, machine *stateMachine, replicator *executableReplicator,
	stages platform.Stages, fetcher platform.Fetcher, checkSize func(byteCount int) error,
) *DeploymentService {
	return &DeploymentService{env, leadership, machine, replicator, stages, fetcher, deploymentCopy{}, checkSize}
}

// Deployment identifies a deployment. ID is the hexadecimal SHA-256 of its executable.
type Deployment struct {
	ID       string
	Programs []string
}

// DeploymentStatus is the state of a deployment in one group.
type DeploymentStatus struct {
	Deployment
	Group                                            int
	Number                                           uint32
	FirstActivation, Revision                        uint64
	IsPaused                                         bool
	ActivationTime, FirstActivationTime              int64
	OpenTransactionCount, HeldTransactionCount       uint64
	RoutedPrograms, RoutedChannels, MissingEndpoints []string
	MayBeFallback                                    bool
	// MapSchemas is from the manifest. MapFields is that of the whole group.
	MapSchemas, MapFields []*programpb.MapSchema
}

func identifyDeployment(deployment *enginepb.Deployment) *Deployment {
	return &Deployment{hex.EncodeToString(deployment.Digest), deployment.Manifest.Programs}
}

// findDeployment fails unless this replica serves.
func (s *DeploymentService) findDeployment(id string) (*enginepb.Deployment, *request.Error) {
	if err := s.leadership.checkServing(); err != nil {
		return nil, err
	}
	state := s.machine.state
	digest, err := hex.DecodeString(id)
	if deployment := state.GetDeployment(state.FindDeployment(digest)); err == nil && deployment != nil {
		return deployment, nil
	}
	return nil, s.newNotFoundError(id)
}

// CheckRevision returns request.Conflict if the deployment has changed since it had revision. Zero matches any.
func (s *DeploymentService) CheckRevision(id string, revision uint64) *request.Error {
	if deployment, err := s.findDeployment(id); err == nil && revision != 0 && revision != deployment.Revision {
		return request.NewError(request.Conflict, "revision: deployment %.12s has the revision %d, not %d", id, deployment.Revision, revision)
	}
	return nil
}

func (s *DeploymentService) newNotFoundError(id string) *request.Error {
	return request.NewError(request.NotFound, "id: group %d has no deployment %q", s.self.Group, id)
}

// ListDeployments returns the deployments of this group, as of some moment after the call.
func (s *DeploymentService) ListDeployments(done func([]*DeploymentStatus, *request.Error)) {
	runAfterReadIndex(s.leadership, done, func() {
		var statuses []*DeploymentStatus
		for _, deployment := range s.machine.getDeployments() {
			status := s.describeDeployment(deployment)
			status.MissingEndpoints = slices.Clone(deployment.Manifest.Endpoints)
			statuses = append(statuses, status)
		}
		s.stages[platform.StageState].PostTo(platform.StageScheduling, func() {
			for _, status := range statuses {
				status.MissingEndpoints = slices.DeleteFunc(status.MissingEndpoints, s.isEndpointConfigured)
			}
			s.stages[platform.StageScheduling].PostTo(platform.StageState, func() { done(statuses, nil) })
		})
	})
}

func (s *DeploymentService) isEndpointConfigured(name string) bool {
	_, isConfigured := s.fetcher.GetEndpoint(name)
	return isConfigured
}

// describeDeployment omits MissingEndpoints.
func (s *DeploymentService) describeDeployment(deployment *enginepb.Deployment) *DeploymentStatus {
	status := &DeploymentStatus{
		Deployment: *identifyDeployment(deployment), Group: s.self.Group, Number: deployment.Number,
		IsPaused: deployment.Paused, ActivationTime: deployment.ActivationTime, FirstActivationTime: deployment.FirstActivationTime,
		FirstActivation: deployment.FirstActivation, Revision: deployment.Revision,
		OpenTransactionCount: deployment.OpenTransactionCount, HeldTransactionCount: deployment.HeldTransactionCount,
	}
	status.MapSchemas, status.MapFields = deployment.Manifest.MapSchemas, s.machine.state.GetMapFields()
	status.RoutedPrograms, status.RoutedChannels = s.machine.state.ListRoutes(deployment)
	status.MayBeFallback = s.machine.state.MayBeFallback(deployment)
	return status
}

// StageDeployment registers an executable and calls done once a majority has stored it.
func (s *DeploymentService) StageDeployment(executable []byte, done func(*Deployment, *request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	if err := s.checkSize(len(executable)); err != nil {
		done(nil, request.NewError(request.FailedPrecondition, "group %d cannot store the executable: %v", s.self.Group, err))
		return
	}
	finishStaging := func(staged *Deployment, err *request.Error) {
		s.replicator.endStaging()
		done(staged, err)
	}
	s.replicator.beginStaging(executable, func(digest executables.Digest, manifest *programpb.Manifest, err error) {
		if refusal := s.checkExecutable(err); refusal != nil {
			finishStaging(nil, refusal)
			return
		}
		change := &enginepb.DeploymentChange{Digest: digest[:], Manifest: manifest}
		s.proposeChange(change, func(staged *Deployment, err *request.Error) {
			if err != nil {
				finishStaging(nil, err)
				return
			}
			number := s.machine.state.FindDeployment(digest[:])
			s.waitForCopies(number, s.loop.Now(), func(err *request.Error) { finishStaging(staged, err) })
		})
	})
}

// checkExecutable takes the error of executables.Store.AddExecutable.
func (s *DeploymentService) checkExecutable(storeErr error) *request.Error {
	switch {
	case errors.Is(storeErr, executables.ErrNotAProgram):
		return request.NewError(request.InvalidArgument, "executable: %v", storeErr)
	case storeErr != nil:
		return request.NewError(request.Unavailable, "node %v cannot store the executable: %v", s.self, storeErr)
	}
	return nil
}

func (s *DeploymentService) waitForCopies(number uint32, startTime time.Duration, done func(*request.Error)) {
	deployment := s.machine.state.GetDeployment(number)
	if deployment == nil {
		done(request.NewError(request.NotFound, "group %d has removed the deployment meanwhile", s.self.Group))
		return
	}
	copyCount, isOnAllPeers := s.replicator.countCopies(deployment)
	switch elapsed := s.loop.Now() - startTime; {
	case copyCount >= platform.Majority && (isOnAllPeers || elapsed >= stagingCopyTimeout):
		done(nil)
	case s.leadership.leader == nil:
		done(s.leadership.checkServing())
	case elapsed >= stagingTimeout:
		done(request.NewError(request.Unavailable,
			"only %d nodes of group %d have stored the executable; %d are required",
			copyCount, s.self.Group, platform.Majority))
	default:
		s.loop.After(stagingPollInterval, func() { s.waitForCopies(number, startTime, done) })
	}
}

// ActivateDeployment routes the programs of a staged deployment to it.
func (s *DeploymentService) ActivateDeployment(id string, done func(*Deployment, *request.Error)) {
	deployment, err := s.findDeployment(id)
	if err != nil {
		done(nil, err)
		return
	}
	if deployment.Manifest.GetProtocolVersion() == 0 { // The conversion has removed its manifest.
		done(nil, request.NewError(request.FailedPrecondition, "id: deployment %.6x is from one of the first three SDKs, and is kept only for audits", deployment.Digest))
		return
	}
	// StageDeployment has already waited for the replicas beyond a majority.
	s.waitForCopies(deployment.Number, s.loop.Now()-stagingCopyTimeout, func(err *request.Error) {
		if err != nil {
			done(nil, err)
			return
		}
		s.proposeChange(&enginepb.DeploymentChange{Digest: deployment.Digest}, done)
	})
}

// SetDeploymentPaused pauses or resumes a deployment.
func (s *DeploymentService) SetDeploymentPaused(id string, isPaused bool, done func(*Deployment, *request.Error)) {
	deployment, err := s.findDeployment(id)
	if err != nil {
		done(nil, err)
		return
	}
	action := enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	if isPaused {
		action = enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE
	}
	s.proposeChange(&enginepb.DeploymentChange{Digest: deployment.Digest, Action: action}, done)
}

// RemoveDeployment removes a deployment unless checkRemoval returns an error for its status. That check only explains
// a refusal: Apply ignores the removal of a deployment that is in use.
func (s *DeploymentService) RemoveDeployment(
	id string, checkRemoval func(*DeploymentStatus) *request.Error, done func(*Deployment, *request.Error),
) {
	deployment, err := s.findDeployment(id)
	if err == nil {
		err = checkRemoval(s.describeDeployment(deployment))
	}
	if err != nil {
		done(nil, err)
		return
	}
	busyErr := request.NewError(request.Unavailable,
		"group %d still has work in flight for deployment %.6x", s.self.Group, deployment.Digest)
	s.leadership.leader.RemoveDeployment(deployment, func(removal leader.Removal) {
		switch {
		case removal == leader.RemovalInterrupted:
			done(nil, s.leadership.newLostLeaderError("changed a deployment"))
		case removal == leader.RemovalUnarchived:
			done(nil, request.NewError(request.FailedPrecondition,
				"the archive of group %d may lack the executable of deployment %.6x; repeat the call once it has caught up", s.self.Group, deployment.Digest))
		case s.machine.state.GetDeployment(deployment.Number) != nil:
			done(nil, busyErr)
		default:
			done(identifyDeployment(deployment), nil)
		}
	})
}

// proposeChange fails with request.NotFound if the deployment does not exist after the change.
func (s *DeploymentService) proposeChange(change *enginepb.DeploymentChange, done func(*Deployment, *request.Error)) {
	if err := s.leadership.checkServing(); err != nil {
		done(nil, err)
		return
	}
	s.leadership.leader.ChangeDeployment(change, func(isApplied bool) {
		if !isApplied {
			done(nil, s.leadership.newLostLeaderError("changed a deployment"))
			return
		}
		state := s.machine.state
		if deployment := state.GetDeployment(state.FindDeployment(change.Digest)); deployment != nil {
			done(identifyDeployment(deployment), nil)
		} else {
			done(nil, s.newNotFoundError(hex.EncodeToString(change.Digest)))
		}
	})
}

// MigrateTransactions performs one chunk of a migration to the deployment targetID.
func (s *DeploymentService) MigrateTransactions(
	targetID string, chunk migration.Request, done func(*migration.Result, *request.Error),
) {
	switch target, err := s.findDeployment(targetID); {
	case err != nil:
		done(nil, err)
	case target.Activation == 0 && !chunk.IsDryRun:
		done(nil, request.NewError(request.FailedPrecondition,
			"id: deployment %.6x was never activated in group %d", target.Digest, s.self.Group))
	default:
		s.leadership.leader.MigrateTransactions(target, chunk, done)
	}
}
