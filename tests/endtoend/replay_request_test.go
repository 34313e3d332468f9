package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestDivergingLeaderSendsNoRequest(t *testing.T) {
	const expectedBody = `{"contract":"accepted","lane":"100"}`
	var requestCount atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		body, _ := io.ReadAll(request.Body)
		if string(body) != expectedBody {
			t.Errorf("the service received %s, expected %s", body, expectedBody)
		}
		fmt.Fprint(response, `{"price":1}`)
	}))
	defer service.Close()
	h := startCluster(t, localcluster.Config{
		GroupCount: 1, Settings: topology.Settings{AttestationTimeout: topology.Duration(time.Minute)},
		Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: {URL: service.URL}},
	})
	faulty, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	for i := range 3 {
		id := fmt.Sprint("refused-", i)
		h.startTransaction(id, "request-payout", newFaultyPayment(faulty, ""))
		message := h.requireOutcome(id, "replay_mismatch").ErrorMessage
		if !strings.Contains(message, settlement.FuelPriceEndpoint) {
			t.Errorf("%s: message %q does not name the endpoint %q", id, message, settlement.FuelPriceEndpoint)
		}
	}
	h.waitUntil("another replica leads", func() bool {
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		return err == nil && leader != faulty
	})
	h.startTransaction("accepted", "request-payout", newFaultyPayment(faulty, ""))
	h.requireOutcome("accepted", "")
	if count := requestCount.Load(); count != 1 {
		t.Errorf("the service received %d requests, expected 1", count)
	}
}
