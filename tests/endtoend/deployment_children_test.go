package endtoend

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
)

// findParentID returns the ID of a parent in group 0 whose invoice has the home childGroup.
func findParentID(prefix string, childGroup int) string {
	for index := 0; ; index++ {
		if id := fmt.Sprint(prefix, index); keyspace.GetHome(id, 2) == 0 && keyspace.GetHome("invoice-"+id, 2) == childGroup {
			return id
		}
	}
}

func TestRollbackAbortsNoParent(t *testing.T) {
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	h, _ := startVersionedCluster(t, first)
	h.requireCommand(true, second.id, "deploy", second.path)
	local, remote, late := findParentID("local", 0), findParentID("remote", 1), findParentID("late", 1)
	for _, id := range []string{local, remote, late} {
		h.startTransaction(id, "parent", "")
	}
	h.startTransaction("invalid", "parent", "-invalid")
	h.requireCommand(true, "Activated deployment "+first.id, "deployment", "rollback")
	for _, id := range []string{local, remote} {
		h.requireNoError(h.sendApproval(id, ""))
		h.requireVersion(id, "2")
		h.waitForChild("invoice-" + id)
	}
	h.requireNoError(h.sendApproval("invalid", ""))
	h.requireOutcome("invalid", abortcode.InvalidArgument)

	admin := reprisev1connect.NewAdminServiceClient(http.DefaultClient, "http://"+h.cluster.GetClientAddresses()[0])
	removeFromChildGroup := func() {
		h.waitUntil("group 1 has removed the deployment", func() bool {
			_, err := admin.ChangeDeployment(h.ctx, &reprisev1.ChangeDeploymentRequest{Id: second.id, Action: deploy.Remove, Group: new(uint32(1))})
			return err == nil
		})
	}
	// A group that stores a paused deployment again pauses it too.
	removeFromChildGroup()
	h.requireCommand(true, "Paused", "deployment", "pause", second.id)
	h.requireCommand(true, "Would migrate", "deploy", second.path, "--migrate", "--dry-run")
	h.requireDeployment(second, "paused, 1 open, 0 held")
	h.requireCommand(true, "Resumed", "deployment", "resume", second.id)

	// A parent waits while the child's group lacks its deployment.
	removeFromChildGroup()
	h.requireNoError(h.sendApproval(late, ""))
	h.requireCommand(false, "", "tx", "wait", late, "--timeout=1s")
	h.requireCommand(true, "Would migrate", "deploy", second.path, "--migrate", "--dry-run")
	h.requireVersion(late, "2")
	h.waitForChild("invoice-" + late)
}

func (h *harness) waitForChild(id string) {
	h.Helper()
	h.waitUntil("the child has started", func() bool {
		transaction, err := h.client.Wait(h.ctx, id)
		return err == nil && transaction.Timestamp != 0
	})
	h.requireVersion(id, "2")
}
