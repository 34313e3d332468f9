package endtoend

import (
	"os/exec"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

// The nodes of an added group cannot run on the fourth release, so they have no data, and start on the present one.
func TestGroupThatTheFourthReleaseHasAnnouncedGetsShardsAfterTheConversion(t *testing.T) {
	t.Parallel()
	h := startEarlierCluster(t, previousrelease.Version5, localcluster.Config{GroupCount: 1}, "program")
	h.depositFunds("account", 7)
	h.requireNoError(h.cluster.StartGroups(h.ctx, 2))
	resize := exec.CommandContext(h.ctx, h.previousPath, "cluster", "resize", "--experimental", "--groups=2", "--no-wait",
		"--topology", h.cluster.GetTopologyPath(), "--address", h.cluster.GetClientAddresses()[0])
	if output, err := resize.CombinedOutput(); err != nil {
		t.Fatalf("the resize of the fourth release fails with %v:\n%s", err, output)
	}
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Restart(platform.NodeID{Slot: slot}))
	}
	h.requireCommand(true, "", "cluster", "upgrade", "--to=6")
	h.beginResize(2, 2)
	h.requireBalances([]string{"account"}, 7)
}
