package endtoend

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestHoldOfAMissingEndpointCanBeRemoved(t *testing.T) {
	t.Parallel()
	directory := createContractBackup(t, startCountedFeed(t).newConfig(1), newLoadContract(0))
	h, _ := startRestoredCluster(t, directory, localcluster.Config{})
	h.requireCommand(true, "fuel-price=hold", "restore", "resume", "--source-stopped", "--hold-timers")
	testkit.RequireNoError(t, h.client.ResumeRestore(h.ctx, &reprisev1.ResumeRestoreRequest{
		HoldTimers:       true,
		EndpointPolicies: []*reprisev1.EndpointPolicy{{Endpoint: "fuel-price", Policy: reprisev1.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_SEND}},
	}))
	h.requireCommand(true, "fuel-price=send", "restore", "status")
}
