package endtoend

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

func TestChildOfARestoredParentDoesNotRepeatARequest(t *testing.T) {
	t.Parallel()
	feed := startCountedFeed(t)
	feed.endpoint.Idempotent = false
	config, directory := feed.newConfig(2), t.TempDir()
	startParent := func(h *harness, child client.StartRequest) {
		h.startTransaction("parent-"+child.ID, "defer", map[string]any{"ID": child.ID, "Input": child.Input})
	}
	finishChild := func(h *harness, child client.StartRequest, expectedCode string) client.Transaction {
		offer := client.Message{
			ID: "offer", Name: "offers", Key: []string{"parent-" + child.ID},
			Payload: settlement.Deposit{Account: "a", Amount: 1},
		}
		for _, message := range []client.Message{offer, newProof(child)} {
			_, err := h.client.Send(h.ctx, message)
			h.requireNoError(err)
		}
		h.waitForStart(child.ID)
		return h.requireOutcome(child.ID, expectedCode)
	}
	// Several pairs cover a child in its parent's group and one in the other.
	const childCount = 8
	source := startParentCluster(t, config)
	for _, account := range listLoadAccounts() {
		source.depositFunds(account, loadDeposit)
	}
	for index := range childCount {
		startParent(source, newLoadContract(index))
	}
	source.requireCommand(true, "Created backup", "backup", "create", directory)
	for index := range childCount {
		finishChild(source, newLoadContract(index), "")
	}
	source.cluster.Stop()

	h, _ := startRestoredCluster(t, directory, config)
	h.requireCommand(true, "running", "restore", "resume", "--source-stopped", "--abort-overdue", "--non-idempotent-requests=unknown")
	for index := range childCount {
		outcome := finishChild(h, newLoadContract(index), settlement.CodeQuoteFailed)
		if !strings.Contains(outcome.ErrorMessage, "restored from a backup") {
			t.Errorf("%s ends with %q, expected an unknown outcome", outcome.ID, outcome.ErrorMessage)
		}
	}
	startParent(h, newLoadContract(childCount))
	finishChild(h, newLoadContract(childCount), "")
	if requestCount := feed.requestCount.Load(); requestCount != childCount+1 {
		t.Errorf("the endpoint has received %d requests, expected %d", requestCount, childCount+1)
	}
}
