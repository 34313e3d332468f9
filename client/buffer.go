package client

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/inspection"
)

// ListMessages returns one page of the buffered messages and publications, by group and then from the oldest. A page
// may be short or empty; the list ends with the page that has no cursor. It requires the scope inspect.
func (c *Client) ListMessages(ctx context.Context, request *reprisev1.ListMessagesRequest) (*reprisev1.ListMessagesResponse, error) {
	return runCall(ctx, c, inspection.Coordinator{Router: c.router}.ListMessages, request)
}

// DeleteMessages deletes up to 1,000 messages of one group that [Client.ListMessages] has returned, although an open
// transaction may need them later. One that a transaction has received meanwhile stays with it. It is for administrators.
func (c *Client) DeleteMessages(ctx context.Context, request *reprisev1.DeleteMessagesRequest) error {
	_, err := runCall(ctx, c, inspection.Coordinator{Router: c.router}.DeleteMessages, request)
	return err
}
