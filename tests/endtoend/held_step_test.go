package endtoend

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestStepWithAnInvalidWaitSendsNoPayment(t *testing.T) {
	t.Parallel()
	bank := newScriptedService(map[string][]http.HandlerFunc{"held": newReplies(http.StatusOK)})
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	c := startProgramCluster(t, "./testdata/aborts", localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: server.URL}}})
	c.requireHold("held", "pay-beside-wait", time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC))
	c.requireCommand(true, "Migrated: 1", "deploy", "./testdata/aborts", "--migrate")
	c.waitForEndOrHold("held")
	c.requireCommand(true, "", "tx", "terminate", "held")
	terminated := c.waitForEndOrHold("held")
	c.requireCode(terminated, abortcode.Terminated)
	if count := len(bank.getRequestTimes("held")); count != 1 || len(terminated.SentRequests) != 1 {
		t.Errorf("the bank has %d requests and the outcome lists %v, expected only the first payment", count, terminated.SentRequests)
	}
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
