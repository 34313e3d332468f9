package endtoend

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc/deploy"
	"github.com/gendry-freight/reprise/internal/topology"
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
	t.Parallel()
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	h, _ := startVersionedCluster(t, first)
	h.requireCommand(true, second.id, "deploy", second.path)
	local, remote, late := findParentID("local", 0), findParentID("remote", 1), findParentID("late", 1)
	unavailable := findParentID("unavailable", 1)
	for _, id := range []string{local, remote, late, unavailable} {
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

	// A group that stores a paused deployment again pauses it too.
	h.requireCommand(true, "Paused", "deployment", "pause", second.id)
	h.removeFromChildGroup(second.id)
	h.requireCommand(true, "Would migrate", "deploy", second.path, "--migrate", "--dry-run")
	h.requireDeployment(second, "paused, 2 open, 0 held")
	h.requireCommand(true, "Resumed", "deployment", "resume", second.id)

	// Nodes of the previous release remove a deployment although another group uses it. The child's group copies it.
	h.removeFromChildGroup(second.id)
	h.requireNoError(h.cluster.Terminate(platform.NodeID{Group: 0, Slot: 0})) // The first source of the copy.
	h.requireNoError(h.sendApproval(unavailable, ""))
	h.requireVersion(unavailable, "2")
	h.waitForChild("invoice-" + unavailable)
	h.requireNoError(h.sendApproval(late, ""))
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

func (h *harness) removeFromChildGroup(id string) {
	h.Helper()
	admin := reprisev1connect.NewAdminServiceClient(http.DefaultClient, "http://"+h.cluster.GetClientAddresses()[0])
	h.waitUntil("group 1 has removed the deployment", func() bool {
		_, err := admin.ChangeDeployment(h.ctx, &reprisev1.ChangeDeploymentRequest{Id: id, Action: deploy.Remove, Group: new(uint32(1))})
		return err == nil
	})
}

func TestDeploymentIsRetainedWhileAnotherGroupUsesIt(t *testing.T) {
	t.Parallel()
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	settings := topology.Settings{Retention: topology.Duration(time.Second)}
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 2, Settings: settings})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	parent := findParentID("parent", 1)
	h.startTransaction(parent, "parent", "")
	content, err := os.ReadFile(second.path)
	h.requireNoError(err)
	// After five releases, the first of them has expired too. Each appended byte gives another ID.
	for range 5 {
		h.requireCommand(true, fmt.Sprintf("%x", sha256.Sum256(content)), "deploy", second.path)
		content = append(content, 0)
		h.requireNoError(os.WriteFile(second.path, content, 0o700))
	}
	h.waitUntil("the unused release is removed", func() bool { return h.countExecutables(second) == 0 })
	if copyCount := h.countExecutables(first); copyCount != 2*platform.GroupSize {
		t.Errorf("%d nodes store the parent's release, expected all", copyCount)
	}
	h.requireNoError(h.sendApproval(parent, ""))
	h.requireOutcome(parent, "")
	h.waitUntil("the parent's release is removed", func() bool { return h.countExecutables(first) == 0 })
	h.requireOutcome("invoice-"+parent, "")
}
