package server

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// errorWriter answers in the protocol of the request. A failed write means that the caller has left.
var errorWriter = connect.NewErrorWriter()

// requestGuard refuses requests by their headers: those that a web page can make a browser send, and
// those meant for another cluster.
type requestGuard struct {
	next        http.Handler
	crossOrigin http.CrossOriginProtection
	// allowedHosts holds lowercase names. Under DNS rebinding a page is same-origin with the node, and
	// only the Host header reveals it. TLS prevents that by itself, and then any name may lead to the node.
	allowedHosts atomic.Pointer[map[string]bool]
	// refusal, unless empty, is the answer to every request.
	refusal atomic.Pointer[string]
	// clusterID is escaped as in rpc.ClusterIDHeader.
	clusterID string
	// group is the expected value of rpc.GroupHeader.
	group string
}

func newRequestGuard(topology *reprisev1.Topology, group int, next http.Handler) *requestGuard {
	guard := &requestGuard{next: next, clusterID: url.QueryEscape(topology.ClusterId)}
	guard.group = rpc.DescribeGroup(topology, group)
	guard.refusal.Store(new(""))
	guard.setAllowedHosts(topology)
	return guard
}

func (g *requestGuard) setAllowedHosts(topology *reprisev1.Topology) {
	hosts := map[string]bool{"localhost": true}
	for _, group := range topology.Groups {
		for _, address := range group.Addresses {
			hosts[getHostName(address)] = true
		}
	}
	g.allowedHosts.Store(&hosts)
}

func getHostName(address string) string { return strings.ToLower((&url.URL{Host: address}).Hostname()) }

func (g *requestGuard) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	// Health endpoints and pages get one line of text. The API's procedures are under /reprise.v1.
	if reason := *g.refusal.Load(); reason != "" && request.Method == http.MethodGet && !strings.HasPrefix(request.URL.Path, "/reprise.v1.") {
		if err := g.checkHost(request); err == nil {
			http.Error(response, reason, http.StatusServiceUnavailable)
			return
		}
	}
	if err := g.checkRequest(request); err != nil {
		_ = errorWriter.Write(response, request, err)
		return
	}
	g.next.ServeHTTP(response, request)
}

func (g *requestGuard) checkHost(request *http.Request) error {
	if host := getHostName(request.Host); request.TLS == nil && !(*g.allowedHosts.Load())[host] {
		if address, err := netip.ParseAddr(host); err != nil || !address.IsLoopback() {
			return connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("header Host: %q is neither loopback nor in the topology", payload.Abbreviate(request.Host)))
		}
	}
	return nil
}

func (g *requestGuard) checkRequest(request *http.Request) error {
	if err := g.checkHost(request); err != nil {
		return err
	}
	if err := g.crossOrigin.Check(request); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	if expected := request.Header.Get(rpc.ClusterIDHeader); expected != "" && expected != g.clusterID {
		return rpc.EncodeError(reprisev1.NewError(rpc.Unavailable,
			"%s belongs to cluster %q, not %q", request.Host, g.clusterID, payload.Abbreviate(expected)))
	}
	// The caller may repeat the request at another node, because this one may have the wrong topology.
	if expected := request.Header.Get(rpc.GroupHeader); expected != "" && expected != g.group && !rpc.IsRelayedPath(request.URL.Path) {
		return rpc.EncodeError(reprisev1.NewError(rpc.Unavailable,
			"%s: %s belongs to %s, not %.80q", rpc.GroupMismatchText, request.Host, g.group, expected))
	}
	if reason := *g.refusal.Load(); reason != "" {
		return rpc.EncodeError(reprisev1.NewError(rpc.Unavailable, "%s", reason))
	}
	// Connect refuses these with an empty body. The form type is curl's default.
	contentType := request.Header.Get("Content-Type")
	if request.Method == http.MethodPost && (contentType == "" || contentType == "application/x-www-form-urlencoded") {
		return rpc.EncodeError(validation.NewError("header Content-Type", "expected application/json or application/proto, got %q", contentType))
	}
	return nil
}
