package endtoend

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestStatusGivesTheRemedyForThreeEmptyDisks(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{})
	h.deposit("account", 1)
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
	h.requireCommand(false, "restore a backup (see docs/recovery.md)", "cluster", "status")
	h.requireCommand(false, "group 0 is unavailable: it had no leader", "tx", "describe", "deposit-account", "--timeout=3s")
}
