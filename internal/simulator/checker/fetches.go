package checker

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// fetch is one operation of a program, identified by its request body.
type fetch struct {
	isCommitted, isClaimed bool
	idempotencyKey         string
	// results has one element per request that reached the endpoint.
	results []platform.FetchResult
}

func (c *Checker) getFetch(body []byte) *fetch {
	f := c.fetches[string(body)]
	if f == nil {
		f = &fetch{}
		c.fetches[string(body)] = f
	}
	return f
}

// ObserveFetch checks a request that reaches an endpoint, and records the result that the sender would get.
func (c *Checker) ObserveFetch(node platform.NodeID, request platform.FetchRequest, isIdempotent bool, result platform.FetchResult) {
	f := c.getFetch(request.Body)
	switch {
	case !f.isCommitted || (!isIdempotent && !f.isClaimed):
		Fail(CheckFetch, "node %v sends the request %s before its intent or claim is committed", node, request.Body)
	case len(f.results) > 0 && !isIdempotent:
		Fail(CheckFetch, "node %v sends the request %s to the endpoint %q a second time", node, request.Body, request.Endpoint)
	case len(f.results) > 0 && request.IdempotencyKey != f.idempotencyKey:
		Fail(CheckFetch, "node %v repeats the request %s with the key %s instead of %s", node, request.Body, request.IdempotencyKey, f.idempotencyKey)
	case len(f.results) > 0:
		c.countEvent("repeated fetch")
	}
	f.idempotencyKey, f.results = request.IdempotencyKey, append(f.results, result)
}

// checkFetchChoice requires that the recorded answer is one that the endpoint gave to this request.
func (c *Checker) checkFetchChoice(t *transaction, operation *programpb.Operation, choice *programpb.Choice) {
	f := c.getFetch(operation.Body)
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN && f.isClaimed {
		c.countEvent("fetch with unknown outcome")
		return
	}
	for _, result := range f.results {
		status := programpb.ChoiceStatus_CHOICE_STATUS_OK
		if result.Status == platform.FetchInvalidSignature {
			status = programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE
		} else if result.HTTPStatus/100 != 2 {
			status = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED
		}
		if result.Status != platform.FetchLost && choice.Status == status && bytes.Equal(choice.Value, result.Body) {
			return
		}
	}
	Fail(CheckFetch, "transaction %q records %v and %q for the request %s, which is none of its %d results", t.id, choice.Status, choice.Value, operation.Body, len(f.results))
}
