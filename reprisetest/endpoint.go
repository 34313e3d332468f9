package reprisetest

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Mock stands in for an endpoint.
type Mock[Request any] struct {
	// Latency is the cluster time between a request and its reply. Initially it is zero.
	Latency time.Duration
	// Requests lists what the endpoint has received. Replays add nothing to it.
	Requests []Request
}

const statusOutcomeUnknown = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN

type mockRequest struct {
	httprequest.Request
	idempotencyKey string
	decodesReply   bool
}

type mockHandler func(mockRequest) (choice *programpb.Choice, latency time.Duration)

type delayedReply struct {
	dueTime int64
	home    *group
	reply   *enginepb.FetchReply
}

// MockEndpoint makes handler answer the requests to endpoint, and replaces an earlier mock. handler must
// not use the cluster. Requests and replies pass through JSON. A fetch without a mock fails the test.
//
// If handler returns [reprise.ErrOutcomeUnknown] or [reprise.ErrInvalidSignature], so does the fetch.
// A [*reprise.StatusError] has the result that it has from an endpoint that is not idempotent: a final 4xx
// status is [reprise.ErrFetchFailed], and 3xx, 408 and 5xx are [reprise.ErrOutcomeUnknown]. 401, 421, 425 and 429 fail
// the test, because they only delay a fetch. Any other error becomes [reprise.ErrFetchFailed]. After a Latency above the
// timeout of the fetch, the result is ErrOutcomeUnknown, and for a reply that fails its Validate method, ErrUndecodableReply.
//
// The endpoint has effects. So unless the program accepts an unknown outcome, every error but [reprise.ErrFetchFailed]
// leaves the request in [Transaction.ListUnresolvedRequests].
func MockEndpoint[Request, Reply any](c *Cluster, endpoint reprise.Endpoint[Request, Reply], handler func(Request) (Reply, error)) *Mock[Request] {
	c.declareEndpoint(&enginepb.EndpointDeclaration{Name: endpoint.GetName()})
	return installMock(c, endpoint, handler)
}

// MockReadOnlyEndpoint is like [MockEndpoint], for an endpoint that has read_only = true in the topology.
func MockReadOnlyEndpoint[Request, Reply any](c *Cluster, endpoint reprise.Endpoint[Request, Reply], handler func(Request) (Reply, error)) *Mock[Request] {
	c.declareEndpoint(&enginepb.EndpointDeclaration{Name: endpoint.GetName(), ReadOnly: true, Idempotent: true})
	return installMock(c, endpoint, handler)
}

// declareEndpoint adds declaration to the configuration of the next entries, in place of one with the same name.
func (c *Cluster) declareEndpoint(declaration *enginepb.EndpointDeclaration) {
	c.declarations[declaration.Name] = declaration
	configuration := &enginepb.Configuration{}
	for _, name := range slices.Sorted(maps.Keys(c.declarations)) {
		configuration.Endpoints = append(configuration.Endpoints, c.declarations[name])
	}
	for _, g := range c.groups {
		g.nextEntry.Configuration = configuration
	}
}

func installMock[Request, Reply any](c *Cluster, endpoint reprise.Endpoint[Request, Reply], handler func(Request) (Reply, error)) *Mock[Request] {
	mock := &Mock[Request]{}
	c.endpoints[endpoint.GetName()] = func(chosen mockRequest) (*programpb.Choice, time.Duration) {
		c.t.Helper()
		var request Request
		if err := decodeBody(chosen.Body, &request); err != nil {
			c.t.Fatalf("reprisetest: the request to endpoint %q does not decode: %v", endpoint.GetName(), err)
		}
		mock.Requests = append(mock.Requests, request)
		reply, err := handler(request)
		if err != nil {
			return convertFailure(err), mock.Latency
		}
		encoded, err := json.Marshal(&reply)
		if err != nil {
			c.t.Fatalf("reprisetest: the reply of endpoint %q does not encode: %v", endpoint.GetName(), err)
		}
		return newSuccess(http.StatusOK, encoded), mock.Latency
	}
	return mock
}

func decodeBody(body []byte, target any) error {
	if form, isForm := target.(*reprise.Form); isForm {
		values, err := url.ParseQuery(string(body))
		*form = reprise.Form(values)
		return err
	}
	if len(body) == 0 {
		return nil
	}
	return json.Unmarshal(body, target)
}

func newSuccess(status int, body []byte) *programpb.Choice {
	if err := execution.CheckPayloadSize("reply", body); err != nil {
		return &programpb.Choice{Status: statusOutcomeUnknown, Number: int64(status), Detail: err.Error()}
	}
	return &programpb.Choice{Number: int64(status), Value: body}
}

func convertFailure(err error) *programpb.Choice {
	choice := &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED}
	statusError, hasStatus := errors.AsType[*reprise.StatusError](err)
	switch {
	case errors.Is(err, reprise.ErrOutcomeUnknown):
		choice.Status, choice.Detail = statusOutcomeUnknown, "no complete reply"
	case errors.Is(err, reprise.ErrInvalidSignature):
		choice.Status, choice.Detail = programpb.ChoiceStatus_CHOICE_STATUS_INVALID_SIGNATURE, "no configured key has verified the reply"
	case hasStatus:
		choice.Number, choice.Value = int64(statusError.StatusCode), statusError.Body
		if !httpstatus.IsFinalRefusal(statusError.StatusCode) {
			choice.Status, choice.Detail = statusOutcomeUnknown, statusError.Error()
		}
	default:
		choice.Detail = fmt.Sprint(err)
	}
	return choice
}

// startFetch claims a new request with effects, and passes any other to its mock.
func (c *Cluster) startFetch(home *group, fetch engine.Fetch) {
	c.t.Helper()
	if fetch.Operation.Claimed || fetch.Operation.Fetch.IsReadOnly {
		c.answerFetch(fetch)
		return
	}
	claim := &enginepb.FetchClaim{Transaction: fetch.Transaction.Number, Operation: fetch.Operation.Id}
	home.nextEntry.FetchClaims = append(home.nextEntry.FetchClaims, claim)
}

func (c *Cluster) answerFetch(fetch engine.Fetch) {
	c.t.Helper()
	handler := c.endpoints[fetch.Operation.Endpoint]
	if handler == nil {
		c.t.Fatalf("reprisetest: transaction %q fetches from endpoint %q, which has no mock; call MockEndpoint first",
			fetch.Transaction.Id, fetch.Operation.Endpoint)
	}
	home := c.getHome(fetch.Transaction.Id)
	choice, latency := handler(mockRequest{
		httprequest.Decode(fetch.Operation.Body), home.state.GetIdempotencyKey(fetch.Transaction, fetch.Operation),
		fetch.Operation.Fetch.GetDecodesReply(),
	})
	choice.Operation = fetch.Operation.Id
	status := int(choice.Number)
	if httpstatus.IsTemporaryRefusal(status) {
		c.failOnTemporaryRefusal(fetch.Operation.Endpoint, status)
	}
	isAccepted := status == httpstatus.Accepted
	if choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK && choice.Detail == "" &&
		(isAccepted || home.state.HoldsUnusableReply(fetch.Transaction, fetch.Operation)) {
		choice.Detail = c.checkReply(home.state.NewReplyCheck(fetch.Transaction.Number, choice.Operation, status, choice.Value))
		if isAccepted && choice.Detail != "" {
			choice = &programpb.Choice{Operation: choice.Operation, Status: statusOutcomeUnknown, Detail: "no final reply: the status is 202, and " + choice.Detail}
		}
	}
	reply := &enginepb.FetchReply{Transaction: fetch.Transaction.Number, Choice: choice}
	delayed := delayedReply{c.time + latency.Microseconds(), home, reply}
	index := sort.Search(len(c.delayedReplies), func(index int) bool { return c.delayedReplies[index].dueTime > delayed.dueTime })
	c.delayedReplies = slices.Insert(c.delayedReplies, index, delayed)
	c.releaseDueReplies()
}

func (c *Cluster) failOnTemporaryRefusal(endpoint string, status int) {
	c.t.Helper()
	c.t.Fatalf("reprisetest: the mock of endpoint %q returns a temporary refusal with the status %d, which no program sees; "+
		"set Mock.Latency for the delay that it causes", endpoint, status)
}

func (c *Cluster) releaseDueReplies() {
	for len(c.delayedReplies) > 0 && c.delayedReplies[0].dueTime <= c.time {
		entry := c.delayedReplies[0].home.nextEntry
		entry.FetchReplies = append(entry.FetchReplies, c.delayedReplies[0].reply)
		c.delayedReplies = c.delayedReplies[1:]
	}
}
