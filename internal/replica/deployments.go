package replica

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

const (
	// Staging waits up to stagingTimeout for a majority to store the executable, and then up to
	// stagingCopyTimeout for the other running replicas, so that they can attest from the first transaction on.
	stagingTimeout      = time.Minute
	stagingCopyTimeout  = 2 * time.Second
	stagingPollInterval = 20 * time.Millisecond
)

func (r *Replica) getDeployments() []*enginepb.Deployment {
	if r.state == nil {
		return nil
	}
	return r.state.GetDeployments()
}

func (r *Replica) hasExecutable(deployment *enginepb.Deployment) bool {
	_, isStored := r.executables.Find(executables.Digest(deployment.Digest))
	return isStored
}

func (r *Replica) hasActiveExecutables() bool {
	return !slices.ContainsFunc(r.getDeployments(), func(deployment *enginepb.Deployment) bool {
		return deployment.Activation != 0 && !r.hasExecutable(deployment)
	})
}

func (r *Replica) listStoredDeployments() (numbers []uint32) {
	for _, deployment := range r.getDeployments() {
		if r.hasExecutable(deployment) {
			numbers = append(numbers, deployment.Number)
		}
	}
	return numbers
}

// requireExecutables downloads each missing executable from a random peer that has it.
func (g *groupMonitor) requireExecutables() {
	for _, deployment := range g.getDeployments() {
		if g.hasExecutable(deployment) {
			continue
		}
		source := platform.NodeID{Group: g.config.Self.Group, Slot: platform.NoSlot}
		for _, slot := range g.config.Loop.Random().Perm(platform.GroupSize) {
			if slices.Contains(g.getStatus(slot).GetStoredDeployments(), deployment.Number) {
				source.Slot = slot
			}
		}
		g.executables.Require(executables.Digest(deployment.Digest), source)
	}
}

// StageDeployment registers an executable and calls done once a majority has stored it.
func (r *Replica) StageDeployment(executable []byte, done func(*reprisev1.Deployment, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(nil, err)
		return
	}
	r.stagingCount++
	reply := done
	done = func(staged *reprisev1.Deployment, err *reprisev1.Error) {
		r.stagingCount--
		r.cleanedRevision = 0
		reply(staged, err)
	}
	r.executables.Add(executable, func(digest executables.Digest, manifest *programpb.Manifest, err error) {
		switch {
		case errors.Is(err, executables.ErrNotAProgram):
			done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "executable: %v", err))
		case err != nil:
			done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %v cannot store the executable: %v", r.config.Self, err))
		case manifest.ProtocolVersion > 1 && r.state.GetFormatVersion() < formatversion.WorkerProtocol2:
			done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"executable: its SDK uses worker protocol %d, which requires format version %d, but group %d has version %d; "+
					"upgrade every node and run `reprise cluster upgrade --to=%[2]d` first",
				manifest.ProtocolVersion, formatversion.WorkerProtocol2, r.config.Self.Group, r.state.GetFormatVersion()))
		default:
			r.changeDeployment(&enginepb.DeploymentChange{Digest: digest[:], Manifest: manifest}, func(staged *reprisev1.Deployment, err *reprisev1.Error) {
				if err != nil {
					done(nil, err)
					return
				}
				r.waitForCopies(r.state.FindDeployment(digest[:]), r.config.Loop.Now(), func(err *reprisev1.Error) { done(staged, err) })
			})
		}
	})
}

// ActivateDeployment routes the programs of a staged deployment to it.
func (r *Replica) ActivateDeployment(id string, done func(*reprisev1.Deployment, *reprisev1.Error)) {
	deployment, err := r.findDeployment(id)
	if err != nil {
		done(nil, err)
		return
	}
	r.waitForCopies(deployment.Number, r.config.Loop.Now()-stagingCopyTimeout, func(err *reprisev1.Error) {
		if err != nil {
			done(nil, err)
			return
		}
		r.changeDeployment(&enginepb.DeploymentChange{Digest: deployment.Digest}, done)
	})
}

func (r *Replica) changeDeployment(change *enginepb.DeploymentChange, done func(*reprisev1.Deployment, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(nil, err)
		return
	}
	r.leader.ChangeDeployment(change, func(isApplied bool) {
		if !isApplied {
			done(nil, r.newLostLeaderError("changed a deployment"))
			return
		}
		if deployment := r.state.GetDeployment(r.state.FindDeployment(change.Digest)); deployment != nil {
			done(convertDeployment(deployment), nil)
		} else {
			done(nil, r.newNotFoundError(hex.EncodeToString(change.Digest)))
		}
	})
}

func (r *Replica) waitForCopies(number uint32, startTime time.Duration, done func(*reprisev1.Error)) {
	if r.state.GetDeployment(number) == nil {
		done(reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND, "group %d has removed the deployment meanwhile", r.config.Self.Group))
		return
	}
	peerCount := r.monitor.countPeers(func(*peerpb.Status) bool { return true })
	peerCopyCount := r.monitor.countPeers(func(status *peerpb.Status) bool { return slices.Contains(status.StoredDeployments, number) })
	copyCount := peerCopyCount
	if r.hasExecutable(r.state.GetDeployment(number)) {
		copyCount++
	}
	switch elapsed := r.config.Loop.Now() - startTime; {
	case copyCount >= platform.Majority && (peerCopyCount == peerCount || elapsed >= stagingCopyTimeout):
		done(nil)
	case r.leader == nil:
		done(r.CheckServing())
	case elapsed >= stagingTimeout:
		done(reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"only %d nodes of group %d have stored the executable; %d are required", copyCount, r.config.Self.Group, platform.Majority))
	default:
		r.config.Loop.After(stagingPollInterval, func() { r.waitForCopies(number, startTime, done) })
	}
}
