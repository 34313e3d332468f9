package endtoend

import (
	"errors"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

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

// createContractBackup returns the directory of a backup in which contract waits for its proof.
func createContractBackup(t *testing.T, config localcluster.Config, contract client.StartRequest) string {
	source, directory := startCluster(t, config), t.TempDir()
	source.depositFunds(listLoadAccounts()[0], loadDeposit)
	source.startTransaction(contract.ID, contract.Program, contract.Input)
	source.requireCommand(true, "Created backup", "backup", "create", directory)
	source.cluster.Stop()
	return directory
}

func TestRestoreDoesNotImplySend(t *testing.T) {
	t.Parallel()
	contract := newLoadContract(0)
	directory := createContractBackup(t, startCountedFeed(t).newConfig(1), contract)

	t.Run("client", func(t *testing.T) {
		h, c := startRestoredCluster(t, directory, startCountedFeed(t).newConfig(1))
		c.sendAll(newProof(contract))
		request := &reprisev1.ResumeRestoreRequest{HoldTimers: true}
		if err := h.client.ResumeRestore(h.ctx, request); !errors.Is(err, client.ErrFailedPrecondition) {
			t.Fatalf("ResumeRestore without a policy returns %v, expected ErrFailedPrecondition", err)
		}
		request.SendIdempotentRequests = true
		h.requireNoError(h.client.ResumeRestore(h.ctx, request))
		h.requireOutcome(contract.ID, "")
		h.requireNoError(h.client.ResumeRestore(h.ctx, &reprisev1.ResumeRestoreRequest{}))
	})
	t.Run("added endpoint after send", func(t *testing.T) {
		h, c := startRestoredCluster(t, directory, localcluster.Config{})
		h.requireCommand(true, missingEndpointWarning, "restore", "resume", "--source-stopped", "--idempotent-requests=send")
		c.sendAll(newProof(contract))
		h.waitForProblem("has the alarm endpoint_missing")
		h.reloadEndpoints(newFeedEndpoints(startQuoteFeed(t)))
		h.requireOutcome(contract.ID, "")
	})
	for _, isIdempotent := range []bool{true, false} {
		t.Run(fmt.Sprint("added endpoint, idempotent=", isIdempotent), func(t *testing.T) {
			feed := startCountedFeed(t)
			feed.endpoint.Idempotent = isIdempotent
			h, c := startRestoredCluster(t, directory, localcluster.Config{
				GroupCount: 1, Endpoints: map[string]topology.Endpoint{"other": startQuoteFeed(t)},
			})
			c.sendAll(newProof(contract))
			h.requireCommand(true, "timers_held", "restore", "resume", "--source-stopped", "--hold-timers",
				"--idempotent-requests=hold", "--non-idempotent-requests=send")
			h.reloadEndpoints(feed.newConfig(1).Endpoints)
			if isIdempotent {
				h.waitUntil("the request is held or sent", func() bool {
					statuses, err := h.client.GetRestoreStatus(h.ctx)
					return err == nil && statuses[0].HeldRequestCount == 1 || feed.requestCount.Load() > 0
				})
				if requestCount := feed.requestCount.Load(); requestCount != 0 {
					t.Fatalf("the service has received %d requests without a decision, expected 0", requestCount)
				}
				h.requireCommand(true, "fuel-price=send", "restore", "resume", "--source-stopped", "--hold-timers", "--endpoint-requests=fuel-price=send")
			}
			h.requireOutcome(contract.ID, "")
		})
	}
}
