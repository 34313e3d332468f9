package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/inspection"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// The methods of this file require the scope inspect, because they show tentative state or all keys.

const (
	// inspectionRetryTimeout is just below the 10 s for which a node waits for a required group, so that the resulting
	// error is final even if the node's clock runs slightly faster.
	inspectionRetryTimeout = 9900 * time.Millisecond
	// inspectionAttemptTimeout outlasts the node's waits for one required and three optional groups, so that the caller
	// gets the node's answer, which names the unavailable group.
	inspectionAttemptTimeout = 25 * time.Second
)

// runInspection is runCoordinatedCall for InspectionService.
func runInspection[Request, Response any](ctx context.Context, c *Client, directMethod func(context.Context, Request) (*Response, error),
	gatewayMethod func(reprisev1connect.InspectionServiceClient, context.Context, Request) (*Response, error), request Request) (*Response, error) {
	return runCoordinatedCall(ctx, c, directMethod, reprisev1connect.NewInspectionServiceClient, gatewayMethod, request)
}

// runCoordinatedCall calls directMethod, which needs a connection to each leader. Through a tunnel it calls gatewayMethod,
// with which the tunnel's node does the same.
func runCoordinatedCall[Service, Request, Response any](ctx context.Context, c *Client, directMethod func(context.Context, Request) (*Response, error),
	newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	gatewayMethod func(Service, context.Context, Request) (*Response, error), request Request) (*Response, error) {
	if !c.router.HasGateway() {
		return runCall(ctx, c, directMethod, request)
	}
	return runCall(ctx, c, func(ctx context.Context, request Request) (*Response, error) {
		return routing.CallAnyNodeWithRetryTimeout(ctx, c.router, inspectionAttemptTimeout, inspectionRetryTimeout, newService,
			func(ctx context.Context, service Service) (*Response, error) {
				return gatewayMethod(service, ctx, request)
			})
	}, request)
}

// DescribeTransaction explains an open or finished transaction. It fails with ErrNotFound for an unknown id. A
// participant group that does not answer within four seconds is named in the description.
func (c *Client) DescribeTransaction(ctx context.Context, id string) (*reprisev1.TransactionDescription, error) {
	return runInspection(ctx, c, inspection.Coordinator{Router: c.router}.DescribeTransaction,
		reprisev1connect.InspectionServiceClient.DescribeTransaction, &reprisev1.DescribeTransactionRequest{Id: id})
}

// ListTransactions returns one page of the open transactions, earliest deadline first, followed by the finished
// ones, latest first. A page may be short or empty; the list ends with the page that has no cursor.
func (c *Client) ListTransactions(ctx context.Context, request *reprisev1.ListTransactionsRequest) (*reprisev1.ListTransactionsResponse, error) {
	return runInspection(ctx, c, inspection.Coordinator{Router: c.router}.ListTransactions,
		reprisev1connect.InspectionServiceClient.ListTransactions, request)
}

// ListReservations returns the reserved and prepared amounts of up to 1,000 keys of a counter or, without keys, one
// page of all its keys that have any.
func (c *Client) ListReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	return runInspection(ctx, c, inspection.Coordinator{Router: c.router}.ListReservations,
		reprisev1connect.InspectionServiceClient.ListReservations, request)
}
