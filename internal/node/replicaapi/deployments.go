package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/leader/migration"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// StageDeployment is the Handler of StageDeployment.
func StageDeployment(r *replica.Replica, executable []byte, done Callback[*reprisev1.Deployment]) {
	r.Deployments.StageDeployment(executable, convertAnswer(done, convertDeployment))
}

// ActivateDeployment is the Handler of ActivateDeployment.
func ActivateDeployment(r *replica.Replica, activation *reprisev1.ActivateDeploymentRequest, done Callback[*reprisev1.Deployment]) {
	ChangeDeployment(r, &reprisev1.ChangeDeploymentRequest{Id: activation.Id, Action: deploy.RollBack, Revision: activation.Revision}, done)
}

// ChangeDeployment is the Handler of ChangeDeployment in one group.
func ChangeDeployment(
	r *replica.Replica, change *reprisev1.ChangeDeploymentRequest, done Callback[*reprisev1.Deployment],
) {
	answer := convertAnswer(done, convertDeployment)
	if err := r.Deployments.CheckRevision(change.Id, change.Revision); err != nil {
		answer(nil, err)
		return
	}
	switch change.Action {
	case deploy.RollBack:
		if change.SourceGroup != nil {
			r.Deployments.CopyDeployment(change.Id, int(*change.SourceGroup), answer)
		} else {
			r.Deployments.ActivateDeployment(change.Id, answer)
		}
	case deploy.Pause, deploy.Resume:
		r.Deployments.SetDeploymentPaused(change.Id, change.Action == deploy.Pause, answer)
	default:
		r.Deployments.RemoveDeployment(change.Id, checkRemoval, answer)
	}
}

func checkRemoval(status *replica.DeploymentStatus) *request.Error {
	return rpc.FromAPIError(deploy.CheckRemoval(convertDeploymentStatus(status)))
}

// ListDeployments returns the deployments of one group. It leaves the totals to deploy.MergeLists.
func ListDeployments(r *replica.Replica, done Callback[*reprisev1.ListDeploymentsResponse]) {
	r.Deployments.ListDeployments(convertAnswer(done, convertDeploymentList))
}

// MigrateTransactions is the Handler of MigrateTransactions.
func MigrateTransactions(
	r *replica.Replica, chunk *reprisev1.MigrateTransactionsRequest,
	done Callback[*reprisev1.MigrateTransactionsResponse],
) {
	migration := migration.Request{Cursor: chunk.Cursor, IsDryRun: chunk.DryRun}
	r.Deployments.MigrateTransactions(chunk.Id, migration, convertAnswer(done, convertMigrationResult))
}

func convertDeployment(deployment *replica.Deployment) *reprisev1.Deployment {
	return &reprisev1.Deployment{Id: deployment.ID, Programs: deployment.Programs}
}

func convertDeploymentList(statuses []*replica.DeploymentStatus) *reprisev1.ListDeploymentsResponse {
	response := &reprisev1.ListDeploymentsResponse{}
	for _, status := range statuses {
		response.Deployments = append(response.Deployments, convertDeploymentStatus(status))
	}
	if len(statuses) > 0 {
		response.MapFields = deploy.ConvertMapSchemas(statuses[0].MapFields)
	}
	return response
}

func convertDeploymentStatus(status *replica.DeploymentStatus) *reprisev1.DeploymentStatus {
	hasRoute := len(status.RoutedPrograms) > 0
	return &reprisev1.DeploymentStatus{
		Id: status.ID, Programs: status.Programs, ActivationTimeMicros: status.ActivationTime,
		MapSchemas: deploy.ConvertMapSchemas(status.MapSchemas),
		Groups: []*reprisev1.GroupDeploymentStatus{{
			Group: uint32(status.Group), Number: status.Number, Revision: status.Revision, MissingEndpoints: status.MissingEndpoints,
			OpenTransactionCount: status.OpenTransactionCount, HeldTransactionCount: status.HeldTransactionCount,
			RoutedPrograms: status.RoutedPrograms, RoutedChannels: status.RoutedChannels, MayBeFallback: status.MayBeFallback,
			FirstActivation: status.FirstActivation, FirstActivationTimeMicros: status.FirstActivationTime,
			State: deploy.GetState(status.IsPaused, hasRoute, status.OpenTransactionCount, status.ActivationTime),
		}},
	}
}

func convertMigrationResult(result *migration.Result) *reprisev1.MigrateTransactionsResponse {
	response := &reprisev1.MigrateTransactionsResponse{
		Cursor: result.Cursor, MigratedCount: result.MigratedCount, OtherProgramCount: result.OtherProgramCount,
	}
	for _, failure := range result.Failures {
		response.Failures = append(response.Failures, &reprisev1.MigrationFailure{
			TransactionId: failure.TransactionID, Program: failure.Program, Reason: failure.Reason,
		})
	}
	return response
}
