package servertest

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// The tests of these calls run on real replicas.
var errNotModeled = reprisev1.NewError(rpc.FailedPrecondition, "the test backend does not model changes to deployments")

// ListDeployments implements routing.Node. The list is always empty.
func (n *Node) ListDeployments(context.Context, *reprisev1.ListDeploymentsRequest) (*reprisev1.ListDeploymentsResponse, error) {
	return &reprisev1.ListDeploymentsResponse{}, nil
}

// ChangeDeployment implements routing.Node.
func (n *Node) ChangeDeployment(context.Context, *reprisev1.ChangeDeploymentRequest) (*reprisev1.Deployment, error) {
	return nil, errNotModeled
}

// MigrateTransactions implements routing.Node.
func (n *Node) MigrateTransactions(context.Context, *reprisev1.MigrateTransactionsRequest) (*reprisev1.MigrateTransactionsResponse, error) {
	return nil, errNotModeled
}

// FindName implements routing.Node. Every name exists.
func (n *Node) FindName(context.Context, *reprisev1.FindNameRequest) (bool, error) { return true, nil }
