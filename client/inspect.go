package client

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/inspection"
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

// DescribeTransaction explains an open or finished transaction. It fails with ErrNotFound for an unknown id. A
// participant group that does not answer within four seconds is named in the description.
func (c *Client) DescribeTransaction(ctx context.Context, id string) (*reprisev1.TransactionDescription, error) {
	return runCall(ctx, c, inspection.Coordinator{Router: c.router}.DescribeTransaction, &reprisev1.DescribeTransactionRequest{Id: id})
}

// ListTransactions returns one page of the open transactions, earliest deadline first, followed by the finished
// ones, latest first. A page may be short or empty; the list ends with the page that has no cursor.
func (c *Client) ListTransactions(ctx context.Context, request *reprisev1.ListTransactionsRequest) (*reprisev1.ListTransactionsResponse, error) {
	return runCall(ctx, c, inspection.Coordinator{Router: c.router}.ListTransactions, request)
}

// ListReservations returns the reserved and prepared amounts of up to 1,000 keys of a counter or, without keys, one
// page of all its keys that have any.
func (c *Client) ListReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	return runCall(ctx, c, inspection.Coordinator{Router: c.router}.ListReservations, request)
}
