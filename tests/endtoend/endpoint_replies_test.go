package endtoend

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func startFetchCluster(t *testing.T, service *scriptedService, idempotentTimeout time.Duration) *programCluster {
	server := httptest.NewServer(service)
	t.Cleanup(server.Close)
	const second = topology.Duration(time.Second)
	return startProgramCluster(t, fetchProgramPath, localcluster.Config{Endpoints: map[string]topology.Endpoint{
		"once":          {URL: server.URL},
		"notifications": {URL: server.URL},
		"idempotent":    {URL: server.URL, Idempotent: true, Timeout: topology.Duration(idempotentTimeout)},
		"expiring":      {URL: server.URL, Idempotent: true, Timeout: second, KeyRetention: 3 * second},
	}})
}

func TestFetchReportsAFailureOnlyIfItIsCertain(t *testing.T) {
	t.Parallel()
	type script = []http.HandlerFunc
	const success, unknown, timeout = "price 7", "outcome_unknown", 4 * time.Second
	beginWith := func(first http.HandlerFunc, statuses ...int) script {
		return append(script{first}, newReplies(statuses...)...)
	}
	oversized := script{newReply(200, `{"price":7}`+strings.Repeat(" ", limits.MaxPayloadBytes))}
	queued := newReply(202, `{"job":1,"state":"queued"}`)
	deferred := script{newReply(429, "", "Retry-After", "3600")}
	tests := map[string]struct {
		endpoint string
		timeout  time.Duration
		script   script
		expected string
		// expectedRequestCount is zero if the count depends on timing.
		expectedRequestCount int
	}{
		"409 after a slow reply":       {"idempotent", 0, beginWith(withholdReply, 409, 409, 200), success, 0},
		"409 for the first attempt":    {"idempotent", 0, newReplies(409), "fetch_failed 409", 1},
		"409 until the key expires":    {"expiring", 0, newReplies(504, 409), unknown, 0},
		"503 until the key expires":    {"expiring", 0, script{newReply(503, "", "Retry-After", "3")}, unknown, 1},
		"429 beyond the retention":     {"expiring", 0, beginWith(newReply(429, "", "Retry-After", "4"), 200), success, 2},
		"404":                          {"once", 0, newReplies(404), "fetch_failed 404", 1},
		"404 after 429":                {"idempotent", 0, newReplies(429, 404), "fetch_failed 404", 2},
		"404 after 502":                {"idempotent", 0, newReplies(502, 404), "outcome_unknown 404", 2},
		"303":                          {"once", 0, newReplies(303), unknown, 1},
		"408":                          {"once", 0, newReplies(408), unknown, 1},
		"500":                          {"once", 0, newReplies(500), unknown, 1},
		"502":                          {"once", 0, newReplies(502), unknown, 1},
		"503":                          {"once", 0, newReplies(503), unknown, 1},
		"504":                          {"once", 0, newReplies(504), unknown, 1},
		"oversized":                    {"once", 0, oversized, unknown, 1},
		"oversized, idempotent":        {"idempotent", 0, oversized, unknown, 1},
		"401 and 429":                  {"once", 0, newReplies(401, 429, 200), success, 3},
		"every transient status":       {"idempotent", 0, newReplies(401, 429, 308, 408, 500, 200), success, 6},
		"Retry-After":                  {"once", 0, beginWith(newReply(429, "", "Retry-After", "2"), 200), success, 2},
		"403 with Retry-After":         {"once", 0, beginWith(newReply(403, "", "Retry-After", "0"), 421, 200), success, 3},
		"202 with a job":               {"idempotent", 0, beginWith(newReply(202, `{"job":1}`, "Location", "/jobs/1"), 202), success, 2},
		"202 without headers":          {"idempotent", 0, beginWith(queued, 200), success, 2},
		"202, not idempotent":          {"once", 0, script{queued}, unknown, 1},
		"202 with the result":          {"once", 0, newReplies(202), success, 1},
		"202 without a body":           {"idempotent", 0, beginWith(newReply(202, ""), 202), success, 2},
		"ignored 202":                  {"notifications", 0, script{queued}, "price 0", 1},
		"byte order mark":              {"once", 0, script{newReply(200, "\uFEFF"+`{"price":7}`)}, success, 1},
		"invalid UTF-8":                {"once", 0, script{newReply(200, "{\"price\":7,\"name\":\"\xf6\"}")}, "undecodable_reply", 1},
		"null for a number":            {"once", 0, script{newReply(200, `{"price":null}`)}, "undecodable_reply", 1},
		"empty body":                   {"once", 0, script{newReply(200, "")}, "undecodable_reply", 1},
		"null body":                    {"once", 0, script{newReply(200, "null\n")}, "undecodable_reply", 1},
		"ignored body":                 {"notifications", 0, script{newReply(200, "OK")}, "price 0", 1},
		"ignored empty body":           {"notifications", 0, script{newReply(204, "")}, "price 0", 1},
		"timeout after 429":            {"once", timeout, deferred, "fetch_failed", 1},
		"idempotent timeout after 429": {"idempotent", timeout, deferred, "fetch_failed", 1},
		"timeout after 500 and 429":    {"idempotent", timeout, append(newReplies(500), deferred...), unknown, 2},
		"timeout during the attempt":   {"once", timeout, script{withholdReply}, unknown, 1},
	}
	scripts := map[string]script{}
	for id, test := range tests {
		scripts[id] = test.script
	}
	service := newScriptedService(scripts)
	c := startFetchCluster(t, service, 3*time.Second)
	for id, test := range tests {
		c.startAll(newFetchCall(id, test.endpoint, test.timeout))
	}
	for id, test := range tests {
		c.checkFetchResult(id, test.expected)
		count := len(service.getRequestTimes(id))
		if test.expectedRequestCount != 0 && count != test.expectedRequestCount {
			t.Errorf("%s: the service got %d requests, expected %d", id, count, test.expectedRequestCount)
		}
	}
	if times := service.getRequestTimes("Retry-After"); len(times) == 2 && times[1].Sub(times[0]) < 2*time.Second {
		t.Errorf("the request was repeated after %v, expected at least 2s", times[1].Sub(times[0]))
	}
}

func TestWaitingFetchesSurviveAChangeOfLeader(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	refuseUntilRepaired := func(status int) http.HandlerFunc {
		return func(response http.ResponseWriter, request *http.Request) {
			newReplies(map[bool]int{false: status, true: http.StatusOK}[isRepaired.Load()])[0](response, request)
		}
	}
	service := newScriptedService(map[string][]http.HandlerFunc{
		"running":      {newReply(504, "", "Retry-After", "3"), refuseUntilRepaired(409)},
		"rejected":     {newReply(504, "", "Retry-After", "3"), newReply(403, "")},
		"unauthorized": {refuseUntilRepaired(401)},
		"deferred":     {newReply(429, "", "Retry-After", "3600")},
		"barrier":      newReplies(200),
	})
	c := startFetchCluster(t, service, time.Minute)
	for id, endpoint := range map[string]string{
		"running": "idempotent", "rejected": "idempotent", "unauthorized": "once", "deferred": "once",
	} {
		c.startAll(newFetchCall(id, endpoint, 0))
		c.waitForCondition(id+" is sent", func() bool { return len(service.getRequestTimes(id)) > 0 })
	}
	leader, err := c.nodes.FindLeader(c.ctx, 0)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, c.nodes.Terminate(leader))
	c.checkFetchResult("rejected", "outcome_unknown 403")
	c.waitForCondition("the service answers 409", func() bool { return len(service.getRequestTimes("running")) > 1 })
	c.startAll(newFetchCall("barrier", "once", 0))
	c.checkFetchResult("barrier", "price 7")

	isRepaired.Store(true)
	c.checkFetchResult("running", "price 7")
	c.checkFetchResult("unauthorized", "price 7")
	if t.Failed() {
		return
	}
	// The alarm does not depend on further attempts, and the endpoint's successful ones do not end it.
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.requireNoError(c.nodes.Restart(leader))
	h.waitForProblem(`has the alarm endpoint_failing: 1 fetches from endpoint "once" have been failing`)
	if count := len(service.getRequestTimes("deferred")); count != 1 {
		t.Errorf("the service got the deferred request %d times, expected 1", count)
	}
}
