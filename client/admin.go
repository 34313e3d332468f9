package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/validation"
)

// Deployment is an executable that the cluster stores.
type Deployment struct {
	// ID is the SHA-256 of the executable, in hexadecimal.
	ID       string
	Programs []string
}

// Deploy stores executable in every group, then routes new transactions of its programs to it. After
// ErrOutcomeUnknown it may be active in only some groups; repeating the call is safe.
func (c *Client) Deploy(ctx context.Context, executable []byte) (Deployment, error) {
	if err := validation.CheckExecutable(executable); err != nil {
		return Deployment{}, newError(err, nil)
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	deployment, err := c.router.Deploy(ctx, executable)
	if err != nil {
		return Deployment{}, convertError(ctx, err)
	}
	return Deployment{ID: deployment.Id, Programs: deployment.Programs}, nil
}

// GetNodeStatus returns the state of the node at address. It makes one attempt of at most five seconds.
func (c *Client) GetNodeStatus(ctx context.Context, address string) (*reprisev1.NodeStatus, error) {
	address, err := parseAddress(address)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	attemptContext, cancelAttempt := context.WithTimeout(ctx, nodeTimeout)
	defer cancelAttempt()
	status, err := c.transport.NewNode(address, c.topology.ClusterId, 0).GetNodeStatus(attemptContext)
	if err != nil {
		decoded := rpc.DecodeError(err)
		if decoded.Code == rpc.OutcomeUnknown {
			decoded = reprisev1.NewError(rpc.Unavailable, "%s: %s", address, decoded.Message)
		}
		return nil, convertError(ctx, decoded)
	}
	return status, nil
}
