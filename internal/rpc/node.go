package rpc

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// Node calls one remote node, without retries. Only NewForwarder allows forwarding. It implements routing.Node.
type Node struct {
	reprisev1connect.RepriseServiceClient
	admin     reprisev1connect.AdminServiceClient
	submitter *connect.Client[WriteBatch, reprisev1.SubmitResponse]
	group     uint32

	httpClient connect.HTTPClient
	baseURL    string
	options    connect.ClientOption
}

// ClientConstructor is the type of the generated function that returns the client of a service.
type ClientConstructor[Client any] = func(connect.HTTPClient, string, ...connect.ClientOption) Client

// NewServiceClient returns a client for another service of the node.
func NewServiceClient[Client any](n *Node, newClient ClientConstructor[Client]) Client {
	return newClient(n.httpClient, n.baseURL, n.options)
}

// NewNode returns a Node for a host:port address. Unless clusterID is empty, a node of another cluster
// refuses its calls. Only the deployment methods use group.
func (t *Transport) NewNode(address, clusterID string, group int) *Node {
	return newNode(httpClient{transport: t, clusterID: clusterID}, t.getBaseURL(address), group)
}

// NewForwarder is NewNode for any node of the cluster, which forwards the calls to group.
func (t *Transport) NewForwarder(address, clusterID string, group int) *Node {
	return newNode(httpClient{transport: t, clusterID: clusterID, allowsForwarding: true}, t.getBaseURL(address), group)
}

func newNode(client httpClient, baseURL string, group int) *Node {
	options := connect.WithClientOptions(connect.WithCodec(ProtoCodec{}), connect.WithAcceptCompression("gzip", nil, nil))
	return &Node{
		RepriseServiceClient: reprisev1connect.NewRepriseServiceClient(client, baseURL, options),
		admin:                reprisev1connect.NewAdminServiceClient(client, baseURL, options),
		submitter: connect.NewClient[WriteBatch, reprisev1.SubmitResponse](
			client, baseURL+reprisev1connect.RepriseServiceSubmitProcedure, options),
		group:      uint32(group),
		httpClient: client, baseURL: baseURL, options: options,
	}
}

// SubmitWrites sends writes as one SubmitRequest, and returns one result per write.
func (n *Node) SubmitWrites(ctx context.Context, writes []request.Write) ([]request.WriteResult, error) {
	response, err := n.submitter.CallUnary(ctx, connect.NewRequest((*WriteBatch)(&writes)))
	if err != nil {
		return nil, err
	}
	return FromSubmitResponse(writes, response.Msg)
}

// FindName reports whether the node's group declares a counter or map, or has data under its name.
func (n *Node) FindName(ctx context.Context, name *reprisev1.FindNameRequest) (bool, error) {
	response, err := n.admin.FindName(ctx, name)
	return response.GetExists(), err
}

// StreamOutcomes passes each batch to send. It always ends with an error.
func (n *Node) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	stream, err := n.RepriseServiceClient.StreamOutcomes(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		if err := send(stream.Msg()); err != nil {
			return err
		}
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return errors.New("the node ended the stream")
}

// StageDeployment stores executable in the node's group.
func (n *Node) StageDeployment(ctx context.Context, executable []byte) (*reprisev1.Deployment, error) {
	return n.admin.StageDeployment(ctx, &reprisev1.StageDeploymentRequest{Group: n.group, Executable: executable})
}

// ActivateDeployment activates a staged deployment in request.Group.
func (n *Node) ActivateDeployment(ctx context.Context, request *reprisev1.ActivateDeploymentRequest) (*reprisev1.Deployment, error) {
	return n.admin.ActivateDeployment(ctx, request)
}

// GetNodeStatus returns the node's state.
func (n *Node) GetNodeStatus(ctx context.Context) (*reprisev1.NodeStatus, error) {
	return n.admin.GetNodeStatus(ctx, &reprisev1.GetNodeStatusRequest{})
}

// ListDeployments returns the deployments of request.Group.
func (n *Node) ListDeployments(ctx context.Context, request *reprisev1.ListDeploymentsRequest) (*reprisev1.ListDeploymentsResponse, error) {
	return n.admin.ListDeployments(ctx, request)
}

// ChangeDeployment changes a deployment in request.Group.
func (n *Node) ChangeDeployment(ctx context.Context, request *reprisev1.ChangeDeploymentRequest) (*reprisev1.Deployment, error) {
	return n.admin.ChangeDeployment(ctx, request)
}

// MigrateTransactions performs one chunk of a migration.
func (n *Node) MigrateTransactions(ctx context.Context, request *reprisev1.MigrateTransactionsRequest) (*reprisev1.MigrateTransactionsResponse, error) {
	return n.admin.MigrateTransactions(ctx, request)
}
