package rpc

import (
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
)

const (
	// NoForwardHeader, with any value, makes a node answer NOT_LEADER instead of forwarding.
	NoForwardHeader = "Reprise-No-Forward"
	// ClusterIDHeader holds the query-escaped ID of the cluster that the caller expects at the address.
	ClusterIDHeader = "Reprise-Cluster-Id"
)

const (
	dialTimeout = 1500 * time.Millisecond
	// IdleTimeout is how long a caller keeps an unused connection. Servers keep theirs longer, so that
	// they do not close a connection on which a request is under way.
	IdleTimeout               = time.Minute
	maxIdleConnectionsPerNode = 64
	connectionBufferBytes     = 32 << 10
	pingTimeout               = 2 * time.Second
)

// Transport holds a process's connections to nodes. Every outgoing request passes through it, so TLS
// and credentials belong here.
//
// Wait uses HTTP/2, because thousands of long polls must not need a connection each. All other calls
// use HTTP/1.1, which costs less CPU: see journal/client-transport.md.
type Transport struct {
	http1, http2 *http.Transport
}

// NewTransport returns a Transport that uses no proxy and follows no redirect.
func NewTransport() *Transport {
	http1 := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		DisableCompression:  true,
		IdleConnTimeout:     IdleTimeout,
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
		ReadBufferSize:      connectionBufferBytes,
		WriteBufferSize:     connectionBufferBytes,
	}
	http2 := http1.Clone()
	http2.Protocols = new(http.Protocols)
	http2.Protocols.SetUnencryptedHTTP2(true)
	http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	return &Transport{http1: http1, http2: http2}
}

// CloseIdleConnections closes the connections that carry no request.
func (t *Transport) CloseIdleConnections() {
	t.http1.CloseIdleConnections()
	t.http2.CloseIdleConnections()
}

// httpClient implements connect.HTTPClient for the nodes of one cluster.
type httpClient struct {
	transport *Transport
	clusterID string
}

func (c httpClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set(NoForwardHeader, "1")
	if c.clusterID != "" {
		request.Header.Set(ClusterIDHeader, url.QueryEscape(c.clusterID))
	}
	if request.URL.Path == reprisev1connect.RepriseServiceWaitProcedure {
		return c.transport.http2.RoundTrip(request)
	}
	return c.transport.http1.RoundTrip(request)
}
