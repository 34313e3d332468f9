package endtoend

import (
	"net/http"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
)

func TestInterruptedResumeStartsTheTimersOfAllGroups(t *testing.T) {
	t.Parallel()
	config := startCountedFeed(t).newConfig(2)
	h, _ := startRestoredCluster(t, createContractBackup(t, config, newLoadContract(0)), config)
	h.requireCommand(true, "timers_held", "restore", "resume", "--source-stopped", "--hold-timers",
		"--idempotent-requests=hold", "--non-idempotent-requests=send")

	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	service := reprisev1connect.NewBackupServiceClient(http.DefaultClient, h.cluster.GetBaseURL(leader))
	_, err = service.ResumeRestore(h.ctx, &reprisev1.ResumeRestoreRequest{RepeatRequests: true})
	h.requireNoError(err)

	var statuses []*reprisev1.RestoreStatus
	h.waitUntil("the timers of group 1 run", func() bool {
		statuses, err = h.client.GetRestoreStatus(h.ctx)
		return err == nil && !statuses[1].HoldsTimers
	})
	if status := statuses[1]; !status.RepeatsRequests || status.EndpointPolicies[0].Policy != reprisev1.UncertainKeyPolicy_UNCERTAIN_KEY_POLICY_HOLD {
		t.Errorf("group 1 has the status %v, expected unchanged decisions", status)
	}
}
