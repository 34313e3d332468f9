package node

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica"
)

func (b backend) ListDeployments(ctx context.Context, _ *reprisev1.ListDeploymentsRequest) (*reprisev1.ListDeploymentsResponse, error) {
	return callReplica(ctx, b.node, notLeader, (*replica.Replica).ListDeployments)
}

func (b backend) ChangeDeployment(ctx context.Context, request *reprisev1.ChangeDeploymentRequest) (*reprisev1.Deployment, error) {
	return callReplica(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.Deployment, *reprisev1.Error)) {
		r.ChangeDeployment(request, done)
	})
}

func (b backend) MigrateTransactions(ctx context.Context, request *reprisev1.MigrateTransactionsRequest) (*reprisev1.MigrateTransactionsResponse, error) {
	return callReplica(ctx, b.node, outcomeUnknown, func(r *replica.Replica, done func(*reprisev1.MigrateTransactionsResponse, *reprisev1.Error)) {
		r.MigrateTransactions(request, done)
	})
}
