package endtoend

import (
	"io"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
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
