package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// NoForwardHeader, with any value, makes a node answer NOT_LEADER instead of forwarding.
	NoForwardHeader = "Reprise-No-Forward"
	// ClusterIDHeader holds the query-escaped ID of the cluster that the caller expects at the address.
	ClusterIDHeader = "Reprise-Cluster-Id"
	// SenderHeader holds "GROUP/SLOT GENERATION ADDRESS" of the node that makes a call. Relays pass it on.
	SenderHeader = "Reprise-Sender"
)

const (
	dialTimeout = 1500 * time.Millisecond
	// IdleTimeout is how long a caller keeps an unused connection. Servers keep theirs longer, so that
	// they do not close a connection on which a request is under way.
	IdleTimeout               = time.Minute
	maxIdleConnectionsPerNode = 64
	connectionBufferBytes     = 32 << 10
	pingTimeout               = 2 * time.Second
	// Without maxHTTP2ConnectionsPerNode, net/http dials once per request until the first connection is established.
	maxHTTP2ConnectionsPerNode = 16
)

// Transport holds a process's connections to nodes. Every outgoing request passes through it.
//
// Wait uses HTTP/2, because thousands of long polls must not need a connection each. With TLS, so do Read
// and Lookup: their number in flight grows with the latency, and a handshake for each would prolong an overload.
// All other calls use HTTP/1.1, which costs less CPU: see journal/client-transport.md.
type Transport struct {
	http1, http2       *http.Transport
	hasTLS             bool
	getToken           func() string
	gatewayConnections *http.Transport
	sender             atomic.Pointer[Sender]
	senderHeader       atomic.Pointer[string]
}

// MaxGatewayConnections fits the 512 connections of a default nginx worker, which needs two for each request.
const MaxGatewayConnections = 192

// Sender selects the route of requests.
type Sender interface {
	// SendRequest sends request, which it may modify, to destination, or to any node if that is nil.
	SendRequest(transport *Transport, destination *platform.NodeID, request *http.Request) (*http.Response, error)
}

// SetSender passes the calls of NewGroupMember and NewForwarder to sender. Nil ends that.
func (t *Transport) SetSender(sender Sender) { t.sender.Store(&sender) }

// SetSenderHeader adds SenderHeader with value to all further calls.
func (t *Transport) SetSenderHeader(value string) { t.senderHeader.Store(&value) }

// GetHTTP1Connections returns a pool that has at most MaxGatewayConnections per address if isLimited is set.
func (t *Transport) GetHTTP1Connections(isLimited bool) http.RoundTripper {
	if isLimited {
		return t.gatewayConnections
	}
	return t.http1
}

// NewTransport returns a Transport that uses no proxy and follows no redirect.
func NewTransport(credentials Credentials) *Transport {
	http1 := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		DisableCompression:  true,
		IdleConnTimeout:     IdleTimeout,
		MaxIdleConnsPerHost: maxIdleConnectionsPerNode,
		ReadBufferSize:      connectionBufferBytes,
		WriteBufferSize:     connectionBufferBytes,
	}
	http2 := http1.Clone()
	http2.MaxConnsPerHost = maxHTTP2ConnectionsPerNode
	http2.Protocols = new(http.Protocols)
	http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout}
	t := &Transport{http1: http1, http2: http2, hasTLS: credentials.TLS != nil}
	http2.Protocols.SetUnencryptedHTTP2(!t.hasTLS)
	http2.Protocols.SetHTTP2(t.hasTLS)
	if t.hasTLS {
		t.getToken = credentials.GetToken
		http1.DialTLSContext, http2.DialTLSContext = newTLSDialer(credentials.TLS, "http/1.1"), newTLSDialer(credentials.TLS, "h2")
	}
	t.gatewayConnections = http1.Clone()
	t.gatewayConnections.MaxConnsPerHost, t.gatewayConnections.MaxIdleConnsPerHost = MaxGatewayConnections, MaxGatewayConnections
	return t
}

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// SetDialer makes t open its unencrypted connections with dial. It is for tests, and must precede the first request.
func (t *Transport) SetDialer(dial DialFunc) {
	t.http1.DialContext, t.http2.DialContext, t.gatewayConnections.DialContext = dial, dial, dial
}

// CloseIdleConnections closes the connections that carry no request.
func (t *Transport) CloseIdleConnections() {
	t.http1.CloseIdleConnections()
	t.http2.CloseIdleConnections()
	t.gatewayConnections.CloseIdleConnections()
}

func (t *Transport) getBaseURL(address string) string {
	if t.hasTLS {
		return "https://" + address
	}
	return "http://" + address
}

// usesHTTP2 is true only for queries, because net/http may repeat an HTTP/2 request that the node has received.
func (t *Transport) usesHTTP2(procedure string) bool {
	switch procedure {
	case reprisev1connect.RepriseServiceWaitProcedure:
		return true
	case reprisev1connect.RepriseServiceReadProcedure, reprisev1connect.RepriseServiceLookupProcedure:
		return t.hasTLS
	default:
		return false
	}
}

// httpClient implements connect.HTTPClient for the nodes of one cluster.
type httpClient struct {
	transport *Transport
	clusterID string
	// group is the value of GroupHeader, or empty.
	group string
	// destination is nil unless the caller knows which node has the address.
	destination *platform.NodeID
	// allowsForwarding omits NoForwardHeader.
	allowsForwarding bool
}

func (c httpClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.sendRequest(request)
	if err == nil {
		response.Body = observeProgress(request.Context(), response.Body)
	}
	return response, err
}

func (c httpClient) sendRequest(request *http.Request) (*http.Response, error) {
	if !c.allowsForwarding {
		request.Header.Set(NoForwardHeader, "1")
	}
	if c.clusterID != "" {
		request.Header.Set(ClusterIDHeader, url.QueryEscape(c.clusterID))
	}
	if c.group != "" {
		request.Header.Set(GroupHeader, c.group)
	}
	if value := c.transport.senderHeader.Load(); value != nil {
		request.Header.Set(SenderHeader, *value)
	}
	if c.transport.getToken != nil {
		request.Header.Set("Authorization", "Bearer "+c.transport.getToken())
	}
	if !c.transport.usesHTTP2(request.URL.Path) {
		if err := bufferBody(request); err != nil {
			return nil, err
		}
	}
	if sender := c.transport.sender.Load(); sender != nil && *sender != nil && (c.destination != nil || c.allowsForwarding) {
		return (*sender).SendRequest(c.transport, c.destination, request)
	}
	return c.transport.RoundTrip(request)
}

// RoundTrip sends request to its URL, and adds no header.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.usesHTTP2(GetProcedure(request.URL.Path)) {
		return t.http2.RoundTrip(request)
	}
	response, err := t.http1.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkPlainResponse(response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// bufferBody gives a small body a type that net/http knows to be in memory. It sends any other in a system call and a
// packet of its own, after the headers.
func bufferBody(request *http.Request) error {
	if request.ContentLength <= 0 || request.ContentLength > connectionBufferBytes {
		return nil
	}
	defer request.Body.Close()
	content := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, content)
	request.Body = io.NopCloser(bytes.NewReader(content))
	return err
}
