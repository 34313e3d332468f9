package endtoend

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/localcluster"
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
