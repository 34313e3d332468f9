package server

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/indirect"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

const defaultForwardTimeout = 5 * time.Second

// Config configures a Server.
type Config struct {
	Self     platform.NodeID
	Topology *topology.Topology
	// Backend is the local replica. Its errors are *request.Error, *reprisev1.Error or the context's error.
	Backend routing.Node
	// Credentials, unless nil, makes the server require tokens. It requires RegistryStore, and a listener with
	// the configuration from Credentials.NewAPIServerTLSConfig.
	Credentials *credentials.Node
	// RegistryStore, unless nil, makes the server take part in the cluster registry. See Server.GetRegistry.
	RegistryStore *registry.Store
	// TakeoverTime is that of registry.Config.
	TakeoverTime time.Time
	// OwnsSlot, unless nil, must return true before the server retires the earlier certificates of Self.
	OwnsSlot func() bool
	// WaitForArchive is that of registry.Config.
	WaitForArchive func(context.Context, []*reprisev1.RegistryEntry) *reprisev1.Error
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// ForwardTimeout is how long a node retries a request for a group that has no leader. The default
	// of 5 s outlasts an election.
	ForwardTimeout time.Duration
	// AwaitUpgrade is that of routing.Config, for the calls that the server forwards.
	AwaitUpgrade func(context.Context, time.Time) bool
	// IsUpgrading, unless nil, reports whether an upgrade may be the cause of a failure. The server then also repeats reads.
	IsUpgrading func() bool
	// Interceptors wrap every call of every service.
	Interceptors []connect.Interceptor
	// AddRoutes, unless nil, is called once by New.
	AddRoutes func(*Routes)
}

// Server serves the client API of one node.
type Server struct {
	self      platform.NodeID
	senders   senderTable
	logger    *slog.Logger
	transport *rpc.Transport
	registry  *registry.Registry
	guard     *requestGuard
	relay     *callRelay
	handler   http.Handler
	// routers get each change in this order, so a group that passes checkGroup is known to the first two.
	routers []*routing.Router

	// longPollCount counts the waits and streams in progress, and callCount the other requests.
	callCount, longPollCount atomic.Int64
	// isReplaced is set by YieldToSuccessor.
	isReplaced atomic.Bool

	// topologyMutex guards topology, which has the last arguments of SetAddresses and SetShardMap.
	topologyMutex sync.Mutex
	topology      *reprisev1.Topology
}

// New returns a Server. It starts no goroutine and opens no connection.
func New(config Config) *Server {
	var nodeCredentials, relayCredentials rpc.Credentials
	if config.Credentials != nil {
		nodeCredentials.TLS = config.Credentials.NewMutualTLSConfig()
		relayCredentials.TLS = config.Credentials.NewAnonymousTLSConfig()
	}
	server := &Server{
		self: config.Self, senders: senderTable{store: config.RegistryStore}, logger: cmp.Or(config.Logger, slog.Default()),
		transport: rpc.NewTransport(nodeCredentials), topology: convertTopology(config.Topology),
	}
	server.senders.setAddresses(config.Topology)
	routes := routing.Config{
		Topology:     convertTopology(config.Topology),
		Transport:    server.transport,
		Local:        newBudgetedBackend(config.Backend),
		LocalID:      config.Self,
		RetryTimeout: cmp.Or(config.ForwardTimeout, defaultForwardTimeout),

		ConfirmShardMap: server.confirmShardMap, AwaitUpgrade: config.AwaitUpgrade,
	}
	api := &service{group: config.Self.Group, backend: config.Backend, forwardingRouter: routing.New(routes), confirmShardMap: server.confirmShardMap}
	api.isUpgrading = config.IsUpgrading
	server.relay = &callRelay{
		routes:        indirect.NewRouteTable(config.Self, server.transport, api.forwardingRouter.GetTopology),
		nodeTransport: server.transport, clientTransport: rpc.NewTransport(relayCredentials),
	}
	server.transport.SetSender(server.relay.routes)
	routes.LocalOnly, routes.AwaitUpgrade = true, nil
	api.localRouter = routing.New(routes)

	options := connect.WithHandlerOptions(
		connect.WithCodec(protoCodec{}),
		connect.WithCodec(jsonCodec{name: "json"}),
		connect.WithCodec(jsonCodec{name: "json; charset=utf-8"}),
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(config.Interceptors...),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(encodeContextErrors), newPageLimiter()),
	)
	routes.Local, routes.LocalOnly = nil, false
	table := &Routes{Router: routing.New(routes), HandlerOptions: options, mux: http.NewServeMux(), accessByPattern: map[string]access{}}
	api.names = routing.NewNameChecker(table.Router)
	table.Handle(api.newHandler(options))
	table.Handle(reprisev1connect.NewAdminServiceHandler(api, options))
	uploads := newUploadStore(config.Self)
	table.addRoute("POST "+rpc.UploadPath, accessScoped, uploads)
	table.addRoute(rpc.NodePathPrefix, accessRelay, server.relay)
	table.addRoute(rpc.HopPathPrefix, accessRelay, server.relay)
	if config.RegistryStore != nil {
		registryConfig := registry.Config{
			Store: config.RegistryStore, WaitForArchive: config.WaitForArchive, Self: config.Self, GetTopology: table.Router.GetTopology,
			GetShardMap: table.Router.GetShardMap, ConfirmShardMap: server.confirmShardMap, TakeoverTime: config.TakeoverTime,
			GetPeer: func(id platform.NodeID) registry.Peer {
				return routing.GetNodeClient(table.Router, id, reprisev1connect.NewRegistryServiceClient)
			},
		}
		if config.Credentials != nil {
			registryConfig.GetOwnEntry = func() *reprisev1.RegistryEntry {
				if config.OwnsSlot != nil && !config.OwnsSlot() {
					return nil
				}
				return config.Credentials.NewCertificateEntry()
			}
		}
		server.registry = registry.New(registryConfig)
		if config.Credentials != nil {
			config.Credentials.SetRegistry(server.registry)
		}
		table.Registry = server.registry
		table.Handle(reprisev1connect.NewRegistryServiceHandler(server.registry, options))
	}
	if config.AddRoutes != nil {
		config.AddRoutes(table)
	}
	server.routers = []*routing.Router{api.localRouter, api.forwardingRouter, table.Router}
	server.guard = newRequestGuard(routes.Topology, config.Self.Group, &authenticator{
		next: uploads.joinParts(newRequestLimiter(table)), routes: table, credentials: config.Credentials, registry: server.registry, senders: &server.senders,
	})
	server.handler = removeOwnPrefix(config.Self, server.guard)
	return server
}

// GetRegistry returns nil without Config.RegistryStore. The caller must call its Run method while it serves.
func (s *Server) GetRegistry() *registry.Registry { return s.registry }

// SetAddresses makes the server call and announce the further groups, and the addresses of a higher generation.
func (s *Server) SetAddresses(addresses *topology.Topology) {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	s.topology.Groups = convertTopology(addresses).Groups
	s.guard.setAllowedHosts(s.topology)
	s.senders.setAddresses(addresses)
	s.updateRoutersLocked()
}

// SetOwnAddresses makes the server state in its calls that this process listens on addresses.
func (s *Server) SetOwnAddresses(addresses topology.Node) {
	s.transport.SetSenderHeader(formatSenderHeader(s.self, addresses))
}

// SetShardMap makes the server route by shardMap and announce it, as soon as it has the addresses of all its groups.
func (s *Server) SetShardMap(shardMap *keyspace.ShardMap) {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	s.topology.ShardMap = rpc.EncodeShardMap(shardMap)
	s.updateRoutersLocked()
}

// confirmShardMap passes the result of routing.Router.ConfirmShardMap to all routers.
func (s *Server) confirmShardMap(ctx context.Context) bool {
	remote := s.routers[len(s.routers)-1] // Only this one calls the services of all nodes.
	isConfirmed := remote.ConfirmShardMap(ctx)
	for _, router := range s.routers {
		if router.GetShardMap().GetEpoch() < remote.GetShardMap().GetEpoch() {
			router.MergeTopology(remote.GetTopology())
		}
	}
	return isConfirmed
}

func (s *Server) updateRoutersLocked() {
	for _, router := range s.routers {
		router.MergeTopology(s.topology)
	}
}

// SetRefusal makes the server answer every request with UNAVAILABLE and reason, which is public. "" ends that.
func (s *Server) SetRefusal(reason string) { s.guard.refusal.Store(&reason) }

func convertTopology(source *topology.Topology) *reprisev1.Topology {
	converted := &reprisev1.Topology{ClusterId: source.ClusterID, InitialGroupCount: new(uint32(source.GetInitialGroupCount()))}
	for _, group := range source.Groups {
		addresses := &reprisev1.GroupAddresses{IsRetired: rpc.ToOptionalFlag(group.IsRetired)}
		for _, node := range group.Nodes {
			addresses.Addresses = append(addresses.Addresses, node.Client)
			addresses.Generations = append(addresses.Generations, node.Generation)
		}
		if slices.Max(addresses.Generations) == 0 {
			addresses.Generations = nil
		}
		converted.Groups = append(converted.Groups, addresses)
	}
	return converted
}

// Handler returns the handler of all routes. Whoever serves it must accept HTTP/2, as
// ServeAndDrain does: gRPC and the Go client's Wait need it.
func (s *Server) Handler() http.Handler { return s.handler }
