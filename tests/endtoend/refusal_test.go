package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// startWithinOpenLimit repeats a start that fails for any other cause than the number of open transactions.
func (h *harness) startWithinOpenLimit(id, program, input string) {
	h.Helper()
	body := fmt.Sprintf(`{"id": %q, "program": %q, "input": %s}`, id, program, input)
	// An earlier attempt may have opened the transaction itself.
	isFirstAttempt := true
	h.waitUntil("the start of "+id+" is accepted", func() bool {
		response, err := http.Post("http://"+h.cluster.GetClientAddresses()[0]+"/reprise.v1.RepriseService/Start", "application/json", strings.NewReader(body))
		h.requireNoError(err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		h.requireNoError(err)
		if isFirstAttempt && strings.Contains(string(answer), "open transactions") || response.StatusCode == http.StatusBadRequest {
			h.Fatalf("the start of %s is refused: %s", id, answer)
		}
		isFirstAttempt = false
		return response.StatusCode == http.StatusOK
	})
}

func TestRefusalEndsWithItsCause(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1, Settings: topology.Settings{MaxOpenTransactions: 1}})
	const input = `{"account": "alice", "amount": 1}`
	// Each start reaches the limit, first as an unanswered write and then as an open transaction.
	for number := range 30 {
		id := fmt.Sprint("deposit-", number)
		h.startWithinOpenLimit(id, settlement.DepositProgram, input)
		h.requireOutcome(id, "")
	}
	for range 200 {
		h.startWithinOpenLimit("deposit-0", settlement.DepositProgram, input)
	}
}
