package platform

import "github.com/gendry-freight/reprise/internal/pb/programpb"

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
	// Idempotent allows a request to be sent again with the same idempotency key.
	Idempotent bool
	// MaxConcurrency limits the requests that one leader has in flight.
	MaxConcurrency int
}

// FetchRequest is one request to an endpoint.
type FetchRequest struct {
	Endpoint       string
	IdempotencyKey string
	Body           []byte
}

// FetchStatus classifies the end of one attempt.
type FetchStatus uint8

// The ends of an attempt.
const (
	// FetchReplied means that a reply arrived. A 2xx reply has passed signature verification.
	FetchReplied FetchStatus = iota
	// FetchNotSent means that no byte of the request left this process.
	FetchNotSent
	// FetchLost means that the request may have been sent and no complete reply arrived.
	FetchLost
	// FetchInvalidSignature means that a 2xx reply had a missing or wrong signature.
	FetchInvalidSignature
	// FetchReplyTooLarge means that the reply body exceeded limits.MaxPayloadBytes.
	FetchReplyTooLarge
	// FetchReplyHasSecret means that a 2xx reply contained a credential of the endpoint.
	FetchReplyHasSecret
)

// FetchResult is the end of one attempt.
type FetchResult struct {
	Status     FetchStatus
	HTTPStatus int
	Body       []byte
	Signature  []byte
	// Detail explains a failure. It contains no URL, header value or other secret.
	Detail string
}

// Fetcher sends requests to endpoints. Its methods are called on the loop and never block.
type Fetcher interface {
	// GetEndpoint reports whether the named endpoint is configured.
	GetEndpoint(name string) (Endpoint, bool)
	// Fetch sends request at most once and calls done on the loop exactly once, after it has returned.
	Fetch(request FetchRequest, done func(FetchResult))
}
