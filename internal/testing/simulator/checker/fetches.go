package checker

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// fetch holds the operations with one request body. Correct executions issue one. An altered execution on a leader
// can issue the same body as a further operation, which is never sent.
type fetch struct {
	intentCount, claimCount int
	// permittedEndpoints has one element per operation that may be sent.
	permittedEndpoints []string
	// idempotencyKeys has one element per operation that was sent.
	idempotencyKeys []string
	// results has one element per request that reached the endpoint, and one per later verification of a reply.
	results []platform.FetchResult
	// processedKeys holds the keys of the requests that had another result than a 4xx status.
	processedKeys []string
	// unrepeatableKeys holds those with another result than 401 or 429.
	unrepeatableKeys []string
	// These describe the recorded choice of the only operation.
	isAnswered, hasFailed bool
	transaction           *transaction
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
	wasProcessed := slices.Contains(f.processedKeys, request.IdempotencyKey)
	switch keyCount := len(f.idempotencyKeys); {
	case keyCount > f.intentCount || (!isIdempotent && keyCount > f.claimCount):
		Fail(CheckFetch, "node %v sends the request %s under %d keys, but %d intents and %d claims are committed", node, request.Body, keyCount, f.intentCount, f.claimCount)
	case !isIdempotent && slices.Contains(f.unrepeatableKeys, request.IdempotencyKey):
		Fail(CheckFetch, "node %v sends the request %s to the endpoint %q a second time", node, request.Body, request.Endpoint)
	}
	f.results = append(f.results, result)
	if result.HTTPStatus != http.StatusUnauthorized && result.HTTPStatus != http.StatusTooManyRequests {
		f.unrepeatableKeys = append(f.unrepeatableKeys, request.IdempotencyKey)
	}
	if result.HTTPStatus/100 == 4 || wasProcessed {
		return
	}
	f.processedKeys = append(f.processedKeys, request.IdempotencyKey)
	if script.HasEffects(request.Endpoint) {
		f.transaction.addProcessedKey(request.IdempotencyKey)
	}
	if f.hasFailed {
		Fail(CheckFetch, "the request %s of node %v is processed after its failure was recorded", request.Body, node)
	}
}

// ObserveVerification records the result of verifying a kept reply again.
func (c *Checker) ObserveVerification(request platform.FetchRequest, result platform.FetchResult) {
	f := c.getFetch(request.Body)
	f.results = append(f.results, result)
}

// ObserveRequestWrite checks a request at the moment at which it leaves a node.
func (c *Checker) ObserveRequestWrite(node platform.NodeID, request platform.FetchRequest, isIdempotent bool) {
	if !slices.Contains(c.getFetch(request.Body).permittedEndpoints, request.Endpoint) {
		Fail(CheckFetch, "node %v writes the request %s to the endpoint %q, which correct code does not issue",
			node, request.Body, request.Endpoint)
	}
	if t := c.getFetch(request.Body).transaction; t.isOutcomeReported {
		Fail(CheckFetch, "node %v writes the request %s after a client has seen the outcome of transaction %q", node, request.Body, t.id)
	}
	c.checkClaimedWrite(request.Endpoint, request.IdempotencyKey)
	if !isIdempotent && c.getFetch(request.Body).isAnswered {
		Fail(CheckFetch, "node %v writes the request %s after its answer was recorded", node, request.Body)
	}
}

func (c *Checker) addFetchIntent(t *transaction, body []byte) {
	f := c.getFetch(body)
	f.intentCount++
	f.transaction = t
	if f.intentCount > 1 && !t.hasAlteredLeaderExecution {
		Fail(CheckFetch, "transaction %q issues the request %s a second time", t.id, body)
	}
}

// checkFetchChoice requires that the recorded answer follows from what the endpoint did with this request.
func (c *Checker) checkFetchChoice(t *transaction, operation *programpb.Operation, choice *programpb.Choice) {
	if choice.IsFromOperator {
		c.checkOperatorChoice(t, choice)
		return
	}
	f, hasTimeout := c.getFetch(operation.Body), operation.Timeout != 0
	timerStart := t.operations[operationKey{operation.Id, operation.Digest}].timerStart
	isExpired := hasTimeout && c.hasElapsed(timerStart, operation.Timeout, c.groups[t.home].time.wall)
	hasResult := func(status platform.FetchStatus) bool {
		return slices.ContainsFunc(f.results, func(result platform.FetchResult) bool {
			return result.Status == status && int64(result.HTTPStatus) == choice.Number &&
				bytes.Equal(choice.Value, result.Body)
		})
	}
	isJustified := false
	switch choice.Status {
	case programpb.ChoiceStatus_CHOICE_STATUS_OK:
		isJustified = choice.Number == http.StatusOK && hasResult(platform.FetchReplied)
	case programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN:
		c.countEvent("fetch with unknown outcome")
		isJustified = f.claimCount > 0 && (hasTimeout || !t.mayBeProtected())
	case programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE:
		isJustified = isExpired && slices.ContainsFunc(f.results, func(result platform.FetchResult) bool {
			return result.Status == platform.FetchInvalidSignature
		})
	case programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED:
		hasEffects := script.HasEffects(operation.Endpoint)
		f.hasFailed = f.intentCount == 1 && hasEffects
		isJustified = (!hasEffects || len(f.processedKeys) < f.intentCount) && (isExpired && choice.Number == 0 ||
			isFinalStatus(choice.Number) && hasResult(platform.FetchReplied) || hasResult(platform.FetchReplyTooLarge))
	}
	// Another replica may apply a timeout before the leader does.
	f.isAnswered = f.intentCount == 1 && !hasTimeout
	if !isJustified {
		Fail(CheckFetch, "transaction %q records %v, status %d and %q for the request %s, which had the results %+v",
			t.id, choice.Status, choice.Number, choice.Value, operation.Body, f.results)
	}
}

func isFinalStatus(status int64) bool {
	return status == http.StatusNotFound || status == http.StatusConflict
}
