package leader

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	expiryCheckInterval = time.Second
	holdLogInterval     = time.Second
)

// Removal is the result of RemoveDeployment.
type Removal uint8

// The values of Removal.
const (
	RemovalInterrupted Removal = iota // The term has ended.
	RemovalRefused                    // Work that was admitted for the deployment is in flight.
	RemovalUnarchived                 // The archive may lack the executable, which a restore of an earlier time needs.
	RemovalApplied                    // The command is applied, and may have been void.
)

// ChangeDeployment proposes change. done gets true once it is applied, or false if the term ends first.
func (l *Leader) ChangeDeployment(change *enginepb.DeploymentChange, done func(isApplied bool)) {
	callDispatcher(l, func(d *dispatcher, answer func(bool)) { d.proposeDeploymentChange(change, answer) }, done)
}

func (d *dispatcher) proposeDeploymentChange(change *enginepb.DeploymentChange, done func(isApplied bool)) {
	entry := d.proposals.ReserveEntryWithCallback(change.SizeVT(), done)
	entry.DeploymentChanges = append(entry.DeploymentChanges, change)
}

// RemoveDeployment proposes the removal of an unused deployment. Only an activation can give it new work, and that
// voids the removal through its revision.
func (l *Leader) RemoveDeployment(deployment *enginepb.Deployment, done func(Removal)) {
	if deployment.Activation != 0 && !l.config.IsArchived(deployment.ActivationTime) {
		done(RemovalUnarchived)
		return
	}
	number := deployment.Number
	if l.config.Tasks.HasTasks(number) {
		done(RemovalRefused)
		return
	}
	change := &enginepb.DeploymentChange{
		Digest: bytes.Clone(deployment.Digest), Revision: deployment.Revision,
		Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_REMOVE,
	}
	callDispatcher(l, func(d *dispatcher, answer func(Removal)) {
		usesDeployment := func(start *enginepb.Start) bool { return start.Deployment == number }
		if d.tasks.HasTasks(number) || d.admission.HasStart(usesDeployment) {
			answer(RemovalRefused)
			return
		}
		d.proposeDeploymentChange(change, func(isApplied bool) {
			if isApplied {
				answer(RemovalApplied)
			} else {
				answer(RemovalInterrupted)
			}
		})
	}, done)
}

func (l *Leader) removeExpiredDeployments() {
	now := l.config.Stage.Now()
	if now < l.nextExpiryCheckTime || l.removalCount > 0 {
		return
	}
	l.nextExpiryCheckTime = now + expiryCheckInterval
	expired := l.config.State.ListExpiredDeployments()
	if len(expired) == 0 || l.config.State.GetStreamCount() == 1 || l.config.ListUnusedDeployments == nil {
		l.removeDeployments(expired)
		return
	}
	// A transaction of another group may need its deployment here, to start a child.
	l.removalCount++
	l.config.ListUnusedDeployments(func(ids []string) {
		l.removalCount--
		if l.isClosed {
			return
		}
		isUsed := func(d *enginepb.Deployment) bool { return !slices.Contains(ids, hex.EncodeToString(d.Digest)) }
		l.removeDeployments(slices.DeleteFunc(l.config.State.ListExpiredDeployments(), isUsed))
	})
}

func (l *Leader) removeDeployments(deployments []*enginepb.Deployment) {
	for _, deployment := range deployments {
		l.removalCount++
		l.RemoveDeployment(deployment, func(Removal) { l.removalCount-- })
	}
}

func (l *Leader) logHeldTransaction(result *engine.Result) {
	reader := l.copier.GetReader()
	if t, exists := reader.FindLastHeld(result); exists && l.config.Stage.Now() >= l.nextHoldLogTime {
		l.nextHoldLogTime = l.config.Stage.Now() + holdLogInterval
		l.config.Logger.Warn("transaction is held", "id", strings.Clone(t.ID),
			"program", strings.Clone(t.Program), "diagnostic", reader.CopyDiagnostic(t.Number))
	}
}
