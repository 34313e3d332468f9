package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func startGroupWithDeployment(t *testing.T) (*harness, []platform.NodeID) {
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	nodes := h.cluster.GetTopology().ListNodeIDs()
	h.waitUntil("all nodes have the deployment", func() bool {
		paths, _ := filepath.Glob(filepath.Join(filepath.Dir(h.cluster.GetTopologyPath()), "node-*", "data", "executables", strings.Repeat("?", 64)))
		return len(paths) == len(nodes)
	})
	return h, nodes
}

func (h *harness) changeNodes(change func(platform.NodeID) error, nodes []platform.NodeID) {
	for _, node := range nodes {
		h.requireNoError(change(node))
	}
}

// saveNodeImage returns a function that restores the directory of the stopped node, with its marker.
func (h *harness) saveNodeImage(node platform.NodeID) (restoreImage func()) {
	nodeDirectory, imageDirectory := filepath.Dir(h.cluster.GetPaths(node).DataDirectory), h.TempDir()
	h.requireNoError(os.CopyFS(imageDirectory, os.DirFS(nodeDirectory)))
	return func() {
		h.requireNoError(os.RemoveAll(nodeDirectory))
		h.requireNoError(os.Rename(imageDirectory, nodeDirectory))
	}
}

// The third copy of some commits returns to an earlier state with its marker, as a restored virtual machine does.
func TestNodeWithCommitsThatItsGroupHasLostKeepsThemAndReportsIt(t *testing.T) {
	t.Parallel()
	h, nodes := startGroupWithDeployment(t)
	// The image has the term of the lost commits. So the group keeps its majority throughout, and begins again if its leader changes all the same.
	var holder platform.NodeID
	var others []platform.NodeID
	var restoreImage func()
	for round, hasSameTerm := 0, false; !hasSameTerm; round++ {
		h.requireNoError(h.cluster.Recover())
		h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
		before := h.waitForLeaderReport(nodes[0], func(*reprisev1.GroupReport) bool { return true })
		holder = nodes[*before.LeaderSlot]
		// The node that stays down is never the first one, which waitForStatusFailure asks.
		others = slices.DeleteFunc(slices.Clone(nodes), func(node platform.NodeID) bool { return node == holder })[:platform.Majority]
		restored := others[0]
		h.requireNoError(h.cluster.Kill(restored))
		restoreImage = h.saveNodeImage(restored)
		h.requireNoError(h.cluster.Restart(restored))
		h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, restored, false))
		h.changeNodes(h.cluster.Kill, others[1:])
		for index := range 3 {
			h.depositFunds(fmt.Sprint("account-", round, "-", index), 100)
		}
		hasSameTerm = hasSameLeader(before, h.waitForLeaderReport(holder, func(*reprisev1.GroupReport) bool { return true }))
	}
	h.changeNodes(h.cluster.Kill, nodes)
	restoreImage()

	h.changeNodes(h.cluster.Restart, others)
	_, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.checkHolderReportsLoss(holder)
}

func (h *harness) checkHolderReportsLoss(holder platform.NodeID) {
	h.requireNoError(h.cluster.Restart(holder))
	h.waitForStatusFailure("the group has lost commits")
	if _, err := os.Stat(filepath.Join(h.cluster.GetPaths(holder).DataDirectory, "damaged")); err == nil {
		h.Error("the node has quarantined its data")
	}
}

// The image precedes the election of the lost commits' leader, so the others elect another leader in the same term.
func TestNodeReportsLostCommitsWhoseTermIsReused(t *testing.T) {
	t.Parallel()
	h, nodes := startGroupWithDeployment(t)
	restored, holder := nodes[2], nodes[4]
	h.changeNodes(h.cluster.Kill, nodes)
	restoreImage := h.saveNodeImage(restored)
	h.changeNodes(h.cluster.Restart, nodes[2:])
	for index := range 3 {
		h.depositFunds(fmt.Sprint("lost-", index), 100)
	}
	h.changeNodes(h.cluster.Kill, nodes[2:])
	restoreImage()

	h.changeNodes(h.cluster.Restart, nodes[:3])
	// The new log must be the longer one. Otherwise its next term could show the loss.
	for index := range 20 {
		h.depositFunds(fmt.Sprint("kept-", index), 100)
	}
	h.checkHolderReportsLoss(holder)
}
