package endtoend

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func (h conversionHarness) restartNode(id platform.NodeID) {
	h.Helper()
	h.requireNoError(h.cluster.Restart(id))
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, id, true))
}

func TestConversionChecksItsNodesAndKeepsTheirStates(t *testing.T) {
	t.Parallel()
	startPreviousCluster(t, localcluster.Config{GroupCount: 1}, "orders").checkConversionOfEachNode()
}

// checkConversionOfEachNode requires one group that runs h.previousPath and testdata/orders.
func (h conversionHarness) checkConversionOfEachNode() {
	t := h.T
	h.startTransaction("second", "access", orderAccess{Key: "key", Length: 20})
	h.requireOutcome("second", "")
	h.linkExecutable(getNodeExecutable())
	ids := h.cluster.GetTopology().ListNodeIDs()
	for _, id := range ids {
		h.requireCommand(false, "runs an earlier release", "cluster", "upgrade", "--to=7")
		h.restartNode(id)
	}

	// A node needs the bridge for its data, and also to join its group without any.
	h.requireNoError(h.cluster.Kill(ids[4]))
	withoutBridge := filepath.Join(t.TempDir(), "reprise")
	h.requireNoError(os.Link(getNodeExecutable(), withoutBridge))
	h.requireNodeRefusal(withoutBridge, ids[4], "go install "+buildinfo.Bridge6.GetPackagePath())
	h.requireNoError(h.cluster.Erase(ids[4]))
	h.restartNode(ids[4])
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))

	// A restarted node keeps its converted state, because it may learn of the commit before it could convert again.
	// No node hands over to its successor yet.
	const convertedText, startText = "converted the sealed state", "node is listening"
	expectedCount, expectedStartCount := h.countLogText(convertedText)+len(ids), h.countLogText(startText)+len(ids)
	h.enterUpgradePhase(1, reprisev1.UpgradePhase_UPGRADE_PHASE_DRAINING)
	h.enterUpgradePhase(1, reprisev1.UpgradePhase_UPGRADE_PHASE_SEALED)
	for _, id := range ids {
		hasConverted := func() bool {
			status, _ := h.getUpgradeService(id.Slot).GetUpgradeStatus(h.ctx, &reprisev1.GetUpgradeStatusRequest{})
			return status.GetConvertedHash() != 0
		}
		h.waitUntil("the node has converted", hasConverted)
		h.requireNoError(h.cluster.Restart(id))
		h.waitUntil("the restarted node has converted", hasConverted)
	}
	if count, startCount := h.countLogText(convertedText), h.countLogText(startText); count > expectedCount || startCount > expectedStartCount {
		t.Errorf("the nodes have converted %d times and started %d times, expected %d and %d", count, startCount, expectedCount, expectedStartCount)
	}
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.startTransaction("third", "access", orderAccess{Key: "key"})
	h.requireResult("third", 20)
	if count := h.countLogText("upgraded without this node"); count > 0 {
		t.Errorf("%d nodes have rebuilt their replicas, expected none", count)
	}
	h.requireNoError(h.cluster.Kill(ids[0]))
	h.requireNodeRefusal(h.previousPath, ids[0], platform.ErrUnsupportedFormat.Error())
}
