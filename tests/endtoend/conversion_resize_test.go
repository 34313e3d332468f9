package endtoend

import (
	"io"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// runPreviousRelease runs a command of that release against the cluster.
func (h conversionHarness) runPreviousRelease(arguments ...string) {
	h.Helper()
	h.runExecutable(h.previousPath, arguments...)
}

// Group 1 is retired, group 2 is removed but still has unread outcomes, and group 3 is new and gets shards during the upgrade.
func TestConversionOfAResizedClusterSurvivesSIGKILLAtEachStep(t *testing.T) {
	t.Parallel()
	h := startPreviousCluster(t, startCountedFeed(t).newConfig(3), "program")
	h.linkExecutable(h.previousPath)
	load := startContractLoad(h.harness)
	load.waitForCommits(100)
	h.runPreviousRelease("cluster", "resize", "--groups=1")
	removedOutcomes := h.listStreamedIDs(2)
	h.requireNoError(h.cluster.StartGroups(h.ctx, 4))
	h.runPreviousRelease("cluster", "resize", "--groups=2", "--topology", h.cluster.GetTopologyPath(), "--no-wait")
	h.waitUntil("group 3 has a shard", func() bool { return h.countShards(3) > 0 })
	h.runPreviousRelease("cluster", "resize", "--pause")
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	backupDirectory := upgradeHarness{harness: h.harness}.createBackupWith(h.previousPath)

	h.linkExecutable(getNodeExecutable())
	restartSlot := func(slot int) {
		for _, group := range []int{0, 2, 3} {
			h.requireNoError(h.cluster.Restart(platform.NodeID{Group: group, Slot: slot}))
		}
	}
	for slot := range platform.GroupSize {
		restartSlot(slot)
	}
	load.waitForCommits(100)
	h.killUpgradeAt("Waiting for a majority of group 1 on the bridge, or for 'reprise cluster retire 1'")
	h.runClusterCommand(true, "is retired", "retire", "1")
	h.runBridge("cluster", "resize", "--resume", "--no-wait")
	for slot, step := range []string{"Pausing", "Converting", "Committing", "Waiting until every group serves"} {
		h.killUpgradeAt(step)
		if step == "Converting" && h.countShards(3) == keyspace.ShardCount/2 {
			t.Fatal("the resize has finished before the seal, expected remaining moves")
		}
		restartSlot(slot)
	}
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.waitUntil("the moves have finished", func() bool { return h.countShards(3) == keyspace.ShardCount/2 })
	load.waitForCommits(100)
	contracts := load.stopLoad()
	h.programs.settleContracts(contracts)
	h.requireListedOnce(contracts)
	if actual := h.listStreamedIDs(2); len(actual) == 0 || !slices.Equal(actual, removedOutcomes) {
		t.Errorf("the removed group has the outcomes %q, expected %q", actual, removedOutcomes)
	}
	h.runClusterCommand(true, "healthy", "status", "--wait")
	requireCommand(t, true, "Verified backup", "backup", "verify", backupDirectory)
}

func (h *harness) countShards(group int) int {
	h.Helper()
	service := reprisev1connect.NewRepriseServiceClient(h.cluster.GetHTTPClient(), h.cluster.GetBaseURL(platform.NodeID{Slot: platform.GroupSize - 1}))
	view, err := service.GetTopology(h.ctx, &reprisev1.GetTopologyRequest{})
	h.requireNoError(err)
	shardMap, err := keyspace.DecodeShardMap(view.ShardMap)
	h.requireNoError(err)
	if group >= shardMap.GetGroupCount() {
		return 0
	}
	return shardMap.CountShards(group)
}

// listStreamedIDs reads the outcome stream of a removed group to its end.
func (h *harness) listStreamedIDs(group uint32) (ids []string) {
	h.Helper()
	service := reprisev1connect.NewRepriseServiceClient(h.cluster.GetHTTPClient(), h.cluster.GetBaseURL(platform.NodeID{}))
	stream, err := service.StreamOutcomes(h.ctx, &reprisev1.StreamOutcomesRequest{Group: group})
	h.requireNoError(err)
	for stream.Receive() {
		for _, transaction := range stream.Msg().Transactions {
			ids = append(ids, transaction.Id)
		}
	}
	h.requireNoError(stream.Err())
	return ids
}

func TestConversionRefusesAGroupThatIsOnlyAnnounced(t *testing.T) {
	t.Parallel()
	h := startPreviousCluster(t, localcluster.Config{GroupCount: 1}, "program")
	h.depositFunds("account", 7)
	h.linkExecutable(h.previousPath)
	h.requireNoError(h.cluster.StartGroups(h.ctx, 2))
	h.requireNoError(resize.AnnounceGroups(h.ctx, h.client, h.cluster.GetTopology().Groups, 1, io.Discard))
	h.linkExecutable(getNodeExecutable())
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Restart(platform.NodeID{Slot: slot}))
	}
	h.requireCommand(false, "the nodes of group 1 run, but no resize has added it yet", "cluster", "upgrade", "--to=7")
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Restart(platform.NodeID{Group: 1, Slot: slot}))
	}
	h.runBridge("cluster", "resize", "--groups=2", "--topology", h.cluster.GetTopologyPath(), "--no-wait")
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--resume")
	h.requireBalances([]string{"account"}, 7)
}
