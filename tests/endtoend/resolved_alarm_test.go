package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestAlarmEndsWithTheResolution(t *testing.T) {
	t.Parallel()
	bank := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(bank.Close)
	h := startCluster(t, localcluster.Config{Endpoints: newFeedEndpoints(topology.Endpoint{URL: bank.URL, ReadOnly: new(false)})})
	h.depositFunds("alice", 1000)
	for number := range 5 {
		id := fmt.Sprint("payout-", number)
		h.startTransaction(id, "request-payout", payment{From: "alice", Amount: 5})
		h.waitForProblem("has the alarm unresolved_request")
		h.requireCommand(true, "Resolved 1 of 1", "tx", "resolve", id, "--reply", `{"price":1}`)
		status, err := h.client.GetClusterStatus(h.ctx, h.cluster.GetClientAddresses()[0])
		h.requireNoError(err)
		if problems := fmt.Sprint(status.Groups[0].Problems); strings.Contains(problems, "unresolved_request") {
			t.Fatalf("after the resolution of %s the problems are %s", id, problems)
		}
		h.requireOutcome(id, "")
	}
}
