package endtoend

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestPatchAndFollowUpSurviveAMigrationAndAFailover(t *testing.T) {
	t.Parallel()
	first := buildTestProgram(t, "voyages", "")
	patched, unguarded := selectProgram(t, first, "patched"), selectProgram(t, first, "unguarded")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 1})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	sendApproval := func(id, event string) {
		c.sendAll(client.Message{ID: event, Name: "approvals", Key: []string{id, event}})
	}
	waitForApproval := func(id, event string) {
		h.waitUntil(id+" waits for its "+event, func() bool {
			return strings.Contains(requireCommand(t, true, "", "tx", "describe", id, "--address="+strings.Join(c.nodes.GetClientAddresses(), ",")), event)
		})
	}
	h.startTransaction("before", "sail", nil)
	h.startTransaction("after", "sail", nil)
	h.startTransaction("staged", "book", nil)
	h.startTransaction("terminated", "book", nil)
	for _, id := range []string{"after", "staged", "terminated"} {
		sendApproval(id, "departure")
		waitForApproval(id, "arrival")
	}
	h.requireCommand(false, "Would not migrate: 3", "deploy", unguarded.path, "--migrate", "--dry-run")
	h.requireCommand(true, "Migrated: 4", "deploy", patched.path, "--migrate")
	c.killLeader(0)
	h.startTransaction("new", "sail", nil)
	sendApproval("before", "departure")
	sendApproval("new", "departure")
	waitForApproval("before", "arrival")
	waitForApproval("new", "arrival")
	h.requireCommand(false, "Would not migrate: 2", "deployment", "migrate", first.id, "--dry-run")
	for id, expected := range map[string]string{"before": "true", "new": "true", "after": "false", "staged": "false"} {
		sendApproval(id, "arrival")
		if actual := h.requireOutcome(id, "").Result.String(); actual != expected {
			t.Errorf("%s has run the hotfix: %s, expected %s", id, actual, expected)
		}
	}
	h.requireCommand(true, "refund", "tx", "describe", "terminated")
	h.requireCommand(true, "", "tx", "terminate", "terminated")
	if stage := h.requireOutcome(h.requireOutcome("terminated", abortcode.Terminated).FollowUpID, "").Result.String(); stage != "2" {
		t.Errorf("the follow-up reports the stage %s, expected 2", stage)
	}
	for _, id := range []string{"before", "after"} {
		exportPath := filepath.Join(t.TempDir(), "export")
		h.requireCommand(true, "", "export", id, "--output", exportPath)
		requireCommand(t, true, "is verified", "verify", exportPath, "--executable", patched.path)
	}
}
