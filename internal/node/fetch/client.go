package fetch

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
	"github.com/gendry-freight/reprise/internal/topology"
)

// socketLoopCount suffices for 50,000 requests per second with TLS, which is more than a group can log. More loops cause
// more wake-ups.
const socketLoopCount = 2

// Config describes a Client.
type Config struct {
	Endpoints map[string]topology.Endpoint
	Secrets   map[string]topology.Secrets
	// Post runs a callback on the loop. It is called from any goroutine, also the loop, and must not block.
	Post func(func())
	// Logger may be nil.
	Logger *slog.Logger
}

// Client sends requests to the configured endpoints. It is safe for concurrent use.
type Client struct {
	config Config
	// endpoints points to an immutable map.
	endpoints atomic.Pointer[map[string]*endpoint]
	// localSettings and replicated are what endpoints is derived from. They are confined to the loop.
	localSettings map[string]resolvedSettings
	replicated    *enginepb.Configuration

	// loops run the workers of each pooledTransport.
	loops   *socketloop.Pool
	results *resultQueue
	// ctx ends at Close, which aborts the setup of connections.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

var _ platform.Fetcher = (*Client)(nil)

// inFlightRequest is one request in flight through a transport and the resultQueue.
type inFlightRequest struct {
	request platform.FetchRequest
	// chosen is the decoded request.Body. token is nil unless the endpoint uses OAuth 2.0.
	chosen httprequest.Request
	token  *accessToken
	result platform.FetchResult
	done   func(platform.FetchResult)
	// deadline ends the attempt, including its wait for a connection.
	deadline time.Time
	// pendingVerifier is nil if the endpoint has no keys, and once the reply has been verified.
	pendingVerifier *signing.Verifier
	// The following fields are those of the connection. They are zero in a call of VerifyReply.
	lacksLength         bool
	mayBeTruncated      bool
	hasInvalidSignature *atomic.Bool
}

func (c *inFlightRequest) maySend() bool { return c.request.MaySend == nil || c.request.MaySend() }

// ignoresBody and needsValue are both false for an executable whose SDK does not state its reply type.
func (c *inFlightRequest) ignoresBody() bool {
	return c.request.DecodesReply != nil && !*c.request.DecodesReply
}

func (c *inFlightRequest) needsValue() bool {
	return c.request.DecodesReply != nil && *c.request.DecodesReply
}

// needsVerification holds only for a 2xx reply, the only kind that is signed.
func (c *inFlightRequest) needsVerification() bool {
	return c.pendingVerifier != nil && c.result.Status == platform.FetchReplied &&
		httpstatus.IsSuccess(c.result.HTTPStatus)
}

// deliverResults verifies the replies of calls, and completes them with one callback.
func (c *Client) deliverResults(calls []*inFlightRequest) {
	verifyReplies(calls)
	c.config.Post(func() {
		for _, call := range calls {
			call.done(call.result)
		}
	})
}

// New validates the endpoints. It opens connections only when requests need them.
func New(config Config) (*Client, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	loops, err := socketloop.NewPool(socketLoopCount)
	if err != nil {
		return nil, err
	}
	client := &Client{config: config, loops: loops}
	client.results = newResultQueue(client.deliverResults)
	client.endpoints.Store(&map[string]*endpoint{})
	client.ctx, client.cancel = context.WithCancel(context.Background())
	activate, err := client.PrepareEndpoints(config.Endpoints, config.Secrets)
	if err != nil {
		client.Close()
		return nil, err
	}
	activate()
	return client, nil
}

func (c *Client) getEndpoints() map[string]*endpoint { return *c.endpoints.Load() }

// GetEndpoint implements platform.Fetcher.
func (c *Client) GetEndpoint(name string) (platform.Endpoint, bool) {
	endpoint, ok := c.getEndpoints()[name]
	if !ok {
		return platform.Endpoint{}, false
	}
	return endpoint.Endpoint, true
}

// Fetch implements platform.Fetcher. The caller must not modify request.Body until done is called.
// The status is FetchNotSent if the endpoint is unknown, has MaxConcurrency requests in flight, or
// cannot be connected to, and if the request or its idempotency key cannot be sent unchanged.
func (c *Client) Fetch(request platform.FetchRequest, done func(platform.FetchResult)) {
	call := &inFlightRequest{request: request, chosen: httprequest.Decode(request.Body), done: done}
	var err error
	if endpoint, ok := c.getEndpoints()[request.Endpoint]; !ok {
		err = fmt.Errorf("endpoint %q is not configured", request.Endpoint)
	} else if !isValidIdempotencyKey(request.IdempotencyKey) {
		err = fmt.Errorf("idempotency key %q is empty, has a control character, or starts or ends with a space", request.IdempotencyKey)
	} else {
		err = endpoint.dispatchCall(call)
	}
	if err != nil {
		call.result = platform.FetchResult{Status: platform.FetchNotSent, Detail: err.Error()}
		c.deliverResults([]*inFlightRequest{call})
	}
}

// VerifyReply implements platform.Fetcher. The endpoint must be configured and have no Problem. One without keys
// accepts every reply.
func (c *Client) VerifyReply(
	request platform.FetchRequest, reply platform.FetchResult, done func(platform.FetchResult),
) {
	reply.Status, reply.Detail = platform.FetchReplied, ""
	call := &inFlightRequest{request: request, result: reply, done: done}
	call.pendingVerifier = c.getEndpoints()[request.Endpoint].verifier
	c.results.addCall(call)
}

// Close aborts the requests in flight, posts their results, and waits for the client's goroutines.
func (c *Client) Close() {
	for _, endpoint := range c.getEndpoints() {
		endpoint.drainConnections()
	}
	c.cancel()
	c.loops.Close()
	c.goroutines.Wait()
	c.results.waitUntilDelivered()
}

func isValidIdempotencyKey(key string) bool {
	isControl := func(character rune) bool { return character < ' ' || character == 0x7f }
	return key != "" && key[0] != ' ' && key[len(key)-1] != ' ' && !strings.ContainsFunc(key, isControl)
}
