package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	defaultMaxPendingWrites = 1 << 18
	defaultMaxPendingBytes  = 64 << 20
	// nodeTimeout limits a request that is addressed to one node and that no other can answer.
	nodeTimeout = 5 * time.Second
)

type config struct {
	credentialOptions
	maxPendingWrites int
	maxPendingBytes  int
	refuseWhenFull   bool
	// dial is nil except in tests.
	dial rpc.DialFunc
}

// Option configures a Client.
type Option func(*config)

// WithQueueLimits bounds the unfinished writes of each queue by count and by encoded size. Each group
// has one queue each for starts, cancellations and messages. The defaults are 262,144 writes and 64 MiB.
func WithQueueLimits(writeCount, byteCount int) Option {
	return func(c *config) { c.maxPendingWrites, c.maxPendingBytes = writeCount, byteCount }
}

// WithRefusalWhenFull makes a write whose queue is full fail with ErrOverloaded instead of blocking.
// Use it when one goroutine issues writes for all groups and must not stall on an unavailable one.
func WithRefusalWhenFull() Option { return func(c *config) { c.refuseWhenFull = true } }

// Client is safe for concurrent use. A process needs one per cluster; sharing it makes batches larger.
type Client struct {

	// topology is the first one. Its addresses may be outdated; the router has the present ones.
	topology  *reprisev1.Topology
	transport *rpc.Transport
	router    *routing.Router
	batchers  batcherTable
	poller    outcomePoller

	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	goroutines  sync.WaitGroup
}

// New connects to the cluster that has a node at one of addresses, each of the form host:port. It
// retries until a node answers or ctx ends. ctx does not limit the lifetime of the Client.
func New(ctx context.Context, addresses []string, options ...Option) (*Client, error) {
	settings := config{maxPendingWrites: defaultMaxPendingWrites, maxPendingBytes: defaultMaxPendingBytes}
	for _, option := range options {
		option(&settings)
	}
	if settings.maxPendingWrites <= 0 || settings.maxPendingBytes <= 0 {
		return nil, newError(validation.NewError("queue limits", "%d writes and %d bytes must both be positive",
			settings.maxPendingWrites, settings.maxPendingBytes), nil)
	}
	loaded, err := settings.loadCredentials()
	if err != nil {
		return nil, newError(validation.NewError("credentials", "%v", err), nil)
	}
	if len(addresses) == 0 && settings.usesEnvironment {
		addresses = credentials.GetEnvironmentAddresses()
	}
	client := &Client{transport: rpc.NewTransport(loaded), poller: outcomePoller{nextPolls: map[int]*outcomePoll{}}}
	if settings.dial != nil {
		client.transport.SetDialer(settings.dial)
	}
	var seedAddress string
	client.topology, seedAddress, err = discoverTopology(ctx, client.transport, addresses)
	if err != nil {
		client.transport.CloseIdleConnections()
		return nil, convertError(ctx, err)
	}
	client.router = routing.New(routing.Config{Topology: client.topology, Transport: client.transport, IsClient: true})
	client.lifetime, client.endLifetime = context.WithCancelCause(context.Background())
	if !client.reachesTopology(ctx, seedAddress) {
		client.router.SetGateway(seedAddress)
		client.goroutines.Go(client.leaveGateway)
	}
	client.batchers.settings = settings
	client.batchers.byGroup.Store(new([]groupBatchers))
	seedAddresses := slices.Clone(addresses)
	client.goroutines.Go(func() { client.followTopology(seedAddresses) })
	return client, nil
}

// Close ends all calls with an error that matches ErrClosed, and returns once the callback of every
// write has returned. It does not wait for unfinished writes to succeed. A callback must not call it.
func (c *Client) Close() error {
	c.batchers.mutex.Lock()
	c.endLifetime(ErrClosed)
	c.batchers.mutex.Unlock()
	c.goroutines.Wait()
	c.transport.CloseIdleConnections()
	return nil
}

// GetGroupCount returns the number of groups in the cluster, including the removed ones. It grows when groups are added.
func (c *Client) GetGroupCount() int { return c.router.GetGroupCount() }

// ListGroups returns the groups that have not been removed, in ascending order.
func (c *Client) ListGroups() []int { return c.router.GetShardMap().ListGroups() }

// GetHomeGroup returns the group that executes the transaction with the given id, as far as c knows.
func (c *Client) GetHomeGroup(id string) int { return c.router.GetShardMap().GetHome(id) }

// GetTopology returns the cluster's ID and the present addresses of its nodes. The caller must not modify it.
func (c *Client) GetTopology() *reprisev1.Topology { return c.router.GetTopology() }
