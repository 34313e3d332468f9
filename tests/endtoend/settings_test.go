package endtoend

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const longRetention = topology.Duration(720 * time.Hour)

func TestStatusNamesNodeWithOtherSettings(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Settings: topology.Settings{Retention: longRetention, MaxBacklog: 9000}})
	changed, id := h.cluster.GetTopology().Clone(), platform.NodeID{Slot: 3}
	changed.Settings.MaxBacklog = 0
	h.requireNoError(changed.Save(h.cluster.GetTopologyPath()))
	h.requireNoError(h.cluster.Terminate(id))
	h.requireNoError(h.cluster.Restart(id))

	// A rolling change must be able to wait for a healthy cluster.
	requireCommand(t, true,
		"  {max_backlog = 9000, retention = '720h0m0s'} on 0/0 0/1 0/2 0/4\n  {retention = '720h0m0s'} on 0/3\n",
		"cluster", "status", "--wait", "--address", h.cluster.GetClientAddresses()[0])
}

func TestRestoreDoesNotShortenRetentionByDefault(t *testing.T) {
	t.Parallel()
	h, directory := startCluster(t, localcluster.Config{Settings: topology.Settings{Retention: longRetention}}), t.TempDir()
	_, err := h.client.CreateBackup(h.ctx, directory, client.BackupOptions{})
	h.requireNoError(err)
	h.cluster.Stop()
	manifest, err := backup.ReadManifest(directory)
	h.requireNoError(err)

	target, targetPath := h.cluster.GetTopology().Clone(), filepath.Join(t.TempDir(), "topology.toml")
	target.ClusterID = clusterid.NewRestored(manifest.ClusterID, manifest.ID)
	restoreNode := func(retention topology.Duration, succeeds bool, expectedText string) {
		target.Settings.Retention = retention
		h.requireNoError(target.Save(targetPath))
		requireCommand(t, succeeds, expectedText, "restore", "node", directory, "--topology", targetPath, "--group=0", "--slot=0", "--data-dir", t.TempDir())
	}
	restoreNode(0, false, "the source cluster had the retention 720h0m0s")
	restoreNode(topology.Duration(time.Hour), true, "Restored")

	h, _ = startRestoredCluster(t, directory, localcluster.Config{})
	if retention := h.cluster.GetTopology().Settings.Retention; retention != longRetention {
		t.Errorf("the local cluster has the retention %v, expected %v", time.Duration(retention), time.Duration(longRetention))
	}
}
