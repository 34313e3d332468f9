package server

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/internal/routing"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Routes lets a node add the services and pages for operators to its server.
type Routes struct {
	// Router reaches every node through the network, this one included.
	Router *routing.Router
	// HandlerOptions must be passed to the constructor of each service's handler.
	HandlerOptions connect.HandlerOption

	mux *http.ServeMux
}

// Handle adds a route for administrators. pattern is as for http.ServeMux.
func (r *Routes) Handle(pattern string, handler http.Handler) { r.mux.Handle(pattern, handler) }

// HandleMetrics adds a route for administrators and monitoring systems. It must reveal no user's data.
func (r *Routes) HandleMetrics(pattern string, handler http.Handler) { r.mux.Handle(pattern, handler) }

// HandlePublic adds a route that needs no credentials.
func (r *Routes) HandlePublic(pattern string, handler http.Handler) { r.mux.Handle(pattern, handler) }

// MayForward reports whether the handler with the context ctx may call other nodes. Calls through a
// routing.Router never allow it, so a request is forwarded at most once.
func MayForward(ctx context.Context) bool {
	call, isCall := connect.CallInfoForHandlerContext(ctx)
	return !isCall || call.RequestHeader().Get(rpc.NoForwardHeader) == ""
}
