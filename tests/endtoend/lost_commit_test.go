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

// The third copy of some commits returns to an earlier state with its marker, as a restored virtual machine does.
func TestNodeWithCommitsThatItsGroupHasLostKeepsThemAndReportsIt(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	nodes := h.cluster.GetTopology().ListNodeIDs()
	changeNodes := func(change func(platform.NodeID) error, nodes []platform.NodeID) {
		for _, node := range nodes {
			h.requireNoError(change(node))
		}
	}
	h.waitUntil("all nodes have the deployment", func() bool {
		paths, _ := filepath.Glob(filepath.Join(filepath.Dir(h.cluster.GetTopologyPath()), "node-*", "data", "executables", strings.Repeat("?", 64)))
		return len(paths) == len(nodes)
	})
	// The image must have the term of the lost commits. Otherwise the others reuse that term, and only the state hashes
	// show the loss. So the group keeps its majority throughout, and begins again if its leader changes all the same.
	var holder platform.NodeID
	var others []platform.NodeID
	var nodeDirectory, imageDirectory string
	for round, hasSameTerm := 0, false; !hasSameTerm; round++ {
		h.requireNoError(h.cluster.Recover())
		h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
		before := h.waitForLeaderReport(nodes[0], func(*reprisev1.GroupReport) bool { return true })
		holder = nodes[*before.LeaderSlot]
		// The node that stays down is never the first one, which waitForStatusFailure asks.
		others = slices.DeleteFunc(slices.Clone(nodes), func(node platform.NodeID) bool { return node == holder })[:platform.Majority]
		restored := others[0]
		h.requireNoError(h.cluster.Kill(restored))
		nodeDirectory, imageDirectory = filepath.Dir(h.cluster.GetPaths(restored).DataDirectory), t.TempDir()
		h.requireNoError(os.CopyFS(imageDirectory, os.DirFS(nodeDirectory)))
		h.requireNoError(h.cluster.Restart(restored))
		h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, restored, false))
		changeNodes(h.cluster.Kill, others[1:])
		for index := range 3 {
			h.depositFunds(fmt.Sprint("account-", round, "-", index), 100)
		}
		hasSameTerm = hasSameLeader(before, h.waitForLeaderReport(holder, func(*reprisev1.GroupReport) bool { return true }))
	}
	changeNodes(h.cluster.Kill, nodes)
	h.requireNoError(os.RemoveAll(nodeDirectory))
	h.requireNoError(os.Rename(imageDirectory, nodeDirectory))

	changeNodes(h.cluster.Restart, others)
	_, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Restart(holder))
	h.waitForStatusFailure("the group has lost commits")
	if _, err := os.Stat(filepath.Join(h.cluster.GetPaths(holder).DataDirectory, "damaged")); err == nil {
		t.Error("the node has quarantined its data")
	}
}
