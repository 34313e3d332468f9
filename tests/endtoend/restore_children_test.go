package endtoend

import (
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
	startChild := func(h *harness, child client.StartRequest) {
		offer := client.Message{
			ID: "offer", Name: "offers", Key: []string{"parent-" + child.ID},
			Payload: settlement.Deposit{Account: "a", Amount: 1},
		}
		for _, message := range []client.Message{offer, newProof(child)} {
			_, err := h.client.Send(h.ctx, message)
			h.requireNoError(err)
		}
		h.waitForStart(child.ID)
	}
	finishChild := func(h *harness, child client.StartRequest) {
		startChild(h, child)
		h.requireOutcome(child.ID, "")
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
		finishChild(source, newLoadContract(index))
	}
	source.cluster.Stop()

	h, _ := startRestoredCluster(t, directory, config)
	h.confirmAll()
	h.requireCommand(true, "running", "restore", "resume")
	for index := range childCount {
		child := newLoadContract(index)
		startChild(h, child)
		held := h.waitForHeldRequests(1)[0]
		h.requireNoError(h.client.Resolve(h.ctx, client.Resolution{TransactionID: child.ID, Key: held.Key, Action: client.ResolveUnknown}))
		h.requireOutcome(child.ID, settlement.CodeQuoteFailed)
	}
	h.releaseEndpoint(settlement.FuelPriceEndpoint)
	startParent(h, newLoadContract(childCount))
	finishChild(h, newLoadContract(childCount))
	if requestCount := feed.requestCount.Load(); requestCount != childCount+1 {
		t.Errorf("the endpoint has received %d requests, expected %d", requestCount, childCount+1)
	}
}
