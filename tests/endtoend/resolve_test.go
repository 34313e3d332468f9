package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/program/programbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (c *programCluster) requireCommand(expectsSuccess bool, expectedText string, arguments ...string) {
	c.Helper()
	requireCommand(c.TB.(*testing.T), expectsSuccess, expectedText, append(arguments, "--address", c.nodes.GetClientAddresses()[0])...)
}

// waitForUnresolvedKeys returns the keys by transaction ID, once expectedCount requests are unresolved.
func (c *programCluster) waitForUnresolvedKeys(expectedCount int) (keys map[string]string) {
	c.waitForCondition(fmt.Sprint(expectedCount, " requests are unresolved"), func() bool {
		keys = map[string]string{}
		for request, err := range c.client.ListUnresolvedRequests(c.ctx) {
			testkit.RequireNoError(c, err)
			keys[request.TransactionID] = request.Key
		}
		return len(keys) == expectedCount
	})
	return keys
}

func TestOperatorResolvesRequestsWithoutAUsableReply(t *testing.T) {
	t.Parallel()
	scripts := map[string][]http.HandlerFunc{
		"lost":       {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }},
		"job":        {newReply(202, `{"job":1}`, "Location", "/jobs/1")},
		"queued":     {newReply(202, `{"job":1,"state":"queued"}`)},
		"wrong type": {newReply(200, `{"price":"7"}`)},
		"wrong text": {newReply(200, "{\"price\":7,\"name\":\"M\xf6we\"}")},
		"null":       {newReply(200, `{"price":null}`)},
		"declined":   newReplies(502),
		"resent":     newReplies(503, 200),
	}
	service := newScriptedService(scripts)
	c := startFetchCluster(t, service, time.Minute)
	for id := range scripts {
		c.startAll(client.StartRequest{ID: id, Program: "call", Input: map[string]any{"Endpoint": "once", "ForbidsAbort": true}})
	}
	keys := c.waitForUnresolvedKeys(len(scripts))
	c.requireCommand(true, fmt.Sprintf(`{"transaction":"job","key":%q,"attempt":"`, keys["job"]), "tx", "requests")
	c.requireCommand(true, `","endpoint":"once","body":"job"`, "tx", "requests")
	c.requireCommand(true, "waits for 'reprise tx resolve': no final reply", "tx", "describe", "job")
	c.requireCommand(true, `field "price": it is missing`, "tx", "describe", "queued")
	c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "queued", "--reply", `{"price":6}`)
	c.checkFetchResult("queued", "price 6")

	c.requireCommand(false, "cannot decode the reply", "tx", "resolve", "lost", "--reply", `{"price":"8"}`)
	c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "lost", "--reply", `{"price":8}`)
	c.checkFetchResult("lost", "price 8")
	c.requireCommand(false, "is not open", "tx", "resolve", "lost", "--key", keys["lost"], "--failed")

	path, lines := filepath.Join(t.TempDir(), "answers.jsonl"), []string{"\uFEFF"}
	for id, answer := range map[string]string{
		"job": `"reply","reply":{"price":9}`, "wrong type": `"Unknown"`, "wrong text": `"failed"`,
		"declined": `"reply","status":402,"reply":{"error":"funds"}`, "resent": `"send"`, "null": `"unknown"`,
	} {
		lines = append(lines, fmt.Sprintf(`{"transaction":%q,"key":%q,"action":%s}`, id, keys[id], answer))
	}
	content := strings.Join(lines, "\r\n")
	testkit.RequireNoError(t, os.WriteFile(path, []byte(content+"\n"+`{"transaction":"lost","key":"k"}`), 0o600))
	c.requireCommand(false, "line 8", "tx", "resolve", "--file", path)
	testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	c.requireCommand(true, "Resolved 6 of 6", "tx", "resolve", "--file", path)
	for id, expected := range map[string]string{
		"job": "price 9", "wrong type": "outcome_unknown", "wrong text": "fetch_failed", "declined": "fetch_failed 402", "resent": "price 7",
		"null": "outcome_unknown",
	} {
		c.checkFetchResult(id, expected)
		if count := len(service.getRequestTimes(id)); count != len(scripts[id]) {
			t.Errorf("%s: the service got %d requests, expected %d", id, count, len(scripts[id]))
		}
	}
	c.waitForUnresolvedKeys(0)
	for id, action := range map[string]string{"job": "reply", "null": "unknown", "wrong text": "failed", "resent": "send"} {
		outcome, err := c.client.Wait(c.ctx, id)
		if list := outcome.Interventions; len(list) != 1 || list[0].Action != "resolve_"+action || list[0].IdempotencyKey != keys[id] {
			t.Errorf("%s has the interventions %+v and the error %v, expected one resolve_%s", id, list, err, action)
		}
	}

	executable, err := programbuild.Load(c.ctx, fetchProgramPath)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(path+".program", executable, 0o700))
	c.requireCommand(true, "", "export", "lost", "--output", path+".audit")
	requireCommand(t, false, "pass --hash", "verify", path+".audit", "--executable", path+".program")
	requireCommand(t, true, "given by an operator", "verify", path+".audit", "--executable", path+".program", "--unsigned", "once")
}
