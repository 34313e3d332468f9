package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// startEarlierSDKCluster deploys testdata/earlier with the SDK of release. scripts has the replies by transaction ID.
func startEarlierSDKCluster(t *testing.T, release previousrelease.Release, scripts map[string][]http.HandlerFunc) *programCluster {
	server := httptest.NewServer(newScriptedService(scripts))
	t.Cleanup(server.Close)
	c := startProgramCluster(t, fetchProgramPath, localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		"bank": {URL: server.URL}, "notifications": {URL: server.URL}, "quotes": {URL: server.URL, Idempotent: true, ReadOnly: new(true)},
	}})
	executable, err := os.ReadFile(buildReleasePackage(t, release, "tests/endtoend/testdata/earlier"))
	testkit.RequireNoError(t, err)
	_, err = c.client.Deploy(c.ctx, executable)
	testkit.RequireNoError(t, err)
	return c
}

// waitForEndOrHold returns the transaction once it has ended, is held, or has an unresolved request.
func (c *programCluster) waitForEndOrHold(id string) (transaction client.Transaction) {
	c.waitForCondition(id+" has ended or is held", func() bool {
		transactions, err := c.client.Lookup(c.ctx, id)
		testkit.RequireNoError(c, err)
		transaction = transactions[0]
		for request, err := range c.client.ListUnresolvedRequests(c.ctx) {
			testkit.RequireNoError(c, err)
			if request.TransactionID == id {
				return true
			}
		}
		return transaction.Status != client.StatusOpen || transaction.Held
	})
	return transaction
}

func (c *programCluster) requireHold(id, program string, input any) {
	c.Helper()
	c.startAll(client.StartRequest{ID: id, Program: program, Input: input})
	if transaction := c.waitForEndOrHold(id); transaction.Status != client.StatusOpen {
		c.Fatalf("%s has ended with the code %q and the result %s, expected a hold", id, transaction.ErrorCode, transaction.Result)
	}
}

func TestEarlierSDKIsHeldAfterAPayment(t *testing.T) {
	t.Parallel()
	for version, release := range map[int]previousrelease.Release{2: previousrelease.Version2, 4: previousrelease.Version4} {
		t.Run(fmt.Sprint("format", version), func(t *testing.T) {
			t.Parallel()
			scripts := map[string][]http.HandlerFunc{"lost": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }}}
			for _, id := range []string{"fill", "panic", "overflow", "error", "read-only"} {
				scripts[id] = newReplies(http.StatusOK)
			}
			c := startEarlierSDKCluster(t, release, scripts)
			c.runTransaction("fill", "pay", "overflow", "")
			c.runTransaction("error", "pay", "error", "refused")
			c.runTransaction("read-only", "quote", "panic", abortcode.Panic)
			for _, id := range []string{"panic", "overflow", "lost"} {
				c.requireHold(id, "pay", id)
			}
			c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", "lost", "--reply", `{"price":8}`)
			c.checkFetchResult("lost", "price 8")
			c.requireCommand(false, "failed_precondition", "tx", "cancel", "panic")
			c.requireCommand(true, "", "tx", "terminate", "panic")
			if terminated := c.waitForEndOrHold("panic"); terminated.ErrorCode != abortcode.Terminated || len(terminated.SentRequests) != 1 {
				t.Errorf("the outcome is %+v, expected a termination that lists the payment", terminated)
			}
		})
	}
}

func TestEarlierSDKTakesNoJobOrNullAsAPrice(t *testing.T) {
	t.Parallel()
	for version, release := range map[int]previousrelease.Release{3: previousrelease.Version3, 4: previousrelease.Version4} {
		t.Run(fmt.Sprint("format", version), func(t *testing.T) {
			t.Parallel()
			job, null := newReply(http.StatusAccepted, `{"job":1}`), newReply(http.StatusOK, `{"Price":null}`)
			c := startEarlierSDKCluster(t, release, map[string][]http.HandlerFunc{
				"job": {job}, "null": {null}, "wrong type": {newReply(http.StatusOK, `{"price":"7"}`)}, "notification": {job},
				"complete": {newReply(http.StatusAccepted, `{"price":0,"other":null}`)}, "optional": {newReply(http.StatusOK, `{"price":7,"discount":null}`)},
				"repeated quote": {job, newReply(http.StatusOK, `{"price":7}`)}, "null quote": {null},
				"nested job":  {newReply(http.StatusAccepted, `{"price":7,"tax":{"job":1}}`)},
				"nested null": {newReply(http.StatusOK, `{"price":7,"tax":{"amount":null},"other":1e999}`)},
			})
			for _, id := range []string{"job", "null", "wrong type", "nested job", "nested null"} {
				c.requireHold(id, "pay", "")
				c.requireCommand(false, "cannot decode the reply", "tx", "resolve", id, "--reply", `{"price":null}`)
				c.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", id, "--reply", `{"price":8}`)
				c.checkFetchResult(id, "price 8")
			}
			c.runTransaction("null quote", "quote", "", "undecodable_reply")
			for _, test := range [][3]string{
				{"complete", "pay", "price 0"}, {"optional", "pay", "price 7"}, {"repeated quote", "quote", "price 7"}, {"notification", "notify", "sent"},
			} {
				c.startAll(client.StartRequest{ID: test[0], Program: test[1], Input: ""})
				c.checkFetchResult(test[0], test[2])
			}
		})
	}
}

// Worker protocol 1 reports no decoded values.
func TestKnownIssueFirstSDKTakesAJobAsThePriceZero(t *testing.T) {
	t.Parallel()
	c := startEarlierSDKCluster(t, previousrelease.Version2, map[string][]http.HandlerFunc{"job": {newReply(http.StatusAccepted, `{"job":1}`)}})
	c.startAll(client.StartRequest{ID: "job", Program: "pay", Input: ""})
	var violation error
	if c.waitForEndOrHold("job").Status != client.StatusOpen {
		c.checkFetchResult("job", "price 0")
		violation = fmt.Errorf("the program has taken the status %d as the price 0", http.StatusAccepted)
	}
	testkit.ExpectFailure(t, violation)
}
