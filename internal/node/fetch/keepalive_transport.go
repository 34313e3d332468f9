package fetch

import (
	"context"
	"net"
	"net/http"

	"github.com/gendry-freight/reprise/internal/platform"
)

// keepAliveTransport replaces pooledTransport by the pool of http.Transport, to compare their cost.
type keepAliveTransport struct {
	endpoint *endpoint
	pool     *http.Transport
}

func newKeepAliveTransport(e *endpoint) *keepAliveTransport {
	dialSession := func(ctx context.Context, _, _ string) (net.Conn, error) {
		socket, err := e.target.dialSocket(ctx)
		if err != nil {
			return nil, err
		}
		return e.target.startSession(ctx, socket, protocolHTTP1)
	}
	return &keepAliveTransport{e, &http.Transport{
		DialTLSContext: dialSession, DisableCompression: true, MaxIdleConnsPerHost: e.MaxConcurrency, IdleConnTimeout: idleCheckInterval,
	}}
}

func (k *keepAliveTransport) startCall(call *inFlightRequest) {
	k.endpoint.client.goroutines.Go(func() {
		call.result = k.exchangeRequest(call)
		k.endpoint.finishCall(call)
	})
}

func (k *keepAliveTransport) exchangeRequest(call *inFlightRequest) platform.FetchResult {
	ctx, cancel := context.WithDeadline(k.endpoint.client.ctx, call.deadline)
	defer cancel()
	if !call.maySend() {
		return platform.FetchResult{Status: platform.FetchRevoked}
	}
	response, err := k.pool.RoundTrip(k.endpoint.target.newRequest(ctx, call.request))
	if err != nil {
		return k.endpoint.classifyExchangeError(err)
	}
	defer response.Body.Close()
	return k.endpoint.classifyResponse(call, response, false)
}

func (k *keepAliveTransport) closeUnusedConnections() {}

func (k *keepAliveTransport) drainConnections() { k.pool.CloseIdleConnections() }
