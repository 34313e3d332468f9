package endtoend

import "testing"

// The source cluster may have sent any request under another key, so the procedure of docs/backup.md sends none before
// the operator has cancelled the transactions that the service has processed.
func TestRestoreSendsNoRequestWithoutADecision(t *testing.T) {
	t.Parallel()
	feed := startCountedFeed(t)
	config, directory := feed.newConfig(1), t.TempDir()
	source := startCluster(t, config)
	for _, account := range listLoadAccounts() {
		source.depositFunds(account, loadDeposit)
	}
	processed, unprocessed := newLoadContract(0), newLoadContract(1)
	source.startTransaction(processed.ID, processed.Program, processed.Input)
	source.startTransaction(unprocessed.ID, unprocessed.Program, unprocessed.Input)
	source.requireCommand(true, "Created backup", "backup", "create", directory)
	source.cluster.Stop()

	h, c := startRestoredCluster(t, directory, config)
	c.sendAll(newProof(processed), newProof(unprocessed))
	h.requireCommand(false, "pass --idempotent-requests=hold", "restore", "resume", "--source-stopped", "--hold-timers")
	h.requireCommand(true, "fuel-price=hold", "restore", "resume", "--source-stopped", "--hold-timers", "--idempotent-requests=hold")
	h.waitUntil("two requests are held", func() bool {
		statuses, err := h.client.GetRestoreStatus(h.ctx)
		return err == nil && statuses[0].HeldRequestCount == 2
	})
	h.requireCommand(false, "--abort-overdue", "restore", "resume", "--source-stopped", "--uncertain-keys=hold")
	h.requireCommand(true, "", "tx", "cancel", processed.ID)
	h.requireCommand(true, "Held requests: 1.", "restore", "status")
	h.requireCommand(true, `"held_request_count": 0`, "restore", "resume", "--source-stopped", "--hold-timers",
		"--endpoint-requests=fuel-price=send", "--json")
	h.requireOutcome(unprocessed.ID, "")
	if requestCount := feed.requestCount.Load(); requestCount != 1 {
		t.Errorf("the service has received %d requests, expected 1", requestCount)
	}
}
