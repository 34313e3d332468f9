package replica

import (
	"encoding/hex"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

// deploymentCopy is the progress of ensureDeployment, which copies one deployment at a time.
type deploymentCopy struct {
	isRunning bool
	// sourceSlot advances after each failure.
	sourceSlot int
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
	logger.Info("copying the deployment of a parent from its group")
	s.copying.isRunning = true
	handleFailure := func(err error) {
		logger.Warn("a parent waits, because its deployment was not copied", "error", err)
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
