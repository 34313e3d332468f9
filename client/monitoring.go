package client

import (
	"context"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// statusHedgeDelay exceeds the time in which a working node answers.
const statusHedgeDelay = time.Second

// searchHedgeDelay replaces statusHedgeDelay after the answer of a node without a majority.
const searchHedgeDelay = 100 * time.Millisecond

// GetClusterStatus returns the health and the activity of every group and node. It needs no leader. It asks the
// nodes at addresses in order, or all nodes if there are none, and moves on when one fails or is silent for a second.
// After an answer from a node that reaches no majority of any group, it seeks a better one for up to two seconds.
func (c *Client) GetClusterStatus(ctx context.Context, addresses ...string) (*reprisev1.ClusterStatus, error) {
	if len(addresses) == 0 {
		for _, group := range c.GetTopology().Groups {
			addresses = append(addresses, group.Addresses...)
		}
	}
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	type answer struct {
		status *reprisev1.ClusterStatus
		err    error
	}
	answers := make(chan answer, len(addresses))
	var lastErr error
	var minorityStatus *reprisev1.ClusterStatus
	var searchTimeout <-chan time.Time
	hedgeDelay := statusHedgeDelay
	for pendingCount := 0; pendingCount+len(addresses) > 0; {
		if len(addresses) > 0 {
			address := addresses[0]
			addresses, pendingCount = addresses[1:], pendingCount+1
			go func() {
				status, err := c.requestClusterStatus(ctx, address)
				answers <- answer{status, err}
			}()
		}
		select {
		case next := <-answers:
			if next.err == nil && slices.ContainsFunc(next.status.Groups, hasMajorityOfReports) {
				return next.status, nil
			}
			if next.err == nil && minorityStatus == nil {
				minorityStatus, searchTimeout = next.status, time.After(2*statusHedgeDelay)
				hedgeDelay = searchHedgeDelay
			}
			lastErr, pendingCount = next.err, pendingCount-1
		case <-time.After(hedgeDelay):
		case <-searchTimeout:
			return minorityStatus, nil
		}
	}
	if minorityStatus != nil {
		return minorityStatus, nil
	}
	return nil, convertError(ctx, lastErr)
}

func hasMajorityOfReports(group *reprisev1.GroupReport) bool {
	reportCount := 0
	for _, replica := range group.Replicas {
		if replica.State != nil {
			reportCount++
		}
	}
	return reportCount >= platform.Majority
}

func (c *Client) requestClusterStatus(ctx context.Context, address string) (*reprisev1.ClusterStatus, error) {
	return queryNode(ctx, c, address, func(ctx context.Context, node *rpc.Node) (*reprisev1.ClusterStatus, error) {
		return rpc.NewServiceClient(node, reprisev1connect.NewMonitoringServiceClient).GetClusterStatus(ctx, &reprisev1.GetClusterStatusRequest{})
	})
}

// GetNodeReport returns the report of the node at address, with its phases. It makes one attempt of at most five seconds.
func (c *Client) GetNodeReport(ctx context.Context, address string) (*reprisev1.NodeReport, error) {
	return runCall(ctx, c, c.requestNodeReport, address)
}

func (c *Client) requestNodeReport(ctx context.Context, address string) (*reprisev1.NodeReport, error) {
	return queryNode(ctx, c, address, func(ctx context.Context, node *rpc.Node) (*reprisev1.NodeReport, error) {
		return rpc.NewServiceClient(node, reprisev1connect.NewMonitoringServiceClient).GetNodeReport(ctx, &reprisev1.GetNodeReportRequest{IncludePhases: true})
	})
}

// GetNodeStatus returns the state of the node at address. It makes one attempt of at most five seconds.
func (c *Client) GetNodeStatus(ctx context.Context, address string) (*reprisev1.NodeStatus, error) {
	return runCall(ctx, c, c.requestNodeStatus, address)
}

func (c *Client) requestNodeStatus(ctx context.Context, address string) (*reprisev1.NodeStatus, error) {
	return queryNode(ctx, c, address, func(ctx context.Context, node *rpc.Node) (*reprisev1.NodeStatus, error) {
		return node.GetNodeStatus(ctx)
	})
}
