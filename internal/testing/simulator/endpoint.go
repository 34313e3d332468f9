package simulator

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// MaxPrice is the highest price that an endpoint quotes.
const MaxPrice = 1000

const (
	// keyChangeInterval is how often the operator changes the public keys, so that a kept reply is verified again.
	keyChangeInterval = time.Second
	maxConnectDelay   = 200 * time.Millisecond
)

// FetchStage is a moment in the life of a request.
type FetchStage uint8

// The stages of a request. A node that is stopped at FetchSending sends nothing.
const (
	FetchSending FetchStage = iota
	// FetchServed means that the endpoint has processed the request, and its reply is on the way.
	FetchServed
	// FetchDelivered means that the replica has handled the result, but has not yet proposed it.
	FetchDelivered
)

// FetchFaults describes all endpoints.
type FetchFaults struct {
	// FailureProbability ends an attempt in one of the ways of drawFailure. SlowProbability delays a reply by
	// up to a second, and a connection by up to maxConnectDelay.
	FailureProbability, SlowProbability float64
	// HTTPStatus, unless zero, is the status of every reply.
	HTTPStatus int
	// GetHTTPStatus, unless nil, returns the HTTPStatus for one request.
	GetHTTPStatus func(platform.FetchRequest) int
	// RetryAfter is set in the replies with HTTPStatus.
	RetryAfter time.Duration
	// SurplusHTTPStatus, unless zero, is read from a shared connection in place of the reply. Only read-only requests
	// share connections.
	SurplusHTTPStatus int
	// ConnectDelay and ReplyDelay are added to the delay of every connection and every reply.
	ConnectDelay, ReplyDelay time.Duration
	// FixedLatency, unless zero, replaces the random time from a request to its reply.
	FixedLatency time.Duration
	// The remaining fields are settings of every endpoint. No attempt ends by Timeout.
	KeyRetention, Timeout time.Duration
	MaxRequestsPerSecond  float64
	// AddedConcurrency is the number of further slots per group.
	AddedConcurrency int
}

// endpoints have few slots per group, so that requests queue.
var endpoints = map[string]platform.Endpoint{
	script.ReadOnlyEndpoint:      {ReadOnly: true, Idempotent: true, MaxConcurrency: 2},
	settlement.FuelPriceEndpoint: {ReadOnly: true, Idempotent: true, MaxConcurrency: 16},
	script.IdempotentEndpoint:    {Idempotent: true, MaxConcurrency: 2},
	script.OneShotEndpoint:       {MaxConcurrency: 2},
}

// fetcher implements platform.Fetcher for one process.
type fetcher struct {
	node *Node
	loop platform.Loop
	// configuration points to the last argument of SetConfiguration.
	configuration **enginepb.Configuration
}

// SetConfiguration affects only the secrets, because every configuration declares the variable endpoints.
func (f fetcher) SetConfiguration(configuration *enginepb.Configuration) {
	*f.configuration = configuration
}

func (f fetcher) GetEndpoint(name string) (platform.Endpoint, bool) {
	endpoint, isConfigured := endpoints[name]
	endpoint.PublicKeys = strconv.Itoa(int(f.node.cluster.World.Now() / keyChangeInterval))
	endpoint.KeyRetention, endpoint.Timeout = f.node.cluster.FetchFaults.KeyRetention, f.node.cluster.FetchFaults.Timeout
	endpoint.MaxConcurrency = (endpoint.MaxConcurrency + f.node.cluster.FetchFaults.AddedConcurrency) * f.node.cluster.options.GroupCount
	endpoint.MaxRequestsPerSecond = f.node.cluster.FetchFaults.MaxRequestsPerSecond
	for _, declared := range (*f.configuration).GetEndpoints() {
		if declared.Name == name && !f.node.secrets.fingerprints[name].IsAcceptedBy(declared) {
			endpoint.Problem = "the secrets are not accepted"
		}
	}
	return endpoint, isConfigured
}

func (f fetcher) VerifyReply(
	request platform.FetchRequest, reply platform.FetchResult, done func(platform.FetchResult),
) {
	c := f.node.cluster
	reply.Status = platform.FetchReplied
	if c.drawChance(c.FetchFaults.FailureProbability) {
		reply.Status = platform.FetchInvalidSignature
	}
	c.Checker.ObserveVerification(request, reply)
	f.loop.After(0, func() { done(reply) })
}

func (f fetcher) Fetch(request platform.FetchRequest, done func(platform.FetchResult)) {
	c, connectDelay := f.node.cluster, time.Duration(0)
	if c.drawChance(c.FetchFaults.SlowProbability) {
		connectDelay = c.drawDuration(0, maxConnectDelay)
	}
	f.loop.After(connectDelay+c.FetchFaults.ConnectDelay, func() {
		if request.MaySend() {
			f.writeRequest(request, done)
		} else {
			done(platform.FetchResult{Status: platform.FetchRevoked})
		}
	})
	f.runHook(FetchSending, request)
}

func (f fetcher) writeRequest(request platform.FetchRequest, done func(platform.FetchResult)) {
	c := f.node.cluster
	c.Archive.checkRequestWrite(f.node.ID.Group, request.IdempotencyKey)
	c.Checker.ObserveRequestWrite(f.node.ID, request, endpoints[request.Endpoint].Idempotent)
	requestDelay := c.drawDuration(100*time.Microsecond, 2*time.Millisecond)
	c.World.After(requestDelay, func() {
		result := f.serveRequest(request)
		delay := c.drawDuration(100*time.Microsecond, 20*time.Millisecond)
		if c.drawChance(c.FetchFaults.SlowProbability) {
			delay = c.drawDuration(0, time.Second)
		}
		if c.FetchFaults.FixedLatency != 0 {
			delay = max(0, c.FetchFaults.FixedLatency-requestDelay)
		}
		f.loop.After(delay+c.FetchFaults.ReplyDelay, func() {
			done(result)
			f.runHook(FetchDelivered, request)
		})
	})
}

func (f fetcher) runHook(stage FetchStage, request platform.FetchRequest) {
	if hook := f.node.cluster.Hooks.OnFetch; hook != nil {
		hook(f.node, stage, request)
	}
}

// serveRequest quotes a new price unless an idempotent endpoint knows the key.
func (f fetcher) serveRequest(request platform.FetchRequest) platform.FetchResult {
	c, isIdempotent := f.node.cluster, endpoints[request.Endpoint].Idempotent
	result, isKnown := c.replies[request.IdempotencyKey]
	if !isKnown {
		result = platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusOK, Body: c.drawQuote()}
	}
	if isIdempotent {
		c.replies[request.IdempotencyKey] = result
	}
	if c.drawChance(c.FetchFaults.FailureProbability) {
		result = f.drawFailure(result.Body)
	}
	status := c.FetchFaults.HTTPStatus
	if c.FetchFaults.GetHTTPStatus != nil {
		status = c.FetchFaults.GetHTTPStatus(request)
	}
	if status != 0 {
		result = platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: status, RetryAfter: c.FetchFaults.RetryAfter}
	}
	if result.Status != platform.FetchNotSent {
		c.logDetail("fetch", "node", f.node.ID, "request", string(request.Body), "status", result.Status, "http_status", result.HTTPStatus)
		c.Checker.ObserveFetch(f.node.ID, request, isIdempotent, result)
		f.runHook(FetchServed, request)
	}
	if status := c.FetchFaults.SurplusHTTPStatus; status != 0 && endpoints[request.Endpoint].ReadOnly && !request.NeedsOwnConnection {
		return platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: status, IsConnectionShared: true}
	}
	return result
}

func (c *Cluster) drawQuote() []byte {
	return fmt.Appendf(nil, `{"price":%d,"serial":%d}`, 1+c.random.IntN(MaxPrice), c.random.Uint32())
}

func (f fetcher) drawFailure(body []byte) platform.FetchResult {
	return drawElement(f.node.cluster.random,
		platform.FetchResult{Status: platform.FetchNotSent},
		platform.FetchResult{Status: platform.FetchLost},
		platform.FetchResult{Status: platform.FetchInvalidSignature, HTTPStatus: http.StatusOK, Body: body},
		platform.FetchResult{Status: platform.FetchReplyTooLarge, HTTPStatus: http.StatusOK},
		platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusUnauthorized},
		platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusConflict},
		platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusServiceUnavailable},
		platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusTooManyRequests, RetryAfter: time.Second},
		platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: http.StatusNotFound},
	)
}
