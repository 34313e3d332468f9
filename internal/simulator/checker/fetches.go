package checker

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// fetch holds the operations with one request body. Correct executions issue one. An altered execution on a leader
// can issue the same body as a further operation, because only the last step of a transaction is attested.
type fetch struct {
	intentCount, claimCount int
	// idempotencyKeys has one element per operation that was sent.
	idempotencyKeys []string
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
	isRepeated := slices.Contains(f.idempotencyKeys, request.IdempotencyKey)
	if isRepeated {
		c.countEvent("repeated fetch")
	} else {
		f.idempotencyKeys = append(f.idempotencyKeys, request.IdempotencyKey)
	}
	switch keyCount := len(f.idempotencyKeys); {
	case keyCount > f.intentCount || (!isIdempotent && keyCount > f.claimCount):
		Fail(CheckFetch, "node %v sends the request %s under %d keys, but %d intents and %d claims are committed", node, request.Body, keyCount, f.intentCount, f.claimCount)
	case isRepeated && !isIdempotent:
		Fail(CheckFetch, "node %v sends the request %s to the endpoint %q a second time", node, request.Body, request.Endpoint)
	}
	f.results = append(f.results, result)
}

func (c *Checker) addFetchIntent(t *transaction, body []byte) {
	f := c.getFetch(body)
	if f.intentCount++; f.intentCount > 1 && !t.hasAlteredLeaderExecution {
		Fail(CheckFetch, "transaction %q issues the request %s a second time", t.id, body)
	}
}

// checkFetchChoice requires that the recorded answer is one that the endpoint gave to this request.
func (c *Checker) checkFetchChoice(t *transaction, operation *programpb.Operation, choice *programpb.Choice) {
	f := c.getFetch(operation.Body)
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN && f.claimCount > 0 {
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
