package client

import (
	"context"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// bindContext returns a context that also ends when the client is closed.
func (c *Client) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	if c.lifetime.Err() != nil {
		cancel(ErrClosed)
	}
	stop := context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// runCall calls method with a context from bindContext, and converts its error.
func runCall[Request, Response any](ctx context.Context, c *Client,
	method func(context.Context, Request) (*Response, error), request Request) (*Response, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	response, err := method(ctx, request)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	return response, nil
}

func callLeaderService[Service, Request, Response any](ctx context.Context, c *Client, group int,
	newService rpc.ClientConstructor[Service],
	method func(Service, context.Context, Request) (*Response, error), request Request) (*Response, error) {
	return runCall(ctx, c, func(ctx context.Context, request Request) (*Response, error) {
		return routing.CallLeader(ctx, c.router, group, 0, newService,
			func(ctx context.Context, service Service) (*Response, error) {
				return method(service, ctx, request)
			})
	}, request)
}

// callLeaderWithEffects is callLeaderService for a method with side effects.
func callLeaderWithEffects[Service, Request, Response any](ctx context.Context, c *Client, group int, newService rpc.ClientConstructor[Service],
	method func(Service, context.Context, Request) (*Response, error), request Request) (*Response, error) {
	var attempts routing.WriteAttempts
	response, err := callLeaderService(ctx, c, group, newService, routing.TrackAttempts(&attempts, method), request)
	return response, convertWriteError(err, &attempts)
}

// callAllLeaders sends request to the leader of every group, and returns the responses by group.
func callAllLeaders[Service, Request, Response any](ctx context.Context, c *Client, newService rpc.ClientConstructor[Service],
	method func(Service, context.Context, Request) (Response, error), request Request) ([]Response, error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	responses, err := routing.CallAllLeaders(ctx, c.router, newService, func(ctx context.Context, service Service) (Response, error) {
		return method(service, ctx, request)
	})
	if err != nil {
		return nil, convertError(ctx, err)
	}
	return responses, nil
}

// queryNode makes one attempt of a request without side effects on the node at address. Its error is a
// *reprisev1.Error, which is UNAVAILABLE if the node has not answered.
func queryNode[Response any](ctx context.Context, c *Client, address string, invoke func(context.Context, *rpc.Node) (*Response, error)) (*Response, error) {
	address, err := parseAddress(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	response, err := invoke(ctx, c.newNode(address))
	if decoded := rpc.DecodeError(err); decoded.GetCode() == rpc.OutcomeUnknown {
		return nil, reprisev1.NewError(rpc.Unavailable, "%s: %s", address, decoded.Message)
	} else if decoded != nil {
		return nil, decoded
	}
	return response, nil
}

// newNode returns the node at address, which may be reachable only through the gateway.
func (c *Client) newNode(address string) *rpc.Node {
	topology := c.GetTopology()
	for index, group := range topology.Groups {
		if slot := slices.Index(group.Addresses, address); slot >= 0 && c.router.HasGateway() {
			return c.transport.NewGroupMember(address, topology, platform.NodeID{Group: index, Slot: slot})
		}
	}
	return c.transport.NewNode(address, topology.ClusterId, 0)
}
