package reprisetest

import (
	"cmp"
	"encoding/json"
	"net/http"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// UnresolvedRequest is a request that waits for an operator, because its reply was lost or unusable.
type UnresolvedRequest struct {
	// Key is the idempotency key, and Body that of the request.
	Endpoint, Key, Body string
	// Path is the escaped path and query after the endpoint's URL.
	Method, Path string
	// Cause describes the reply.
	Cause string

	cluster                *Cluster
	transactionID, attempt string
}

// ListUnresolvedRequests returns the requests of the transaction that "reprise tx requests" would list.
func (x *Transaction) ListUnresolvedRequests() (requests []UnresolvedRequest) {
	state := x.cluster.getHome(x.id).state
	number, isOpen := state.FindTransactionNumber(x.id)
	if !isOpen {
		return nil
	}
	t := state.FindTransaction(number)
	for _, pending := range t.Pending {
		if pending.Fetch.GetMayBeProcessed() {
			chosen := httprequest.Decode(pending.Body)
			requests = append(requests, UnresolvedRequest{
				Endpoint: pending.Endpoint, Key: state.GetIdempotencyKey(t, pending),
				Method: chosen.GetMethod(), Path: chosen.Path, Body: string(chosen.Body),
				Cause: pending.Fetch.Hold.GetDetail(), cluster: x.cluster, transactionID: x.id, attempt: state.GetAttemptID(t, pending),
			})
		}
	}
	return requests
}

// Resolve answers the request like "reprise tx resolve". reply and err have the meaning of a mock's results.
func (r UnresolvedRequest) Resolve(reply any, err error) {
	r.cluster.t.Helper()
	resolution := &enginepb.FetchResolution{Action: enginepb.ResolutionAction_RESOLUTION_ACTION_UNKNOWN}
	if err == nil {
		resolution.Action, resolution.HttpStatus = enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY, http.StatusOK
		resolution.Reply, err = json.Marshal(reply)
		r.cluster.requireNoError(err)
	} else if failure := convertFailure(err); failure.Status == programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED {
		resolution.Action = enginepb.ResolutionAction_RESOLUTION_ACTION_FAIL
		resolution.HttpStatus, resolution.Reply = uint32(failure.Number), failure.Value
	}
	r.applyResolution(resolution)
}

// ResolveResponse is like Resolve, for a program that reads the status or the headers of a successful reply.
func (r UnresolvedRequest) ResolveResponse(response reprise.Response[any]) {
	r.cluster.t.Helper()
	status := cmp.Or(response.StatusCode, http.StatusOK)
	if !httpstatus.IsSuccess(status) {
		r.cluster.t.Fatalf("reprisetest: StatusCode is %d, expected 2xx; pass a StatusError to Resolve", status)
	}
	reply, err := json.Marshal(response.Body)
	r.cluster.requireNoError(err)
	r.applyResolution(&enginepb.FetchResolution{
		Action: enginepb.ResolutionAction_RESOLUTION_ACTION_REPLY, HttpStatus: uint32(status), Reply: reply,
		Headers: httprequest.NewHeaders(response.Headers),
	})
}

// Send passes the request to its mock again, like "reprise tx resolve --send".
func (r UnresolvedRequest) Send() {
	r.cluster.t.Helper()
	r.applyResolution(&enginepb.FetchResolution{Action: enginepb.ResolutionAction_RESOLUTION_ACTION_SEND})
}

func (r UnresolvedRequest) applyResolution(resolution *enginepb.FetchResolution) {
	c, home := r.cluster, r.cluster.getHome(r.transactionID)
	c.t.Helper()
	c.resolutionCount++
	resolution.TransactionId, resolution.IdempotencyKey, resolution.Attempt, resolution.CallId = r.transactionID, r.Key, r.attempt, c.resolutionCount
	if check := home.state.NewResolutionCheck(resolution); check.Task != nil {
		if fault := c.checkReply(check); fault != "" {
			c.t.Fatalf("reprisetest: transaction %q: %s", r.transactionID, fault)
		}
	}
	home.nextEntry.FetchResolutions = append(home.nextEntry.FetchResolutions, resolution)
	c.runUntilIdle()
}

// checkReply returns the result of check.FindFault.
func (c *Cluster) checkReply(check engine.ReplyCheck) string {
	return check.FindFault(c.runtimes[check.Deployment-1].Execute(check.Task))
}

func (c *Cluster) checkResolutions(statuses []engine.ResolutionStatus) {
	c.t.Helper()
	if refusal := cmp.Or(statuses...).DescribeRefusal(); refusal != "" {
		c.t.Fatalf("reprisetest: the request cannot be resolved: its transaction %s", refusal)
	}
}
