package replica

import (
	"encoding/hex"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

// copyTimeout is how long CopyDeployment waits.
const copyTimeout = 45 * time.Second

// deploymentCopy is the progress of ensureDeployment, which copies one deployment at a time.
type deploymentCopy struct {
	isRunning bool
	// sourceSlot advances after each failure.
	sourceSlot int
}

// CopyDeployment calls done once a majority stores the deployment with the given ID, which sourceGroup has.
func (s *DeploymentService) CopyDeployment(id string, sourceGroup int, done func(*Deployment, *request.Error)) {
	digest, err := hex.DecodeString(id)
	if err != nil || len(digest) != len(executables.Digest{}) {
		done(nil, s.newNotFoundError(id))
		return
	}
	deadline := s.loop.Now() + copyTimeout
	var pollCopy func()
	pollCopy = func() {
		switch err := s.leadership.checkServing(); {
		case err != nil:
			done(nil, err)
		case s.ensureDeployment(digest, sourceGroup):
			done(identifyDeployment(s.machine.state.GetDeployment(s.machine.state.FindDeployment(digest))), nil)
		case s.loop.Now() >= deadline:
			done(nil, request.NewError(request.FailedPrecondition,
				"group %d has not got the executable from group %d within %v", s.self.Group, sourceGroup, copyTimeout))
		default:
			s.loop.After(stagingPollInterval, pollCopy)
		}
	}
	pollCopy()
}

// ensureDeployment implements leader.Config.EnsureDeployment.
func (s *DeploymentService) ensureDeployment(digest []byte, sourceGroup int) (isStored bool) {
	state := s.machine.state
	if deployment := state.GetDeployment(state.FindDeployment(digest)); deployment != nil {
		copyCount, _ := s.replicator.countCopies(deployment)
		if deployment.Activation != 0 || deployment.OpenTransactionCount > 0 || copyCount >= platform.Majority {
			return true
		}
	}
	if !s.copying.isRunning {
		s.copyDeployment(executables.Digest(digest), platform.NodeID{Group: sourceGroup, Slot: s.copying.sourceSlot})
	}
	return false
}

func (s *DeploymentService) copyDeployment(digest executables.Digest, source platform.NodeID) {
	logger := s.logger.With("deployment", hex.EncodeToString(digest[:]), "from", source.String())
	logger.Info("copying a deployment from another group")
	s.copying.isRunning = true
	handleFailure := func(err error) {
		logger.Warn("a parent or a rollback waits, because its deployment was not copied", "error", err)
		s.loop.After(statusInterval, func() {
			s.copying = deploymentCopy{sourceSlot: (source.Slot + 1) % platform.GroupSize}
		})
	}
	s.replicator.stagingCount++
	s.replicator.store.DownloadContent(digest, source, func(content []byte, err error) {
		defer s.replicator.endStaging()
		if err != nil {
			handleFailure(err)
			return
		}
		s.StageDeployment(content, func(_ *Deployment, err *request.Error) {
			if err != nil {
				handleFailure(err)
			} else {
				s.copying.isRunning = false
			}
		})
	})
}
