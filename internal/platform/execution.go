package platform

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Executor runs user code. Its methods are called on the loop, never block, and call back on the loop
// after they have returned. The path names an executable on the replica's file system.
type Executor interface {
	// Describe starts the executable if necessary and returns its manifest.
	Describe(path string, done func(*programpb.Manifest, error))
	// Execute runs an encoded programpb.TaskBatch and returns one result per task. A task that
	// exhausts a worker gets a result with a failure code and does not affect the others. An error
	// means that the executable cannot run at present; it says nothing about any task.
	// The caller may reuse batch once every task has had its result.
	// Several batches may be in progress, and they may finish in any order.
	//
	// A slow task does not withhold the other results: deliver is called, in any order, until each task
	// has had its result or one call has passed an error. The results of a call are indexed like the
	// tasks, and are nil for the tasks of other calls.
	Execute(path string, batch []byte, deliver func([]*programpb.TaskResult, error))
	// Release stops the workers of an executable. Its calls in progress may get an error.
	Release(path string)
}

// Endpoint is what scheduling needs to know about an external service.
type Endpoint struct {
	// ReadOnly means that a request has no effect. It implies Idempotent.
	ReadOnly bool
	// Idempotent allows a request to be sent again with the same idempotency key.
	Idempotent bool
	// MaxConcurrency limits the requests that all groups have in flight.
	MaxConcurrency int
	// MaxRequestsPerSecond limits the attempts of all groups, unless it is zero.
	MaxRequestsPerSecond float64
	// Timeout limits one attempt.
	Timeout time.Duration
	// KeyRetention is how long the service remembers an idempotency key. Zero means that it is unknown.
	KeyRetention time.Duration
	// PublicKeys differs whenever the set of keys that verify replies does. It is never empty.
	PublicKeys string
	// Problem, unless empty, says why this node cannot send to the endpoint. It contains no secret.
	Problem string
}

// FetchRequest is one request to an endpoint.
type FetchRequest struct {
	Endpoint       string
	IdempotencyKey string
	// Body is the request as package httprequest encodes it.
	Body []byte
	// MaySend, unless nil, is called on any goroutine immediately before the request is written. If it returns false,
	// the attempt ends with FetchRevoked.
	MaySend func() bool
	// NeedsOwnConnection excludes FetchResult.IsConnectionShared.
	NeedsOwnConnection bool
	// DecodesReply, unless nil, is whether the program needs a JSON value as the body of a 2xx reply.
	DecodesReply *bool
}

// FetchStatus classifies the end of one attempt.
type FetchStatus uint8

// The ends of an attempt.
const (
	// FetchReplied means that a reply arrived. A 2xx reply has passed signature verification.
	FetchReplied FetchStatus = iota
	// FetchNotSent means that no byte of the request has reached the service, or that TLS or HTTP/2 has refused it.
	FetchNotSent
	// FetchLost means that the request may have been sent and no complete reply arrived.
	FetchLost
	// FetchInvalidSignature means that a 2xx reply had a missing or wrong signature. The result has that reply.
	FetchInvalidSignature
	// FetchReplyTooLarge means that the body or the headers of a 2xx reply exceeded their limit.
	FetchReplyTooLarge
	// FetchReplyHasSecret means that a 2xx reply contained a credential of the endpoint.
	FetchReplyHasSecret
	// FetchRevoked means that FetchRequest.MaySend kept every byte of the request from leaving this process.
	FetchRevoked
)

// FetchResult is the end of one attempt.
type FetchResult struct {
	Status     FetchStatus
	HTTPStatus int
	Body       []byte
	Signature  []byte
	// SignedBody is the body as the service has sent it, if it has a Signature and Body is its conversion to UTF-8.
	SignedBody []byte
	// Headers are those that the request selects.
	Headers httprequest.Headers
	// RetryAfter is the delay that an unsuccessful reply asks for. It is zero only without that header.
	RetryAfter time.Duration
	// IsDeferred qualifies FetchLost: a 2xx reply has announced a later or larger result.
	IsDeferred bool
	// IsConnectionShared means that a reply without a signature may belong to another request.
	IsConnectionShared bool
	// Detail explains a failure. It contains no URL, header value or other secret.
	Detail string
}

// GetSignedBody returns the bytes that Signature covers.
func (r *FetchResult) GetSignedBody() []byte {
	if len(r.SignedBody) > 0 {
		return r.SignedBody
	}
	return r.Body
}

// IsTemporaryRefusal reports whether the service has not processed this attempt, and may accept a later one.
func (r *FetchResult) IsTemporaryRefusal() bool {
	return httpstatus.IsTemporaryRefusal(r.HTTPStatus) || httpstatus.IsFinalRefusal(r.HTTPStatus) && r.RetryAfter != 0
}

// IsFinalRefusal reports whether the service has rejected this attempt permanently.
func (r *FetchResult) IsFinalRefusal() bool {
	return httpstatus.IsFinalRefusal(r.HTTPStatus) && !r.IsTemporaryRefusal()
}

// Fetcher sends requests to endpoints. Its methods are called on the loop and never block.
type Fetcher interface {
	// SetConfiguration makes the endpoints those that configuration declares, with the secrets of this node's
	// topology file. With nil, which is the initial value, they are the endpoints of that file.
	SetConfiguration(configuration *enginepb.Configuration)
	// GetEndpoint reports whether the named endpoint is configured.
	GetEndpoint(name string) (Endpoint, bool)
	// Fetch sends request at most once and calls done on the loop exactly once, after it has returned.
	Fetch(request FetchRequest, done func(FetchResult))
	// VerifyReply is like Fetch, but sends nothing. It checks an earlier reply to request against the present keys.
	VerifyReply(request FetchRequest, reply FetchResult, done func(FetchResult))
}
