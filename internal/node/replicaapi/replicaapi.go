// Package replicaapi converts between the API's messages and the types of package replica. It has no state, goroutines
// or clocks, so a node and the simulator use the same code. A function that takes a Replica runs on its state stage.
package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/leader/admission"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Callback receives a response or an error, once.
type Callback[Response any] = func(Response, *reprisev1.Error)

// Handler answers a validated request.
type Handler[Request, Response any] = func(*replica.Replica, Request, Callback[Response])

// ConvertError returns a callback for a replica that passes its answer to done unchanged, and converts its error.
func ConvertError[Answer any](done Callback[Answer]) func(Answer, *request.Error) {
	return func(answer Answer, err *request.Error) { done(answer, rpc.ToAPIError(err)) }
}

// convertAnswer returns a callback for a replica that passes the converted answer or error to done.
func convertAnswer[Answer, Response any](
	done Callback[*Response], convert func(Answer) *Response,
) func(Answer, *request.Error) {
	return func(answer Answer, err *request.Error) {
		if err != nil {
			done(nil, rpc.ToAPIError(err))
		} else {
			done(convert(answer), nil)
		}
	}
}

// PrepareWrites hashes validated writes on the calling goroutine, and returns the function that submits them on the
// scheduling stage. refusals and isAbandoned may be nil.
func PrepareWrites(
	writes []request.Write, refusals *admission.Refusals, isAbandoned func() bool,
) func(*replica.Replica, Callback[[]request.WriteResult]) {
	batch := admission.NewRequest(writes, refusals)
	batch.IsAbandoned = isAbandoned
	return func(r *replica.Replica, done Callback[[]request.WriteResult]) {
		r.Writes.SubmitWrites(batch, ConvertError(done))
	}
}
