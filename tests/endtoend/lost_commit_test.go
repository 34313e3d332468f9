package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The third copy of some commits returns to an earlier state with its marker, as a restored virtual machine does.
func TestNodeWithCommitsThatItsGroupHasLostKeepsThemAndReportsIt(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	nodes := h.cluster.GetTopology().ListNodeIDs()
	holder, restored, others := nodes[0], nodes[2], nodes[2:]
	changeNodes := func(change func(platform.NodeID) error, nodes []platform.NodeID) {
		for _, node := range nodes {
			h.requireNoError(change(node))
		}
	}
	h.waitUntil("all nodes have the deployment", func() bool {
		paths, _ := filepath.Glob(filepath.Join(filepath.Dir(h.cluster.GetTopologyPath()), "node-*", "data", "executables", strings.Repeat("?", 64)))
		return len(paths) == len(nodes)
	})
	changeNodes(h.cluster.Kill, others)
	nodeDirectory, imageDirectory := filepath.Dir(h.cluster.GetPaths(restored).DataDirectory), t.TempDir()
	h.requireNoError(os.CopyFS(imageDirectory, os.DirFS(nodeDirectory)))
	h.requireNoError(h.cluster.Restart(restored))
	for index := range 3 {
		h.depositFunds(fmt.Sprint("account-", index), 100)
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
