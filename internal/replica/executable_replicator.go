package replica

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/executables"
)

// executableReplicator makes the stored executables match the group's deployments: it downloads the missing ones from
// peers, and deletes the unused ones.
type executableReplicator struct {
	environment
	store      *executables.Store
	machine    *stateMachine
	statuses   *peerStatuses
	divergence *divergenceDetector
	leadership *leadership

	// stagingCount counts the executables that are being stored but are not yet registered.
	stagingCount int
	// cleanedRevision is the deployment revision for which the unused executables were last deleted.
	cleanedRevision uint64
}

func newExecutableReplicator(
	env environment, store *executables.Store, machine *stateMachine, statuses *peerStatuses,
	divergence *divergenceDetector, leadership *leadership,
) *executableReplicator {
	return &executableReplicator{
		environment: env, store: store, machine: machine, statuses: statuses,
		divergence: divergence, leadership: leadership,
	}
}

func (e *executableReplicator) hasExecutable(deployment *enginepb.Deployment) bool {
	_, isStored := e.store.FindExecutable(executables.Digest(deployment.Digest))
	return isStored
}

func (e *executableReplicator) hasActiveExecutables() bool {
	return !slices.ContainsFunc(e.machine.getDeployments(), func(deployment *enginepb.Deployment) bool {
		return deployment.Activation != 0 && !e.hasExecutable(deployment)
	})
}

// findStartFailure returns an error if this machine cannot start the executable of a deployment that gets new
// starts. A superseded one is reported by the task queues, once a transaction needs it.
func (e *executableReplicator) findStartFailure() error {
	for _, deployment := range e.machine.getDeployments() {
		err := e.store.GetStartFailure(executables.Digest(deployment.Digest))
		if err == nil {
			continue
		}
		if programs, _ := e.machine.state.ListRoutes(deployment); len(programs) > 0 {
			return err
		}
	}
	return nil
}

func (e *executableReplicator) listStoredDeployments() (numbers []uint32) {
	for _, deployment := range e.machine.getDeployments() {
		if e.hasExecutable(deployment) {
			numbers = append(numbers, deployment.Number)
		}
	}
	return numbers
}

// getExecutablePaths returns the path of each stored executable, by deployment.
func (e *executableReplicator) getExecutablePaths() map[uint32]string {
	paths := map[uint32]string{}
	for _, deployment := range e.machine.getDeployments() {
		if path, isStored := e.store.FindExecutable(executables.Digest(deployment.Digest)); isStored {
			paths[deployment.Number] = path
		}
	}
	return paths
}

// countCopies returns the number of replicas that have the executable of deployment, and whether all running peers do.
func (e *executableReplicator) countCopies(deployment *enginepb.Deployment) (copyCount int, isOnAllPeers bool) {
	copyCount = e.statuses.countPeers(func(status *peerpb.Status) bool {
		return slices.Contains(status.StoredDeployments, deployment.Number)
	})
	isOnAllPeers = copyCount == len(e.statuses.listStatuses())
	if e.hasExecutable(deployment) {
		copyCount++
	}
	return copyCount, isOnAllPeers
}

// requireExecutables downloads each missing executable from a random peer that has it.
func (e *executableReplicator) requireExecutables() {
	for _, deployment := range e.machine.getDeployments() {
		if e.hasExecutable(deployment) {
			continue
		}
		source := platform.NodeID{Group: e.self.Group, Slot: platform.NoSlot}
		for _, slot := range e.loop.Random().Perm(platform.GroupSize) {
			if slices.Contains(e.statuses.getStatus(slot).GetStoredDeployments(), deployment.Number) {
				source.Slot = slot
			}
		}
		e.store.AcquireExecutable(executables.Digest(deployment.Digest), source)
	}
}

// beginStaging stores an executable that has no deployment yet. No executable is deleted until endStaging.
func (e *executableReplicator) beginStaging(content []byte, done func(executables.Digest, *programpb.Manifest, error)) {
	e.stagingCount++
	e.store.AddExecutable(content, done)
}

func (e *executableReplicator) endStaging() {
	e.stagingCount--
	e.cleanedRevision = 0
}

// hasCurrentDeployments reports whether this replica's deployments are those of a serving leader, and none is
// about to be registered.
func (e *executableReplicator) hasCurrentDeployments() bool {
	state := e.machine.state
	if state == nil || e.stagingCount > 0 || e.divergence.isDiverged {
		return false
	}
	return e.leadership.isServing() || e.statuses.countPeers(func(status *peerpb.Status) bool {
		return status.LeaderDeploymentRevision != 0 && status.LeaderDeploymentRevision == state.GetDeploymentRevision()
	}) > 0
}

// deleteUnusedExecutables acts on the current deployments only, not on the removals in the log: a replica that
// applies old entries after a restart would delete executables that were registered later.
func (e *executableReplicator) deleteUnusedExecutables() {
	if !e.hasCurrentDeployments() || e.cleanedRevision == e.machine.state.GetDeploymentRevision() {
		return
	}
	e.cleanedRevision = e.machine.state.GetDeploymentRevision()
	repeatLater := func() { e.cleanedRevision = 0 }
	e.store.DeleteUnused(func(digest executables.Digest) bool {
		if !e.hasCurrentDeployments() {
			repeatLater()
			return true
		}
		return e.machine.state.FindDeployment(digest[:]) != 0
	}, repeatLater)
}
