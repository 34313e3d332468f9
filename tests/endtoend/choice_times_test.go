package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestTimelineHasTheTimesAndAttemptsOfChoices(t *testing.T) {
	t.Parallel()
	const failureCount = 3
	var requestCount atomic.Int64
	feed := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= failureCount {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(response, `{"price":2}`)
	}))
	defer feed.Close()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		settlement.FuelPriceEndpoint: {URL: feed.URL, ReadOnly: new(true)},
	}})
	h.depositFunds("shipper", 1000)
	h.startTransactionWithDeadline("contract", settlement.SettleProgram, settlement.Contract{Shipper: "shipper", Carrier: "carrier", Base: 100, FuelLitres: 10, Escrow: 300})
	reservedTime := h.waitForDescription("contract", "proofs").Choices[0].TimeMicros

	// The next leader has the time of the reservation.
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Kill(leader))
	suspendedTime := h.waitForDescription("contract", "proofs").ObservationTimeMicros
	h.requireOutput(0, []string{"tx", "send", "proofs", "contract", "--id=proof", "--sender=carrier"})
	h.requireOutcome("contract", "")

	description, err := h.client.DescribeTransaction(h.ctx, "contract")
	h.requireNoError(err)
	reservation, proof, quote := description.Choices[0], description.Choices[1], description.Choices[2]
	times := []int64{description.Summary.StartTimeMicros, reservation.TimeMicros, suspendedTime, proof.TimeMicros, quote.TimeMicros, description.Summary.EndTimeMicros}
	if !slices.IsSorted(times) || reservation.TimeMicros != reservedTime || quote.TimeMicros == proof.TimeMicros {
		t.Errorf("the start, reservation, suspension, proof, quote and commit have the times %v, expected ascending ones and the reservation at %d", times, reservedTime)
	}
	if quote.FailedAttemptCount != failureCount || quote.LastFailureHttpStatus != http.StatusServiceUnavailable {
		t.Errorf("the quote is %v, expected %d failed attempts with the status 503", quote, failureCount)
	}
	h.requireDescription("contract", programtext.FormatTime(proof.TimeMicros)+"  operation 1 (select)",
		fmt.Sprintf("; earlier attempts that failed: %d, the last with HTTP status 503", failureCount))
}
