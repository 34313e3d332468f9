package endtoend

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/resolutionfile"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// waitForHeldAttempt returns the held request of id, once its attempt differs from that of previous.
func (c *programCluster) waitForHeldAttempt(id string, previous client.UnresolvedRequest) (held client.UnresolvedRequest) {
	c.waitForCondition(id+" holds a further attempt", func() bool {
		for request, err := range c.client.ListUnresolvedRequests(c.ctx) {
			testkit.RequireNoError(c, err)
			if request.TransactionID == id && request.IsHeld && request.Attempt != previous.Attempt {
				held = request
			}
		}
		return held.IsHeld
	})
	return held
}

func TestRepeatedResolutionAnswersNoLaterAttempt(t *testing.T) {
	t.Parallel()
	service := newScriptedService(map[string][]http.HandlerFunc{
		"failed": newReplies(503, 504, 200), "send": newReplies(503, 504, 200), "first": newReplies(504), "second": newReplies(504),
	})
	c := startFetchCluster(t, service, time.Minute)
	for _, action := range []string{"failed", "send"} {
		c.startAll(client.StartRequest{ID: action, Program: "pay", Input: []string{action}})
		first := c.waitForHeldAttempt(action, client.UnresolvedRequest{})
		line := resolutionfile.NewLine(first)
		line.Action = action
		content, err := json.Marshal(line)
		testkit.RequireNoError(t, err)
		path := filepath.Join(t.TempDir(), "answers.jsonl")
		testkit.RequireNoError(t, os.WriteFile(path, content, 0o600))
		c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "--file", path)

		second := c.waitForHeldAttempt(action, first)
		c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "--file", path)
		c.requireCommand(false, "has made another attempt", "tx", "resolve", action, "--key", first.Key, "--"+action)
		c.requireCommand(false, "has made another attempt", "tx", "resolve", action, "--key", first.Key, "--attempt", first.Attempt, "--unknown")
		c.requireCommand(true, "in the attempt "+second.Attempt, "tx", "describe", action)
		if count := len(service.getRequestTimes(action)); count != 2 || second.Key != first.Key {
			t.Fatalf("%s: the service got %d requests, the last with the key %s; expected 2 with %s", action, count, second.Key, first.Key)
		}
		c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", action, "--key", first.Key, "--attempt", second.Attempt, "--"+action)
		c.checkFetchResult(action, "total 7")
		c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", action, "--key", first.Key, "--attempt", second.Attempt, "--"+action)
	}

	for program, expectedResult := range map[string]string{"pay": "total 21", "pay-in-stages": "total 20"} {
		c.startAll(client.StartRequest{ID: program, Program: program, Input: []string{"first", "second"}})
		first := c.waitForHeldAttempt(program, client.UnresolvedRequest{})
		c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", program, "--reply", `{"price":1}`)
		second := c.waitForHeldAttempt(program, first)
		c.requireCommand(false, "has had resolve_reply for the key "+first.Key, "tx", "resolve", program, "--reply", `{"price":1}`)
		c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", program, "--key", second.Key, "--reply", `{"price":20}`)
		c.checkFetchResult(program, expectedResult)
	}
}

func TestStatementOfNoEffectCoversNoLaterRetry(t *testing.T) {
	t.Parallel()
	// The service is down until the operator has looked the request up. It then pays, but its replies are lost.
	service := newScriptedService(map[string][]http.HandlerFunc{"paid": newReplies(504), "unpaid": newReplies(504)})
	c := startFetchCluster(t, service, time.Minute)
	for _, id := range []string{"paid", "unpaid"} {
		c.startAll(client.StartRequest{ID: id, Program: "call", Input: map[string]any{"Endpoint": "idempotent", "ForbidsAbort": id == "paid"}})
		c.waitForUnresolvedKeys(1)
		var listed client.UnresolvedRequest
		for request, err := range c.client.ListUnresolvedRequests(c.ctx) {
			testkit.RequireNoError(t, err)
			listed = request
		}
		lookupCount := len(service.getRequestTimes(id))
		c.waitForCondition("the request is repeated", func() bool { return len(service.getRequestTimes(id)) > lookupCount })
		stale := client.Resolution{TransactionID: id, Key: listed.Key, Attempt: listed.Attempt, Action: client.ResolveFailed}
		c.waitForCondition("no attempt is in flight", func() bool {
			err := c.client.Resolve(c.ctx, stale)
			if err == nil {
				t.Fatalf("%s: a statement from before a retry is accepted", id)
			}
			return !strings.Contains(err.Error(), "in flight")
		})
		held := c.waitForHeldAttempt(id, listed)
		requestCount := len(service.getRequestTimes(id))
		c.requireCommand(false, "has made another attempt", "tx", "resolve", id, "--attempt", listed.Attempt, "--failed")
		c.requireCommand(false, "has made another attempt", "tx", "resolve", id, "--send")
		if id == "paid" {
			c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", id, "--attempt", listed.Attempt, "--reply", `{"price":7}`)
			c.checkFetchResult(id, "price 7")
		} else {
			c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", id, "--attempt", held.Attempt, "--failed")
			c.checkFetchResult(id, "fetch_failed")
		}
		if count := len(service.getRequestTimes(id)); count != requestCount {
			t.Errorf("%s: the service has got %d requests, expected the %d before the hold", id, count, requestCount)
		}
	}
}

func TestStatementAboutAThrottledRequestCoversNoLaterAttempt(t *testing.T) {
	t.Parallel()
	var isThrottled atomic.Bool
	isThrottled.Store(true)
	service := newScriptedService(map[string][]http.HandlerFunc{"payee": {func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(map[bool]int{true: http.StatusTooManyRequests, false: http.StatusBadGateway}[isThrottled.Load()])
	}}})
	c := startFetchCluster(t, service, time.Minute)
	c.startAll(client.StartRequest{ID: "payment", Program: "pay", Input: []string{"payee"}})
	c.waitForCondition("the request is repeated", func() bool { return len(service.getRequestTimes("payee")) > 1 })
	description, err := c.client.DescribeTransaction(c.ctx, "payment")
	testkit.RequireNoError(t, err)
	attempt := description.Waits[0].GetFetch().GetAttempt()
	isThrottled.Store(false)
	held := c.waitForHeldAttempt("payment", client.UnresolvedRequest{})
	c.requireCommand(false, "has made another attempt", "tx", "resolve", "payment", "--attempt", attempt, "--failed")
	c.requireCommand(false, "has made another attempt", "tx", "resolve", "payment", "--failed")
	c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "payment", "--attempt", attempt, "--key", held.Key, "--reply", `{"price":7}`)
	c.checkFetchResult("payment", "total 7")
}

func TestEndedRetriesRaiseTheAlarmAndResumeAfterSend(t *testing.T) {
	t.Parallel()
	service := newScriptedService(map[string][]http.HandlerFunc{"payment": newReplies(http.StatusGatewayTimeout)})
	c := startFetchCluster(t, service, time.Minute)
	c.startAll(client.StartRequest{ID: "payment", Program: "call", Input: map[string]any{"Endpoint": "idempotent", "ForbidsAbort": true}})
	statement := client.Resolution{TransactionID: "payment", Key: c.waitForUnresolvedKeys(1)["payment"], Action: client.ResolveFailed}
	c.waitForCondition("the retries have ended", func() bool {
		return strings.Contains(fmt.Sprint(c.client.Resolve(c.ctx, statement)), "now holds it")
	})
	held := c.waitForHeldAttempt("payment", client.UnresolvedRequest{})
	c.waitForCondition("the leader has the alarm", func() bool {
		status, err := c.client.GetClusterStatus(c.ctx)
		return err == nil && strings.Contains(status.String(), "unresolved_request")
	})
	service.mutex.Lock()
	service.scripts["payment"] = newReplies(http.StatusOK)
	service.mutex.Unlock()
	c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "payment", "--attempt", held.Attempt, "--send")
	c.checkFetchResult("payment", "price 7")
}

func TestOperatorsCallHasTheEffectThatItReports(t *testing.T) {
	t.Parallel()
	c := startFetchCluster(t, newScriptedService(map[string][]http.HandlerFunc{"payee": newReplies(504)}), time.Minute)
	deadline := time.Now().Add(48 * time.Hour).Truncate(time.Second)
	newStart := func(id string) client.StartRequest {
		return client.StartRequest{ID: id, Program: "pay", Input: []string{"payee"}, Deadline: time.Hour}
	}
	isExtended := func(id string) bool {
		description, err := c.client.DescribeTransaction(c.ctx, id)
		testkit.RequireNoError(t, err)
		return description.Summary.DeadlineMicros == deadline.UnixMicro()
	}

	for index := range 100 {
		id := fmt.Sprint("racing-", index)
		var start sync.WaitGroup
		start.Go(func() {
			if _, err := c.client.Start(c.ctx, newStart(id)); err != nil {
				t.Errorf("start %s: %v", id, err)
			}
		})
		endedIDs, err := c.client.ExtendDeadlines(c.ctx, client.DeadlineExtension{TransactionID: id, Deadline: deadline})
		start.Wait()
		testkit.RequireNoError(t, err)
		if !slices.Contains(endedIDs, id) && !isExtended(id) {
			t.Fatalf("the extension of %s beside its start is acknowledged, but has no effect", id)
		}
	}

	// Once the followers have stopped, the leader logs both calls but cannot commit them before their timeout.
	c.startAll(newStart("extended"), newStart("resolved"))
	held := c.waitForHeldAttempt("resolved", client.UnresolvedRequest{})
	leader, err := c.nodes.FindLeader(c.ctx, 0)
	testkit.RequireNoError(t, err)
	followers := c.nodes.GetRunningFollowers(leader)[:3]
	for _, follower := range followers {
		testkit.RequireNoError(t, c.nodes.Pause(follower))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	var resolutionErr, extensionErr error
	var calls sync.WaitGroup
	calls.Go(func() {
		resolutionErr = c.client.Resolve(ctx, client.Resolution{TransactionID: "resolved", Key: held.Key, Action: client.ResolveReply, Reply: []byte(`{"price":7}`)})
	})
	calls.Go(func() {
		_, extensionErr = c.client.ExtendDeadlines(ctx, client.DeadlineExtension{TransactionID: "extended", Deadline: deadline})
	})
	calls.Wait()
	for _, follower := range followers {
		testkit.RequireNoError(t, c.nodes.Resume(follower))
	}
	c.runTransaction("barrier", "pay", []string{}, "")
	description, err := c.client.DescribeTransaction(c.ctx, "resolved")
	testkit.RequireNoError(t, err)
	checkEffect := func(call string, hasEffect bool, err error) {
		if hasEffect != (err == nil) && !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("the %s has the error %v, but its effect is %v", call, err, hasEffect)
		}
	}
	checkEffect("resolution", len(description.Interventions) > 0, resolutionErr)
	checkEffect("extension", isExtended("extended"), extensionErr)
}
