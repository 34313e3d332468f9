package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	expiryCheckInterval = time.Second
	holdLogInterval     = time.Second
	// resumptionsPerTick is the number of transactions that one tick visits after a pause.
	resumptionsPerTick = 1024
)

// releaseManager resumes transactions after a pause, removes deployments, and runs migrations.
type releaseManager struct {
	*Leader
	// While isResuming is set, the transactions from nextResumed on may be runnable without a scheduled step.
	isResuming      bool
	nextResumed     uint64
	nextExpiryCheck time.Duration
	nextHoldLogTime time.Duration
	chunks          []*migrationChunk
}

func (m *releaseManager) attachLeader(l *Leader) { m.Leader = l }

func (m *releaseManager) handleApplied(entry *enginepb.Entry, result *engine.Result) {
	if t := result.LastHeld; t != nil && t.IsHeld() && m.Loop.Now() >= m.nextHoldLogTime {
		m.nextHoldLogTime = m.Loop.Now() + holdLogInterval
		m.Logger.Warn("transaction is held after a panic", "id", t.Id, "program", t.Program, "diagnostic", t.Ending.Diagnostic)
	}
	for _, change := range entry.DeploymentChanges {
		if change.Action == enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME {
			m.isResuming, m.nextResumed = true, 0
		}
	}
}

func (m *releaseManager) handleTick(now time.Duration) {
	if m.isResuming {
		m.resumeTransactions()
	}
	if now >= m.nextExpiryCheck && m.proposer.getCommitDelay() < expiryCheckInterval {
		m.nextExpiryCheck = now + expiryCheckInterval
		for _, deployment := range m.State.ListExpiredDeployments() {
			if change := m.NewRemoval(deployment); change != nil {
				m.ChangeDeployment(change, func(bool) {})
			}
		}
	}
}

// resumeTransactions is paced like a mass wake-up.
func (m *releaseManager) resumeTransactions() {
	limit := min(resumptionsPerTick, max(minWakeItems, wakeWindow-m.getBusyTransactionCount()))
	numbers := m.State.ListTransactionWork(m.nextResumed, limit)
	for _, number := range numbers {
		m.steps.scheduleStep(m.State.FindTransaction(number))
		m.nextResumed = number + 1
	}
	m.isResuming = len(numbers) == limit
}

// NewRemoval returns the change that removes an unused deployment, or nil while work that was admitted for it is
// in flight. Only an activation can give it new work, and that voids the change through its revision.
func (l *Leader) NewRemoval(deployment *enginepb.Deployment) *enginepb.DeploymentChange {
	if l.Tasks.HasTasks(deployment.Number) || l.admission.hasStart(func(start *enginepb.Start) bool { return start.Deployment == deployment.Number }) {
		return nil
	}
	return &enginepb.DeploymentChange{Digest: deployment.Digest, Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE, Revision: deployment.Revision}
}

// hasStart reports whether an admitted start that is not yet applied satisfies matches.
func (a *admission) hasStart(matches func(*enginepb.Start) bool) bool {
	for _, w := range a.starts {
		if matches(w.start) {
			return true
		}
	}
	return false
}

func (a *admission) newPausedError(start *enginepb.Start) *request.Error {
	return request.NewError(request.FailedPrecondition,
		"program: %q is paused with its deployment %.6x; resume it or activate another deployment", start.Program, a.State.GetDeployment(start.Deployment).Digest)
}

// validateForReceiver refuses a channel message that its probable receiver, which runs on another deployment than
// the channel's route, would consume and skip.
func (a *admission) validateForReceiver(w *write, receiver *engine.Transaction) {
	if w.source.Kind != request.Send {
		return
	}
	w.checkCount++
	digest := a.State.GetDeployment(receiver.Deployment).Digest
	a.Tasks.Add(receiver.Deployment, &programpb.Task{Kind: w.getValidationKind(), Name: w.source.Name, Input: w.message.Content.Payload}, func(result *programpb.TaskResult) {
		if result.Rejection != "" && w.rejection == nil {
			// The sender may have no right to know the receiver's ID.
			w.rejectArgument("%s (for a waiting transaction that runs on deployment %.6x)", result.Rejection, digest)
		}
		a.completeCheck(w)
	})
}
