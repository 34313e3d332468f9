package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// idleCheckInterval closes a connection after two to four idle seconds. That is below the keep-alive
	// timeout of most servers, so a server rarely closes a connection while a request is in flight.
	idleCheckInterval = 2 * time.Second
	// maxConnectionAge lets requests follow a change of the host's address.
	maxConnectionAge = time.Minute
	warningInterval  = 10 * time.Second
)

var errClosed = errors.New("the fetch client is closed")

// transport exchanges the requests of one endpoint. Its methods are safe for concurrent use, and do not block.
type transport interface {
	// startCall sends the request of call at most once, sets its result and passes it to endpoint.finishCall.
	startCall(call *inFlightRequest)
	// closeUnusedConnections closes the connections that have been idle since its last call.
	closeUnusedConnections()
	// drainConnections closes each connection once its requests have ended. No startCall follows.
	drainConnections()
}

// endpoint limits the concurrent requests to one service, and passes them to its transport.
type endpoint struct {
	platform.Endpoint
	client    *Client
	name      string
	settings  resolvedSettings
	target    *requestTemplate
	transport transport
	// verifier is nil if the endpoint has no keys.
	verifier *signing.Verifier
	// tokens is nil unless the endpoint uses OAuth 2.0.
	tokens *tokenSource

	mutex           sync.Mutex
	inFlightCount   int
	lastWarningTime time.Time
	isClosed        bool
}

// newEndpoint returns an endpoint with a Problem if settings are unusable. Those of a validated file never are.
func newEndpoint(client *Client, name string, settings resolvedSettings) *endpoint {
	e := &endpoint{
		Endpoint: platform.Endpoint{
			ReadOnly:             settings.IsReadOnly(),
			Idempotent:           settings.IsIdempotent(),
			MaxConcurrency:       cmp.Or(settings.MaxConcurrency, topology.DefaultEndpointMaxConcurrency),
			MaxRequestsPerSecond: settings.MaxRequestsPerSecond,
			Timeout:              cmp.Or(time.Duration(settings.Timeout), topology.DefaultEndpointTimeout),
			KeyRetention:         time.Duration(settings.KeyRetention),
			PublicKeys:           fmt.Sprint(settings.PublicKeys),
			Problem:              settings.problem,
		},
		client:   client,
		name:     name,
		settings: settings,
	}
	if e.ReadOnly && len(settings.PublicKeys) > 0 && !settings.HTTP2 {
		e.transport = &pooledTransport{endpoint: e}
	} else {
		e.transport = &multiplexedTransport{endpoint: e}
	}
	var err error
	e.target, err = newRequestTemplate(settings)
	if err == nil && len(settings.PublicKeys) > 0 {
		e.verifier, err = signing.NewVerifier(settings.PublicKeys)
	}
	if err != nil {
		e.Problem = fmt.Sprintf("the declaration of endpoint %q is invalid: %v", name, err)
	} else if settings.OAuth2 != nil {
		e.tokens = newTokenSource(e)
	}
	return e
}

func (e *endpoint) hasSettings(settings resolvedSettings) bool {
	return reflect.DeepEqual(e.settings, settings)
}

func (e *endpoint) dispatchCall(call *inFlightRequest) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.Problem != "":
		return errors.New(e.Problem)
	case e.isClosed:
		return errClosed
	case e.inFlightCount == e.MaxConcurrency:
		return fmt.Errorf("max_concurrency of %d requests is reached", e.MaxConcurrency)
	}
	if err := e.target.checkRequest(&call.chosen); err != nil {
		return err
	}
	e.inFlightCount++
	call.pendingVerifier, call.deadline = e.verifier, time.Now().Add(e.Timeout)
	if e.tokens != nil {
		call.token = e.tokens.findToken()
	}
	if e.tokens != nil && call.token == nil {
		e.client.goroutines.Go(func() { e.authorizeAndStartCall(call) })
	} else {
		e.transport.startCall(call)
	}
	return nil
}

func (e *endpoint) authorizeAndStartCall(call *inFlightRequest) {
	var err error
	call.token, err = e.tokens.awaitToken()
	e.mutex.Lock()
	if err == nil && e.isClosed {
		err = errClosed
	} else if err == nil {
		e.transport.startCall(call)
	}
	e.mutex.Unlock()
	if err != nil {
		call.result = platform.FetchResult{Status: platform.FetchNotSent, Detail: "the OAuth2 token request failed: " + err.Error()}
		e.finishCall(call)
	}
}

// finishCall frees the slot of call before its result is delivered, so that the caller's next request finds one.
func (e *endpoint) finishCall(call *inFlightRequest) {
	if call.token != nil && call.result.HTTPStatus == httpstatus.Unauthorized {
		call.token.isRejected.Store(true)
	}
	e.mutex.Lock()
	e.inFlightCount--
	e.mutex.Unlock()
	e.client.results.addCall(call)
}

// keepsHTTP2Connection reports whether result leaves no doubt about the server. Otherwise later requests use a new
// connection, which may reach another one.
func keepsHTTP2Connection(result *platform.FetchResult) bool {
	status := result.HTTPStatus
	return httpstatus.IsSuccess(status) || result.IsFinalRefusal() || status == httpstatus.TooManyRequests || result.Status == platform.FetchRevoked
}

// classifyConnectError also logs err, at most once per warningInterval. Unlike a result's detail, err names the host.
func (e *endpoint) classifyConnectError(err error) platform.FetchResult {
	e.mutex.Lock()
	isDue := !e.isClosed && time.Since(e.lastWarningTime) >= warningInterval
	if isDue {
		e.lastWarningTime = time.Now()
	}
	e.mutex.Unlock()
	if isDue {
		e.client.config.Logger.Warn("endpoint is unreachable", "endpoint", e.name, "error", err)
	}
	return platform.FetchResult{Status: platform.FetchNotSent, Detail: "connecting failed: " + describeError(err)}
}

// classifyExchangeError takes an error that has followed the start of the request's write.
func (e *endpoint) classifyExchangeError(err error) platform.FetchResult {
	switch {
	case isRefusedHandshake(err):
		return e.classifyConnectError(err)
	case err == errRefusedStream:
		return platform.FetchResult{Status: platform.FetchNotSent, Detail: err.Error()}
	}
	return platform.FetchResult{Status: platform.FetchLost, Detail: "no complete reply: " + describeError(err)}
}

func (e *endpoint) expireIdleConnections() {
	ticks := time.Tick(idleCheckInterval)
	for isClosed := false; !isClosed; {
		select {
		case <-e.client.ctx.Done():
			return
		case <-ticks:
		}
		e.transport.closeUnusedConnections()
		e.mutex.Lock()
		isClosed = e.isClosed
		e.mutex.Unlock()
	}
}

// drainConnections lets the requests in flight finish, and refuses further ones.
func (e *endpoint) drainConnections() {
	e.mutex.Lock()
	e.isClosed = true
	e.mutex.Unlock()
	e.transport.drainConnections()
}
