package server

import (
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httputil"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/indirect"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// callRelay passes a request with a prefix of rpc.IsRelayedPath to the next node, without decoding its body.
//
// It grants no authority. A client's request keeps its token and travels on connections without a certificate, so
// every node on its route authenticates the client. Only a request from a node leaves under this node's certificate.
type callRelay struct {
	routes *indirect.RouteTable
	// Only nodeTransport presents the node's certificate.
	nodeTransport, clientTransport *rpc.Transport
}

// discardLogger drops ReverseProxy's reports of responses that end early. The caller sees those itself.
var discardLogger = log.New(io.Discard, "", 0)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func (r *callRelay) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	path, isValid := rpc.ParseRelayedPath(request.URL.Path)
	groups := r.routes.GetTopology().Groups
	if !isValid || path.Next.Group >= len(groups) || path.Next.Slot >= len(groups[path.Next.Group].Addresses) {
		refuseRequest(response, request, rpc.EncodeError(validation.NewError("path", "expected %sGROUP/SLOT of a node and a method, got %q",
			rpc.NodePathPrefix, payload.Abbreviate(request.URL.Path))), maxSmallRequestBytes)
		return
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		_ = errorWriter.Write(response, request, err)
		return
	}
	transport, scheme := r.clientTransport, "http"
	if request.TLS != nil {
		scheme = "https"
		if len(request.TLS.PeerCertificates) > 0 {
			transport = r.nodeTransport
		}
	}
	proxy := httputil.ReverseProxy{
		Rewrite: func(relayed *httputil.ProxyRequest) {
			relayed.Out.Body = io.NopCloser(bytes.NewReader(body))
			target := relayed.Out.URL
			target.Scheme, target.Host = scheme, groups[path.Next.Group].Addresses[path.Next.Slot]
			target.Path, target.RawPath, relayed.Out.Host = path.Remainder, "", ""
		},
		Transport: roundTripFunc(func(relayed *http.Request) (*http.Response, error) {
			if path.IsHop {
				return transport.RoundTrip(relayed)
			}
			return r.routes.SendRequest(transport, &path.Next, relayed)
		}),
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, err error) {
			// net/http returns the cause of a cancellation, which would be taken for a refusal of this request.
			if request.Context().Err() != nil {
				err = context.Canceled
			}
			decoded := rpc.DecodeError(err)
			_ = errorWriter.Write(response, request, rpc.EncodeError(reprisev1.NewError(decoded.Code, "node %v: %s", path.Next, decoded.Message)))
		},
		ErrorLog: discardLogger,
	}
	proxy.ServeHTTP(response, request)
}

// removeOwnPrefix returns a handler that serves a request for the node self without relaying it.
func removeOwnPrefix(self platform.NodeID, next http.Handler) http.Handler {
	local := http.StripPrefix(rpc.NodePathPrefix+self.String(), next)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if path, isValid := rpc.ParseRelayedPath(request.URL.Path); isValid && !path.IsHop && path.Next == self {
			local.ServeHTTP(response, request)
		} else {
			next.ServeHTTP(response, request)
		}
	})
}
