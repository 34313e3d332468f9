package client

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// registryTimeout limits one attempt. A write waits several seconds if a node is unreachable.
const registryTimeout = 30 * time.Second

// PutRegistryEntries writes to the cluster registry, which holds the revocations of tokens. It is safe to
// repeat. After ErrOutcomeUnknown the entries may be in effect on some nodes, and then spread to the others.
func (c *Client) PutRegistryEntries(ctx context.Context, entries ...*reprisev1.RegistryEntry) (*reprisev1.PutEntriesResponse, error) {
	var attempts routing.WriteAttempts
	response, err := callRegistry(ctx, c, routing.TrackAttempts(&attempts, reprisev1connect.RegistryServiceClient.PutEntries),
		&reprisev1.PutEntriesRequest{Entries: entries})
	return response, convertWriteError(err, &attempts)
}

// ListRegistryEntries returns the entries of the cluster registry whose names start with prefix.
func (c *Client) ListRegistryEntries(ctx context.Context, prefix string) ([]*reprisev1.RegistryEntry, error) {
	response, err := callRegistry(ctx, c, reprisev1connect.RegistryServiceClient.ListEntries, &reprisev1.ListEntriesRequest{Prefix: prefix})
	return response.GetEntries(), err
}

func callRegistry[Request, Response any](ctx context.Context, c *Client,
	method func(reprisev1connect.RegistryServiceClient, context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	return runCall(ctx, c, func(ctx context.Context, request *Request) (*Response, error) {
		return routing.CallAnyNode(ctx, c.router, registryTimeout, reprisev1connect.NewRegistryServiceClient,
			func(ctx context.Context, service reprisev1connect.RegistryServiceClient) (*Response, error) {
				return method(service, ctx, request)
			})
	}, request)
}
