package fetch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/limits"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/signing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// http2Sender multiplexes the requests of one endpoint over HTTP/2 connections.
type http2Sender struct {
	settings  topology.Endpoint
	transport *http.Transport
}

func newHTTP2Sender(client *Client, settings topology.Endpoint) *http2Sender {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{
		Protocols: &protocols, TLSClientConfig: client.config.TLS.Clone(), DisableCompression: true,
		MaxResponseHeaderBytes: maxReplyHeaderBytes, IdleConnTimeout: idleCheckInterval,
	}
	context.AfterFunc(client.ctx, transport.CloseIdleConnections)
	return &http2Sender{settings: settings, transport: transport}
}

func (s *http2Sender) attempt(ctx context.Context, deadline time.Time, request platform.FetchRequest) platform.FetchResult {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var hasConnection atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }})
	// The wrapper leaves GetBody nil, without which the transport cannot resend the request.
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, s.settings.URL, io.NopCloser(bytes.NewReader(request.Body)))
	if err != nil {
		return platform.FetchResult{Status: platform.FetchNotSent, Detail: describeError(err)}
	}
	httpRequest.ContentLength = int64(len(request.Body))
	httpRequest.Header = http.Header{"Content-Type": {"application/json"}, signing.IdempotencyKeyHeader: {request.IdempotencyKey}}
	for name, value := range s.settings.Headers {
		httpRequest.Header.Set(name, value)
	}
	response, err := s.transport.RoundTrip(httpRequest)
	if err != nil && !hasConnection.Load() {
		return platform.FetchResult{Status: platform.FetchNotSent, Detail: "connecting failed: " + describeError(err)}
	}
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(io.LimitReader(response.Body, limits.MaxPayloadBytes+1))
	}
	if err != nil {
		return platform.FetchResult{Status: platform.FetchLost, Detail: "no complete reply: " + describeError(err)}
	}
	if len(body) > limits.MaxPayloadBytes {
		return platform.FetchResult{
			Status: platform.FetchReplyTooLarge, HTTPStatus: response.StatusCode,
			Detail: fmt.Sprintf("reply body exceeds the limit of %d bytes", limits.MaxPayloadBytes),
		}
	}
	return platform.FetchResult{
		Status: platform.FetchReplied, HTTPStatus: response.StatusCode,
		Body: body, Signature: decodeSignature([]byte(response.Header.Get(signing.SignatureHeader))),
	}
}
