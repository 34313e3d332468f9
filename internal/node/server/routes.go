package server

import (
	"context"
	"net/http"
	"path"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// Routes lets a node add the services and pages for operators to its server.
type Routes struct {
	// Router reaches every node through the network, this one included.
	Router *routing.Router
	// HandlerOptions must be passed to the constructor of each service's handler.
	HandlerOptions connect.HandlerOption

	// Registry is the node's copy of the cluster registry. It is nil without Config.RegistryStore.
	Registry *registry.Registry

	mux             *http.ServeMux
	accessByPattern map[string]access
}

func (r *Routes) addRoute(pattern string, required access, handler http.Handler) {
	r.mux.Handle(pattern, handler)
	r.accessByPattern[pattern] = required
}

// Handle adds a route for administrators. pattern is as for http.ServeMux. A request's context ends
// when its token expires or is revoked. accessByProcedure lists the methods of services that have other rules.
func (r *Routes) Handle(pattern string, handler http.Handler) {
	r.addRoute(pattern, accessAdminister, handler)
	for procedure, required := range accessByProcedure {
		if path.Dir(procedure)+"/" == pattern {
			r.addRoute(procedure, required, handler)
		}
	}
}

// HandleMetrics adds a route for administrators and monitoring systems. It must reveal no user's data.
func (r *Routes) HandleMetrics(pattern string, handler http.Handler) {
	r.addRoute(pattern, accessMetrics, handler)
}

// HandlePublic adds a route that needs no credentials.
func (r *Routes) HandlePublic(pattern string, handler http.Handler) {
	r.addRoute(pattern, accessPublic, handler)
}

// MayForward reports whether the handler with the context ctx may call other nodes. Calls through a
// routing.Router never allow it, so a request is forwarded at most once.
func MayForward(ctx context.Context) bool {
	call, isCall := connect.CallInfoForHandlerContext(ctx)
	return !isCall || call.RequestHeader().Get(rpc.NoForwardHeader) == ""
}

// GetSubject returns the subject of the token with which the handler with the context ctx was called, or "".
func GetSubject(ctx context.Context) string { return getCaller(ctx).subject }
