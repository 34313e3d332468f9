package endtoend

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	convertingMessage = "converting the state from format version 2"
	convertedMessage  = "converted the state"
)

// buildPreviousRelease returns the reprise executable of the previous release, whose highest format version is 2.
func buildPreviousRelease(t *testing.T) string {
	return buildPreviousPackage(t, "cmd/reprise-format4",
		"-ldflags=-s -X github.com/gendry-freight/reprise/internal/buildinfo.releaseVersion=previous")
}

func buildPreviousPackage(t *testing.T, packagePath string, flags ...string) string {
	return buildReleasePackage(t, previousrelease.Version2, packagePath, flags...)
}

func buildReleasePackage(t *testing.T, release previousrelease.Release, packagePath string, flags ...string) string {
	path := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	testkit.RequireNoError(t, release.Build(t.Context(), path, packagePath, flags...))
	return path
}

// version2Cluster has two groups that have started on the previous release, with its program, and are under load.
type version2Cluster struct {
	upgradeHarness
	programs          *programCluster
	feed              *countedFeed
	load              *contractLoad
	previous, current string
	nodes             []platform.NodeID
}

func startVersion2Cluster(t *testing.T, snapshotLogBytes int64) *version2Cluster {
	c := &version2Cluster{
		feed: startCountedFeed(t), previous: buildPreviousRelease(t),
		current: filepath.Join(binaryDirectory, "reprise"),
	}
	program, err := os.ReadFile(buildPreviousPackage(t, "tests/endtoend/testdata/program"))
	testkit.RequireNoError(t, err)
	config := c.feed.newConfig(2)
	config.Settings.SnapshotLogBytes = snapshotLogBytes
	c.upgradeHarness, c.programs = startUpgradableCluster(t, config, c.previous)
	_, err = c.client.Deploy(c.ctx, program)
	c.requireNoError(err)
	c.nodes, c.load = c.cluster.GetTopology().ListNodeIDs(), startContractLoad(c.harness)
	return c
}

func (c *version2Cluster) killNodes(ids ...platform.NodeID) {
	for _, id := range ids {
		c.requireNoError(c.cluster.Kill(id))
	}
}

func (c *version2Cluster) waitForLogText(id platform.NodeID, text string) {
	c.Helper()
	c.waitUntil(fmt.Sprintf("node %v has logged %q", id, text), func() bool {
		log, err := os.ReadFile(c.cluster.GetPaths(id).LogFile)
		return err == nil && bytes.Contains(log, []byte(text))
	})
}

// checkAnswers ends the load. Every contract must commit, with the result and the timestamp that were reported for it.
func (c *version2Cluster) checkAnswers() []client.StartRequest {
	c.Helper()
	c.load.waitForCommits(100)
	contracts := c.load.stopLoad()
	c.programs.settleContracts(contracts)
	c.requireCommits(contracts, c.load.getAcknowledged())
	return contracts
}

func (h *harness) requireCommits(contracts []client.StartRequest, acknowledged acknowledgedWrites) {
	h.Helper()
	for _, actual := range h.lookUpContracts(contracts) {
		if expected, isReported := acknowledged.commits[actual.ID]; isReported && !reflect.DeepEqual(actual, expected) {
			h.Fatalf("the outcome is %+v, expected the reported %+v", actual, expected)
		}
	}
}

func TestUpgradeFromVersion2UnderLoad(t *testing.T) {
	t.Parallel()
	c := startVersion2Cluster(t, 64<<10)
	lagging, erased := platform.NodeID{Slot: 3}, platform.NodeID{Group: 1, Slot: 4}
	c.killNodes(lagging)
	for range 2 {
		c.waitForNewSnapshots(slices.DeleteFunc(slices.Clone(c.nodes), func(id platform.NodeID) bool {
			return id == lagging
		})...)
	}
	c.killNodes(c.nodes...)
	c.requireNoError(c.cluster.Erase(erased))
	// The machines of group 0 have rebooted, so they have no disk marker.
	for _, id := range c.nodes[:platform.GroupSize] {
		c.requireNoError(os.RemoveAll(c.cluster.GetPaths(id).RuntimeDirectory))
	}

	// Group 0 waits for group 1, so its lagging node gets a snapshot of version 2, and has a gap in its history.
	c.startWith(c.current, c.nodes[:platform.GroupSize]...)
	c.waitForLogText(lagging, "installed snapshot")
	c.restartWith(c.current, c.nodes[platform.GroupSize:]...)
	for _, id := range c.nodes {
		c.requireNoError(c.cluster.WaitUntilCaughtUp(c.ctx, id, true))
	}
	c.load.waitForCommits(100)
	c.requireCommand(true, "Format version 3 is active", "cluster", "upgrade")
	c.waitForNewSnapshots(c.nodes...)
	c.killNodes(c.nodes...)
	c.requireRefusal(c.previous, lagging, formatversion.ErrUnsupportedFormat.Error())
	c.requireRefusal(c.previous, erased, formatversion.ErrUnsupportedFormat.Error())
	c.restartWith(c.current, c.nodes...)
	c.checkAnswers()
	c.requireNoRebuild(c.countLogText(joinMessage))
}

func TestUpgradeFromVersion2SurvivesCrashes(t *testing.T) {
	t.Parallel()
	c := startVersion2Cluster(t, 0)
	initialJoinCount := c.countLogText(joinMessage)
	for _, id := range c.nodes {
		c.requireNoError(c.cluster.Terminate(id))
	}
	for _, message := range []string{"role=follower term=", convertingMessage, convertedMessage, "wrote snapshot"} {
		c.startWith(c.current, c.nodes...)
		c.waitForLogText(c.nodes[0], message)
		c.killNodes(c.nodes...)
	}
	c.restartWith(c.current, c.nodes...)
	// The log is far below snapshot_log_bytes, so only the conversion causes these snapshots.
	for _, id := range c.nodes {
		c.waitUntil("the node has a snapshot", func() bool { return c.getStatus(id).SnapshotIndex > 0 })
	}
	c.checkAnswers()
	c.requireNoRebuild(initialJoinCount)
}

func TestReleasesOfVersions2And3RefuseEachOther(t *testing.T) {
	t.Parallel()
	c := startVersion2Cluster(t, 256<<10)
	initialJoinCount, firstGroup := c.countLogText(joinMessage), c.nodes[:platform.GroupSize]
	c.waitForNewSnapshots(firstGroup...)

	c.startWith(c.current, firstGroup[0])
	c.waitForLogText(firstGroup[0], "it runs a release of format version 2, which cannot share a cluster with this one")
	c.waitForLogText(firstGroup[1], "peer uses protocol version 3")
	c.load.waitForCommits(100)

	// A whole group elects a leader, but does not convert its state while another group has the previous release.
	c.killNodes(firstGroup...)
	c.startWith(c.current, firstGroup...)
	c.waitUntil("group 0 has elected a leader", func() bool {
		return slices.ContainsFunc(firstGroup, func(id platform.NodeID) bool {
			status, _ := c.cluster.GetNodeStatus(c.ctx, id)
			return status.GetRole() == "leader"
		})
	})
	time.Sleep(2 * time.Second)
	if count := c.countLogText(convertingMessage); count > 0 {
		t.Fatalf("%d nodes have converted their state", count)
	}
	c.killNodes(firstGroup...)
	c.restartWith(c.previous, firstGroup...)
	c.load.waitForCommits(100)

	c.killNodes(c.nodes...)
	c.restartWith(c.current, c.nodes...)
	c.checkAnswers()
	c.requireNoRebuild(initialJoinCount)
}

func TestBackupOfVersion2UnderLoadIsRestored(t *testing.T) {
	t.Parallel()
	c := startVersion2Cluster(t, 0)
	acknowledged := c.load.getAcknowledged()
	directory := c.createBackupWith(c.previous)
	contracts := c.load.stopLoad()
	c.killNodes(c.nodes...)

	requireCommand(t, true, "", "backup", "verify", directory)
	restored, programs := startRestoredCluster(t, directory, c.feed.newConfig(2))
	restored.requireCommits(acknowledged.starts, acknowledged)
	restored.requireCommand(true, "", "restore", "resume", "--source-stopped", "--idempotent-requests=send", "--uncertain-keys=send")
	programs.startAll(contracts...)
	programs.settleContracts(contracts)
}
