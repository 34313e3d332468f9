package simulator

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// maxDeploymentChanges bounds the deployments and pauses of one random schedule.
const maxDeploymentChanges = 3

// GetDeploymentID returns the ID of a version's deployment.
func GetDeploymentID(version int) string {
	return fmt.Sprintf("%x", sha256.Sum256(getExecutable(version)))
}

// ChangeDeployment repeats an action on a version in one group until it succeeds. done may be nil.
func (c *Cluster) ChangeDeployment(group, version int, action reprisev1.DeploymentAction, done func(*reprisev1.Deployment)) {
	callUntilSuccess(c, func() *Node { return c.drawTarget(group) }, coordinatorTimeout, func(r *replica.Replica, reply func(*reprisev1.Deployment, *reprisev1.Error)) {
		change := &reprisev1.ChangeDeploymentRequest{Id: GetDeploymentID(version), Action: action}
		replicaapi.ChangeDeployment(r, change, func(changed *reprisev1.Deployment, err *reprisev1.Error) {
			if (action == deploy.Remove || group >= c.options.GroupCount) && err.GetCode() == reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND {
				err = nil // An earlier attempt has succeeded, or an added group has not needed the version yet.
			}
			reply(changed, err)
		})
	}, done)
}

// Migration is the progress of Migrate.
type Migration struct {
	IsComplete    bool
	MigratedCount uint64
	Failures      []*reprisev1.MigrationFailure
}

// Migrate starts to move the open transactions of a group to a version, chunk by chunk.
func (c *Cluster) Migrate(group, version int, isDryRun bool) *Migration {
	migration := &Migration{}
	var requestChunk func(cursor string)
	requestChunk = func(cursor string) {
		request := &reprisev1.MigrateTransactionsRequest{Id: GetDeploymentID(version), DryRun: isDryRun, Cursor: cursor}
		callUntilSuccess(c, func() *Node { return c.drawTarget(group) }, coordinatorTimeout, func(r *replica.Replica, reply func(*reprisev1.MigrateTransactionsResponse, *reprisev1.Error)) {
			replicaapi.MigrateTransactions(r, request, reply)
		}, func(chunk *reprisev1.MigrateTransactionsResponse) {
			migration.MigratedCount += chunk.MigratedCount
			for _, failure := range chunk.Failures {
				c.coverage["refused migration"]++
				migration.Failures = append(migration.Failures, failure)
			}
			migration.IsComplete = chunk.Cursor == ""
			if !migration.IsComplete {
				requestChunk(chunk.Cursor)
			}
		})
	}
	requestChunk("")
	return migration
}

// changeDeployment activates a version, which may be a rollback, and then migrates to it or pauses it for a while.
func (w *workload) changeDeployment() {
	w.deploymentChangeCount++
	if w.deploymentChangeCount > maxDeploymentChanges {
		return
	}
	version, isPause := drawElement(w.random, 1, 2, 3, 3), w.drawChance(0.3)
	w.deployVersion(version, func(group int) {
		if !isPause {
			w.Migrate(group, version, w.drawChance(0.2))
			return
		}
		w.ChangeDeployment(group, version, deploy.Pause, func(*reprisev1.Deployment) {
			w.Schedule(w.drawDuration(0, time.Second), func() {
				w.ChangeDeployment(group, version, deploy.Resume, func(*reprisev1.Deployment) { w.resumeInAddedGroups(version) })
			})
		})
	})
}

// resumeInAddedGroups reaches the groups that a resize has added since the pause, and that may have taken it over.
func (w *workload) resumeInAddedGroups(version int) {
	for _, group := range w.Checker.GetShardMap().ListGroups() {
		if group >= w.options.GroupCount {
			w.ChangeDeployment(group, version, deploy.Resume, nil)
		}
	}
}
