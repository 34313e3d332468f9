package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/auth/registry"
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

func TestRestoreKeepsTheRegistryOfAnEmptyNode(t *testing.T) {
	t.Parallel()
	h, backupDirectory := startCluster(t, localcluster.Config{}), t.TempDir()
	_, err := h.client.CreateBackup(h.ctx, backupDirectory, client.BackupOptions{})
	h.requireNoError(err)
	source, err := restore.Open(backupDirectory)
	h.requireNoError(err)
	target := h.cluster.GetTopology().Clone()
	target.ClusterID = source.GetRestoredClusterID()
	topologyPath := filepath.Join(t.TempDir(), "topology.toml")
	h.requireNoError(target.Save(topologyPath))
	for clusterID, expectedText := range map[string]string{target.ClusterID: "Restored", source.ClusterID: "it contains registry"} {
		config := registry.StoreConfig{ClusterID: clusterID, DataDirectory: t.TempDir()}
		store, err := registry.OpenStore(config)
		h.requireNoError(err)
		h.requireNoError(store.Merge([]*reprisev1.RegistryEntry{{Name: "entry", Revision: 1}}))
		requireCommand(t, clusterID == target.ClusterID, expectedText,
			"restore", "node", backupDirectory, "--topology", topologyPath, "--group=0", "--slot=0", "--data-dir", config.DataDirectory)
		store, err = registry.OpenStore(config)
		h.requireNoError(err)
		if store.FindEntry("entry") == nil {
			t.Errorf("the registry of cluster %q has lost its entry", clusterID)
		}
	}
}
