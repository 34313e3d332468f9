package endtoend

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestAnnouncedGroupWithoutMachinesLeavesTheClusterHealthy(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	h.requireNoError(h.cluster.StartGroups(h.ctx, 2))
	h.requireNoError(resize.AnnounceGroups(h.ctx, h.client, h.cluster.GetTopology().Groups, 1, io.Discard))
	waitForHealth := func(expected reprisev1.Health, groupCount int) {
		h.waitUntil("the cluster is "+expected.String(), func() bool {
			status, err := h.client.GetClusterStatus(h.ctx)
			return err == nil && status.Health == expected && len(status.Groups) == groupCount &&
				(groupCount == 1 || status.Groups[1].LeaderSlot == nil)
		})
	}
	for slot := 1; slot < platform.GroupSize; slot++ {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	waitForHealth(reprisev1.Health_HEALTH_DEGRADED, 2)
	h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1}))
	waitForHealth(reprisev1.Health_HEALTH_HEALTHY, 1)
	h.runClusterCommand(true, "healthy", "status", "--wait")

	h.requireNoError(h.cluster.Recover())
	h.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--groups", "2", "--topology", h.cluster.GetTopologyPath())
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	waitForHealth(reprisev1.Health_HEALTH_UNAVAILABLE, 2)
}

func TestClusterGrowsAfterAnAbandonedGrowth(t *testing.T) {
	t.Parallel()
	archiveDirectory, witnessDirectory := t.TempDir(), t.TempDir()
	d := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + archiveDirectory + "#witness=file://" + witnessDirectory})
	d.requireNoError(d.cluster.StartGroups(d.ctx, 2))
	d.requireNoError(resize.AnnounceGroups(d.ctx, d.client, d.cluster.GetTopology().Groups, 1, io.Discard))
	timeline := "cluster-" + d.cluster.GetTopology().ClusterID
	d.waitUntil("group 1 has archived a segment", func() bool {
		receipts, _ := filepath.Glob(filepath.Join(witnessDirectory, timeline, "receipts", "group-1", "log", "*", "*"))
		return len(receipts) > 1
	})
	d.payJob("first")
	added := d.cluster.GetTopology().ListNodeIDs()[platform.GroupSize:]
	for _, id := range added {
		d.requireNoError(errors.Join(d.cluster.Kill(id), d.cluster.Erase(id), os.RemoveAll(d.cluster.GetPaths(id).RuntimeDirectory)))
	}

	moved, movedPath := d.cluster.GetTopology().Clone(), filepath.Join(t.TempDir(), "topology.toml")
	moved.Groups[1].Nodes[0].Client = "127.0.0.1:1"
	d.requireNoError(moved.Save(movedPath))
	d.runClusterCommand(false, "an earlier resize has announced node 1/0", "resize", "--groups", "2", "--topology", movedPath, "--timeout", "30s")

	initializeNode := func(expectsSuccess bool, expectedText string, id platform.NodeID) {
		requireCommand(t, expectsSuccess, expectedText, "node", "init", "--topology", d.cluster.GetTopologyPath(), "--group=1", fmt.Sprint("--slot=", id.Slot),
			"--data-dir", d.cluster.GetPaths(id).DataDirectory, "--runtime-dir", d.cluster.GetPaths(id).RuntimeDirectory)
	}
	directories := []string{timeline + "/group-1", timeline + "/receipts/group-1"}
	initializeNode(false, fmt.Sprintf("delete %q", directories), added[0])
	for _, directory := range directories {
		d.requireNoError(errors.Join(os.RemoveAll(filepath.Join(archiveDirectory, directory)), os.RemoveAll(filepath.Join(witnessDirectory, directory))))
	}
	for _, id := range added {
		initializeNode(true, "", id)
	}
	d.requireNoError(d.cluster.Recover())
	d.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--groups", "2", "--topology", d.cluster.GetTopologyPath(), "--timeout", "2m")
	d.payJob("second")
	d.waitForArchive()
	d.planRestore("The restore is exact")
}

func TestMoveFailsIfAnotherCommandReplacesItsTarget(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	progress, err := resize.GetProgress(h.ctx, h.client)
	h.requireNoError(err)
	shards := []int{0, 1}
	getOtherGroup := func(shard int) int { return 1 - progress.Present.GetGroup(shard) }
	laterTarget, err := resize.NewMoveTarget(progress.Present, shards[1], getOtherGroup(shards[1]))
	h.requireNoError(err)

	// No move finishes while group 1 has no majority.
	for slot := range platform.Majority {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	var output bytes.Buffer
	move := exec.CommandContext(h.ctx, getNodeExecutable(), "cluster", "move", fmt.Sprint(shards[0]), fmt.Sprint(getOtherGroup(shards[0])),
		"--address", h.cluster.GetClientAddresses()[0])
	move.Stderr = &output
	h.requireNoError(move.Start())
	h.waitUntil("the move has begun", func() bool {
		begun, err := resize.GetProgress(h.ctx, h.client)
		return err == nil && begun.Target != nil
	})
	_, err = h.client.ChangePlacement(h.ctx, &reprisev1.ChangePlacementRequest{Target: laterTarget})
	h.requireNoError(errors.Join(err, h.cluster.Recover()))
	if err := move.Wait(); err == nil || !strings.Contains(output.String(), "another command has replaced the target") {
		t.Errorf("the move has the error %v and the output %q, expected a replaced target", err, &output)
	}
}
