package routing

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// Node is one replica: the local one behind a server, or a remote one behind an rpc.Node. It is safe for concurrent
// use. Requests have passed validation and, except for Read, concern only the replica's own group. rpc.DecodeError
// classifies its errors. Every method except Read and GetNodeStatus fails with NOT_LEADER, without any effect, unless
// the replica leads its group.
type Node interface {
	// SubmitWrites returns one result per write, once every write is committed, refused or of unknown outcome.
	// It does not modify writes, but may read them after it has returned an error.
	SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error)
	// Lookup is linearizable.
	Lookup(ctx context.Context, request *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error)
	// Wait requires a positive TimeoutMs. It returns status NOT_FOUND at once for an unknown ID.
	Wait(ctx context.Context, request *reprisev1.WaitRequest) (*reprisev1.Transaction, error)
	// StreamOutcomes calls send until it fails, ctx ends or the replica loses leadership.
	StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error
	// Read coordinates a snapshot read of keys in any groups. It works on any replica, and fails with
	// UNAVAILABLE, naming the group, if a group does not answer within a few seconds.
	Read(ctx context.Context, request *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error)
	// FindName reports whether the group declares a counter or map, or has data under its name.
	FindName(ctx context.Context, request *reprisev1.FindNameRequest) (bool, error)
	// StageDeployment and ActivateDeployment are idempotent.
	StageDeployment(ctx context.Context, executable []byte) (*reprisev1.Deployment, error)
	ActivateDeployment(context.Context, *reprisev1.ActivateDeploymentRequest) (*reprisev1.Deployment, error)
	// ListDeployments, ChangeDeployment and MigrateTransactions take complete IDs, and are safe to repeat.
	ListDeployments(context.Context, *reprisev1.ListDeploymentsRequest) (*reprisev1.ListDeploymentsResponse, error)
	ChangeDeployment(context.Context, *reprisev1.ChangeDeploymentRequest) (*reprisev1.Deployment, error)
	MigrateTransactions(context.Context, *reprisev1.MigrateTransactionsRequest) (*reprisev1.MigrateTransactionsResponse, error)
	// GetNodeStatus is also the probe by which a router detects a silent or deposed leader.
	GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error)
}
