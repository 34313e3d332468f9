package node

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

const deploymentListTimeout = 10 * time.Second

// listUnusedDeployments returns the IDs of the deployments that no group uses, or none if a group does not answer.
func (n *node) listUnusedDeployments(ctx context.Context) (ids []string) {
	ctx, cancel := context.WithTimeout(ctx, deploymentListTimeout)
	defer cancel()
	list, err := n.router.ListDeployments(ctx, &reprisev1.ListDeploymentsRequest{})
	if err != nil {
		return nil
	}
	for _, status := range list.Deployments {
		if deploy.CheckUnused(status) == nil {
			ids = append(ids, status.Id)
		}
	}
	return ids
}

func (b backend) ListDeployments(
	ctx context.Context, _ *reprisev1.ListDeploymentsRequest,
) (*reprisev1.ListDeploymentsResponse, error) {
	return callReplica(ctx, b.node, notLeader, replicaapi.ListDeployments)
}

func (b backend) ChangeDeployment(
	ctx context.Context, request *reprisev1.ChangeDeploymentRequest,
) (*reprisev1.Deployment, error) {
	return callHandler(ctx, b.node, outcomeUnknown, replicaapi.ChangeDeployment, request)
}

func (b backend) MigrateTransactions(
	ctx context.Context, request *reprisev1.MigrateTransactionsRequest,
) (*reprisev1.MigrateTransactionsResponse, error) {
	return callHandler(ctx, b.node, outcomeUnknown, replicaapi.MigrateTransactions, request)
}

func (b backend) StageDeployment(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	return callHandler(ctx, b.node, outcomeUnknown, replicaapi.StageDeployment, executable)
}

func (b backend) ActivateDeployment(ctx context.Context, request *reprisev1.ActivateDeploymentRequest) (*reprisev1.Deployment, error) {
	return callHandler(ctx, b.node, outcomeUnknown, replicaapi.ActivateDeployment, request)
}
