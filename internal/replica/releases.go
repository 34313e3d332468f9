package replica

import (
	"encoding/hex"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	core "github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/executables"
	"github.com/gendry-freight/reprise/internal/replica/leader"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

func convertDeployment(deployment *enginepb.Deployment) *reprisev1.Deployment {
	return &reprisev1.Deployment{Id: hex.EncodeToString(deployment.Digest), Programs: deployment.Manifest.Programs}
}

func (r *Replica) newNotFoundError(id string) *reprisev1.Error {
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND, "id: group %d has no deployment %q", r.config.Self.Group, id)
}

// findDeployment fails unless this replica serves.
func (r *Replica) findDeployment(id string) (*enginepb.Deployment, *reprisev1.Error) {
	if err := r.CheckServing(); err != nil {
		return nil, err
	}
	digest, err := hex.DecodeString(id)
	if deployment := r.state.GetDeployment(r.state.FindDeployment(digest)); err == nil && deployment != nil {
		return deployment, nil
	}
	return nil, r.newNotFoundError(id)
}

func (r *Replica) fillOpenTransaction(transaction *reprisev1.Transaction, number uint64, includeDeployment bool) {
	transaction.Status = reprisev1.TransactionStatus_TRANSACTION_STATUS_OPEN
	if !includeDeployment && !r.state.HasHeldTransactions() {
		return // The record need not be decoded.
	}
	t := r.state.FindTransaction(number)
	if t.IsHeld() {
		transaction.Held, transaction.Diagnostic = new(true), strings.ToValidUTF8(strings.Clone(t.Ending.Diagnostic), "\ufffd")
	}
	if includeDeployment || t.IsHeld() {
		transaction.Deployment = hex.EncodeToString(r.state.GetDeployment(t.Deployment).GetDigest())
	}
}

// ListDeployments returns the deployments of this group, as of some moment after the call.
func (r *Replica) ListDeployments(done func(*reprisev1.ListDeploymentsResponse, *reprisev1.Error)) {
	if err := r.CheckServing(); err != nil {
		done(nil, err)
		return
	}
	r.consensus.ReadIndex(func(err error) {
		if err != nil {
			done(nil, r.newUnavailableError(err))
			return
		}
		response := &reprisev1.ListDeploymentsResponse{}
		for _, deployment := range r.getDeployments() {
			response.Deployments = append(response.Deployments, r.describeDeployment(deployment))
		}
		done(response, nil)
	})
}

// describeDeployment leaves the totals to deploy.MergeLists.
func (r *Replica) describeDeployment(deployment *enginepb.Deployment) *reprisev1.DeploymentStatus {
	group := &reprisev1.GroupDeploymentStatus{
		Group: uint32(r.config.Self.Group), OpenTransactionCount: deployment.OpenTransactionCount, HeldTransactionCount: deployment.HeldTransactionCount,
	}
	group.RoutedPrograms, group.RoutedChannels = r.state.ListRoutes(deployment)
	for _, name := range deployment.Manifest.Endpoints {
		if _, isConfigured := r.config.Fetcher.GetEndpoint(name); !isConfigured {
			group.MissingEndpoints = append(group.MissingEndpoints, name)
		}
	}
	group.State = deploy.GetState(deployment.Paused, len(group.RoutedPrograms) > 0, deployment.OpenTransactionCount, deployment.ActivationTime)
	return &reprisev1.DeploymentStatus{
		Id: hex.EncodeToString(deployment.Digest), Programs: deployment.Manifest.Programs,
		ActivationTimeMicros: deployment.ActivationTime, Groups: []*reprisev1.GroupDeploymentStatus{group},
	}
}

// ChangeDeployment performs a validated request in this group.
func (r *Replica) ChangeDeployment(request *reprisev1.ChangeDeploymentRequest, done func(*reprisev1.Deployment, *reprisev1.Error)) {
	deployment, err := r.findDeployment(request.Id)
	switch action := request.Action; {
	case err != nil:
		done(nil, err)
	case action == deploy.RollBack:
		r.ActivateDeployment(request.Id, done)
	case action == deploy.Pause:
		r.changeDeployment(&enginepb.DeploymentChange{Digest: deployment.Digest, Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_PAUSE}, done)
	case action == deploy.Resume:
		r.changeDeployment(&enginepb.DeploymentChange{Digest: deployment.Digest, Action: enginepb.DeploymentAction_DEPLOYMENT_ACTION_RESUME}, done)
	default:
		r.removeDeployment(deployment, done)
	}
}

func (r *Replica) removeDeployment(deployment *enginepb.Deployment, done func(*reprisev1.Deployment, *reprisev1.Error)) {
	if err := deploy.CheckRemoval(r.describeDeployment(deployment)); err != nil {
		done(nil, err)
		return
	}
	busyErr := reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "group %d still has work in flight for deployment %.6x", r.config.Self.Group, deployment.Digest)
	change := r.leader.NewRemoval(deployment)
	if change == nil {
		done(nil, busyErr)
		return
	}
	r.changeDeployment(change, func(_ *reprisev1.Deployment, err *reprisev1.Error) {
		switch {
		case err == nil:
			done(nil, busyErr)
		case err.Code == reprisev1.ErrorCode_ERROR_CODE_NOT_FOUND:
			done(convertDeployment(deployment), nil)
		default:
			done(nil, err)
		}
	})
}

// MigrateTransactions performs one chunk of a migration in this group.
func (r *Replica) MigrateTransactions(request *reprisev1.MigrateTransactionsRequest, done func(*reprisev1.MigrateTransactionsResponse, *reprisev1.Error)) {
	switch target, err := r.findDeployment(request.Id); {
	case err != nil:
		done(nil, err)
	case target.Activation == 0 && !request.DryRun:
		done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
			"id: deployment %.6x was never activated in group %d", target.Digest, r.config.Self.Group))
	default:
		migration := leader.MigrationRequest{Cursor: request.Cursor, IsDryRun: request.DryRun}
		r.leader.MigrateTransactions(target, migration, func(result *leader.MigrationResult, err *core.Error) {
			if err != nil {
				done(nil, rpc.ToAPIError(err))
				return
			}
			response := &reprisev1.MigrateTransactionsResponse{
				Cursor: result.Cursor, MigratedCount: result.MigratedCount, OtherProgramCount: result.OtherProgramCount,
			}
			for _, failure := range result.Failures {
				response.Failures = append(response.Failures, &reprisev1.MigrationFailure{
					TransactionId: failure.TransactionID, Program: failure.Program, Reason: failure.Reason,
				})
			}
			done(response, nil)
		})
	}
}

// hasCurrentDeployments reports whether this replica's deployments are those of a serving leader, and none is
// about to be registered.
func (g *groupMonitor) hasCurrentDeployments() bool {
	return g.state != nil && g.stagingCount == 0 && !g.isDiverged && (g.IsServing() || g.countPeers(func(status *peerpb.Status) bool {
		return status.LeaderDeploymentRevision != 0 && status.LeaderDeploymentRevision == g.state.GetDeploymentRevision()
	}) > 0)
}

// deleteUnusedExecutables acts on the current deployments only, not on the removals in the log: a replica that
// applies old entries after a restart would delete executables that were registered later.
func (g *groupMonitor) deleteUnusedExecutables() {
	if g.state == nil || g.cleanedRevision == g.state.GetDeploymentRevision() || !g.hasCurrentDeployments() {
		return
	}
	g.cleanedRevision = g.state.GetDeploymentRevision()
	repeatLater := func() { g.cleanedRevision = 0 }
	g.executables.DeleteUnused(func(digest executables.Digest) bool {
		if !g.hasCurrentDeployments() {
			repeatLater()
			return true
		}
		return g.state.FindDeployment(digest[:]) != 0
	}, repeatLater)
}
