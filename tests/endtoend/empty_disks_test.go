package endtoend

import (
	"fmt"
	"os"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestStatusGivesTheRemedyForThreeEmptyDisks(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	h.depositFunds("account", 1)
	for slot := range platform.Majority {
		h.requireNoError(h.cluster.Erase(platform.NodeID{Slot: slot}))
	}
	paths := h.cluster.GetPaths(platform.NodeID{})
	requireCommand(t, false, "restore a backup if fewer are left", "node", "vouch", "--topology", h.cluster.GetTopologyPath(),
		"--group=0", "--slot=0", "--data-dir", paths.DataDirectory, "--runtime-dir", t.TempDir())
	for slot := range platform.Majority {
		h.requireNoError(h.cluster.Restart(platform.NodeID{Slot: slot}))
	}
	h.waitForProblem(fmt.Sprintf("cannot elect one because 3 of %d disks are empty (slots [0 1 2])", platform.GroupSize))
	h.waitForStatusFailure("restore all groups as a new cluster (see docs/recovery.md)")
	h.requireCommand(false, "group 0 is unavailable: it had no leader", "tx", "describe", "deposit-account", "--timeout=3s")
}

func TestGroupWithoutNodeInitRecoversByTheRemedy(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	ids := h.cluster.GetTopology().ListNodeIDs()
	for _, id := range ids {
		h.requireNoError(h.cluster.Erase(id))
		h.requireNoError(os.RemoveAll(h.cluster.GetPaths(id).RuntimeDirectory))
	}
	for _, id := range ids {
		h.requireNoError(h.cluster.Restart(id))
	}
	h.waitForProblem("5 of 5 disks are empty")
	// All nodes stop first. Three initialized nodes would elect a leader, which rebuilds a running node before its init.
	for _, id := range ids {
		h.requireNoError(h.cluster.Terminate(id))
	}
	for _, id := range ids {
		requireCommand(t, true, "Initialized", "node", "init", "--topology", h.cluster.GetTopologyPath(),
			"--group=0", fmt.Sprint("--slot=", id.Slot), "--data-dir", h.cluster.GetPaths(id).DataDirectory)
		h.requireNoError(h.cluster.Restart(id))
	}
	h.requireCommand(true, "is healthy", "cluster", "status", "--wait", "--timeout=1m")
}
