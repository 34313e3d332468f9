package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/routing"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	defaultForwardTimeout = 5 * time.Second
	readHeaderTimeout     = 10 * time.Second
	// readTimeout limits the upload of a request. It does not limit the wait for the response.
	readTimeout = 5 * time.Minute
	// writeTimeout limits each write of a response, so that a caller that stops reading is disconnected.
	writeTimeout         = time.Minute
	shutdownTimeout      = time.Second
	maxHeaderBytes       = 16 << 10
	maxConcurrentStreams = 4096
)

// Config configures a Server.
type Config struct {
	Self     platform.NodeID
	Topology *topology.Topology
	Backend  Backend
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// ForwardTimeout is how long a node retries a request for a group that has no leader. The default
	// of 5 s outlasts an election.
	ForwardTimeout time.Duration
	// Interceptors wrap every call of every service.
	Interceptors []connect.Interceptor
	// AddRoutes, unless nil, is called once by New.
	AddRoutes func(*Routes)
}

// Server serves the client API of one node.
type Server struct {
	logger    *slog.Logger
	transport *rpc.Transport
	handler   http.Handler
}

// New returns a Server. It starts no goroutine and opens no connection.
func New(config Config) *Server {
	server := &Server{logger: cmp.Or(config.Logger, slog.Default()), transport: rpc.NewTransport()}
	routes := routing.Config{
		Topology:     convertTopology(config.Topology),
		Transport:    server.transport,
		Local:        config.Backend,
		LocalID:      config.Self,
		RetryTimeout: cmp.Or(config.ForwardTimeout, defaultForwardTimeout),
	}
	api := &service{backend: config.Backend, topology: routes.Topology, forwardingRouter: routing.New(routes)}
	routes.LocalOnly = true
	api.localRouter = routing.New(routes)

	options := connect.WithHandlerOptions(
		// Authentication belongs here, as a connect.WithRequestGate, which runs before a body is read.
		connect.WithCodec(protoCodec{}),
		connect.WithCodec(jsonCodec{name: "json"}),
		connect.WithCodec(jsonCodec{name: "json; charset=utf-8"}),
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(config.Interceptors...),
	)
	mux := http.NewServeMux()
	mux.Handle(reprisev1connect.NewRepriseServiceHandler(api, options))
	mux.Handle(reprisev1connect.NewAdminServiceHandler(api, options))
	if config.AddRoutes != nil {
		routes.Local, routes.LocalOnly = nil, false
		config.AddRoutes(&Routes{Router: routing.New(routes), HandlerOptions: options, mux: mux})
	}
	server.handler = newRequestGuard(routes.Topology, newAdmission(mux))
	return server
}

func convertTopology(source *topology.Topology) *reprisev1.Topology {
	converted := &reprisev1.Topology{ClusterId: source.ClusterID}
	for _, group := range source.Groups {
		addresses := new(reprisev1.GroupAddresses)
		for _, node := range group.Nodes {
			addresses.Addresses = append(addresses.Addresses, node.Client)
		}
		converted.Groups = append(converted.Groups, addresses)
	}
	return converted
}

// Handler returns the handler of both services. Whoever serves it must accept unencrypted HTTP/2, as
// Serve does: gRPC and the Go client's Wait need it.
func (s *Server) Handler() http.Handler { return s.handler }

// Serve serves the API on listener, which it closes, until ctx ends or the listener fails. It then
// cancels the calls in progress and gives them a second to answer. It returns nil if ctx ended.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.transport.CloseIdleConnections()
	return ServeHandler(ctx, listener, s.handler, s.logger)
}

// ServeHandler is like Server.Serve for a handler that wraps Server.Handler or adds routes to it.
func ServeHandler(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	ctx, cancel := context.WithCancel(ctx)
	httpServer := &http.Server{
		Handler:           handler,
		Protocols:         new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, WriteByteTimeout: writeTimeout},
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       2 * rpc.IdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	httpServer.Protocols.SetHTTP1(true)
	httpServer.Protocols.SetUnencryptedHTTP2(true)

	stopped := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(stopped)
		shutdownContext, cancelShutdown := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancelShutdown()
		if httpServer.Shutdown(shutdownContext) != nil {
			httpServer.Close()
		}
	})
	err := httpServer.Serve(listener)
	cancel()
	<-stopped
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
