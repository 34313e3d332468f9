package leader

import (
	"log/slog"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

const (
	expiryCheckInterval = time.Second
	holdLogInterval     = time.Second
	// resumptionsPerTick is the number of transactions that one tick visits after a pause.
	resumptionsPerTick = 1024
)

type deploymentConfig struct {
	loop      platform.Loop
	logger    *slog.Logger
	state     *engine.State
	tasks     *taskqueue.Queue
	proposals *proposalQueue

	scheduleStep            func(*engine.Transaction)
	getBusyTransactionCount func() int
	// hasStart reports whether an admitted start that is not yet applied satisfies matches.
	hasStart func(matches func(*enginepb.Start) bool) bool
}

// deploymentManager proposes deployment changes, removes expired deployments, and resumes transactions after a pause.
type deploymentManager struct {
	deploymentConfig
	// While isResuming is set, the transactions from nextResumed on may be runnable without a scheduled step.
	isResuming      bool
	nextResumed     uint64
	nextExpiryCheck time.Duration
	nextHoldLogTime time.Duration
}

func newDeploymentManager(config deploymentConfig) *deploymentManager {
	return &deploymentManager{deploymentConfig: config}
}

func (m *deploymentManager) proposeChange(change *enginepb.DeploymentChange, done func(isApplied bool)) {
	entry := m.proposals.reserveEntryWithCallback(change.SizeVT(), done)
	entry.DeploymentChanges = append(entry.DeploymentChanges, change)
}

func (m *deploymentManager) handleApplied(entry *enginepb.Entry, result *engine.Result) {
	if t := result.LastHeld; t != nil && t.IsHeld() && m.loop.Now() >= m.nextHoldLogTime {
		m.nextHoldLogTime = m.loop.Now() + holdLogInterval
		m.logger.Warn("transaction is held after a panic",
			"id", t.Id, "program", t.Program, "diagnostic", t.Ending.Diagnostic)
	}
	isResume := func(change *enginepb.DeploymentChange) bool {
		return change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME
	}
	if entry.Resumption != nil || slices.ContainsFunc(entry.DeploymentChanges, isResume) {
		m.isResuming, m.nextResumed = true, 0
	}
}

func (m *deploymentManager) handleTick(now time.Duration) {
	if m.isResuming {
		m.resumeTransactions()
	}
	if now >= m.nextExpiryCheck && m.proposals.getCommitDelay() < expiryCheckInterval {
		m.nextExpiryCheck = now + expiryCheckInterval
		for _, deployment := range m.state.ListExpiredDeployments() {
			if change := m.newRemoval(deployment); change != nil {
				m.proposeChange(change, func(bool) {})
			}
		}
	}
}

// resumeTransactions is paced like a mass wake-up.
func (m *deploymentManager) resumeTransactions() {
	limit := min(resumptionsPerTick, max(minWakeItems, wakeWindow-m.getBusyTransactionCount()))
	numbers := m.state.ListTransactionWork(m.nextResumed, limit)
	for _, number := range numbers {
		m.scheduleStep(m.state.FindTransaction(number))
		m.nextResumed = number + 1
	}
	m.isResuming = len(numbers) == limit
}

// newRemoval implements Leader.NewRemoval.
func (m *deploymentManager) newRemoval(deployment *enginepb.Deployment) *enginepb.DeploymentChange {
	usesDeployment := func(start *enginepb.Start) bool { return start.Deployment == deployment.Number }
	if m.tasks.HasTasks(deployment.Number) || m.hasStart(usesDeployment) {
		return nil
	}
	return &enginepb.DeploymentChange{
		Digest: deployment.Digest, Revision: deployment.Revision,
		Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE,
	}
}
