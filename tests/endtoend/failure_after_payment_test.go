package endtoend

import (
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestOnlyAReturnedErrorAbortsAfterAPayment(t *testing.T) {
	t.Parallel()
	bank := httptest.NewServer(newReply(200, "{}"))
	t.Cleanup(bank.Close)
	first := buildTestProgram(t, "stages", "")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: bank.URL}}})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	heldIDs := []string{"invalid-result", "unknown-stage", "deadlock", "empty-key"}
	c.runTransaction("payer", "deposit", len(heldIDs), "")
	c.runTransaction("own-error", "pay", false, abortcode.InvalidArgument)
	c.runTransaction("allowed-abort", "pay", true, abortcode.InvalidArgument)
	for _, id := range heldIDs {
		h.startTransaction(id, "pay", false)
		h.waitUntil(id+" is held", func() bool {
			found, err := c.client.Lookup(c.ctx, id)
			if err == nil && found[0].Status != client.StatusOpen {
				t.Fatalf("%s has ended with %q after its payment, expected a hold", id, found[0].ErrorCode)
			}
			return err == nil && found[0].Held
		})
	}
	c.runTransaction("competitor", "pay", false, abortcode.InsufficientFunds)

	h.requireCommand(true, "Not migrated: 0", "deploy", selectProgram(t, first, "second").path, "--migrate")
	for _, id := range heldIDs {
		h.requireOutcome(id, "")
	}
	c.requireAccounts([]string{"payer"}, 0)
}
