package endtoend

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// upgradeHarness starts its nodes through a symbolic link, so that each restart can use another executable.
type upgradeHarness struct {
	*harness
	linkPath string
}

func startUpgradableCluster(
	t *testing.T, config localcluster.Config, executable string,
) (upgradeHarness, *programCluster) {
	config.Binary, config.Directory = filepath.Join(t.TempDir(), "reprise"), t.TempDir()
	testkit.RequireNoError(t, os.Symlink(executable, config.Binary))
	base, programs := startConfiguredCluster(t, config)
	return upgradeHarness{base, config.Binary}, programs
}

// startWith kills each node unless it is down, and starts it with executable.
func (h upgradeHarness) startWith(executable string, ids ...platform.NodeID) {
	h.Helper()
	h.requireNoError(errors.Join(os.Remove(h.linkPath), os.Symlink(executable, h.linkPath)))
	for _, id := range ids {
		h.requireNoError(h.cluster.Restart(id))
	}
}

// restartWith is startWith, and waits until the cluster is ready.
func (h upgradeHarness) restartWith(executable string, ids ...platform.NodeID) {
	h.Helper()
	h.startWith(executable, ids...)
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
}

// waitForNewSnapshots returns once each node has a snapshot of a later entry than it has applied now.
func (h upgradeHarness) waitForNewSnapshots(ids ...platform.NodeID) {
	h.Helper()
	appliedIndexes := map[platform.NodeID]uint64{}
	for _, id := range ids {
		appliedIndexes[id] = h.getStatus(id).AppliedIndex
	}
	for id, index := range appliedIndexes {
		h.waitUntil("the node has written a snapshot", func() bool { return h.getStatus(id).SnapshotIndex > index })
	}
}

func (h upgradeHarness) getStatus(id platform.NodeID) *reprisev1.NodeStatus {
	h.Helper()
	status, err := h.cluster.GetNodeStatus(h.ctx, id)
	h.requireNoError(err)
	return status
}

// createBackupWith returns the directory of a backup that executable has created.
func (h upgradeHarness) createBackupWith(executable string) string {
	h.Helper()
	directory, address := h.TempDir(), "--address="+h.cluster.GetClientAddresses()[0]
	output, err := exec.CommandContext(h.ctx, executable, "backup", "create", directory, address).CombinedOutput()
	if err != nil {
		h.Fatalf("the backup has failed with %v:\n%s", err, output)
	}
	return directory
}

// requireRefusal runs executable on the data of a stopped node, and requires that it exits by itself.
func (h upgradeHarness) requireRefusal(executable string, id platform.NodeID, expectedText string) {
	h.Helper()
	output, err := exec.CommandContext(h.ctx, executable, "node", "--topology", h.cluster.GetTopologyPath(),
		fmt.Sprint("--group=", id.Group), fmt.Sprint("--slot=", id.Slot),
		"--data-dir", h.cluster.GetPaths(id).DataDirectory,
		"--runtime-dir", h.cluster.GetPaths(id).RuntimeDirectory).CombinedOutput()
	lastLine := string(output[bytes.LastIndexByte(bytes.TrimSpace(output), '\n')+1:])
	if err == nil || h.ctx.Err() != nil || !strings.Contains(lastLine, expectedText) {
		h.Fatalf("the previous release ends with %v, expected a refusal that names %q:\n%s", err, expectedText, output)
	}
	h.Log(lastLine)
}

// buildNextRelease returns a reprise executable of another release with the same format.
func buildNextRelease(t *testing.T) string {
	const module = "github.com/gendry-freight/reprise"
	path := filepath.Join(t.TempDir(), "reprise")
	flags := "-ldflags=-s -X " + module + "/internal/format/buildinfo.releaseVersion=next"
	output, err := exec.CommandContext(t.Context(), "go", "build", flags, "-o", path, module+"/cmd/reprise").CombinedOutput()
	if err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return path
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	current, next := filepath.Join(binaryDirectory, "reprise"), buildNextRelease(t)
	config := startCountedFeed(t).newConfig(2)
	config.Settings.SnapshotLogBytes = 128 << 10
	h, c := startUpgradableCluster(t, config, current)
	initialJoinCount := h.countLogText(joinMessage)
	program, err := os.ReadFile(filepath.Join(binaryDirectory, "program"))
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, program)
	h.requireNoError(err)
	load := startContractLoad(h.harness)

	// Every node is restarted, so both groups have leaders and followers of both releases at some time.
	for slot := range platform.GroupSize {
		h.restartWith(next, platform.NodeID{Group: 0, Slot: slot}, platform.NodeID{Group: 1, Slot: slot})
		load.waitForCommits(100)
	}

	// The earlier release reads the log and a snapshot that the later one has written.
	last := platform.NodeID{Group: 1, Slot: platform.GroupSize - 1}
	h.waitForNewSnapshots(last)
	h.restartWith(current, last)
	load.waitForCommits(100)
	h.createBackupWith(next)
	c.settleContracts(load.stopLoad())
	h.requireNoRebuild(initialJoinCount)
}

func TestPreviousReleaseRefusesTheLogOfANewCluster(t *testing.T) {
	previous := buildReleasePackage(t, previousrelease.Version6, "cmd/reprise")
	h := upgradeHarness{harness: startCluster(t, startCountedFeed(t).newConfig(1))}
	initialJoinCount := h.countLogText(joinMessage)
	h.depositFunds("account", 7)
	id := platform.NodeID{Slot: 2}
	h.requireNoError(h.cluster.Kill(id))
	h.requireRefusal(previous, id, formatversion.ErrUnsupportedFormat.Error())
	h.requireNoError(h.cluster.Restart(id))
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, id, true))
	h.requireNoRebuild(initialJoinCount)
}

// joinMessage is logged for a new Raft ID. A node also gets one if its peers elect the first leader without it.
const joinMessage = "joined as a learner"

// countLogText counts the occurrences of text in the logs of all nodes.
func (h upgradeHarness) countLogText(text string) (count int) {
	h.Helper()
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		log, err := os.ReadFile(h.cluster.GetPaths(id).LogFile)
		h.requireNoError(err)
		count += bytes.Count(log, []byte(text))
	}
	return count
}

// requireNoRebuild requires that every node still has its data, and the Raft ID that it had when the cluster became
// ready, and has raised no alarm.
func (h upgradeHarness) requireNoRebuild(initialJoinCount int) {
	h.Helper()
	for message, expected := range map[string]int{joinMessage: initialJoinCount, "is corrupt": 0, "state hash": 0} {
		if count := h.countLogText(message); count != expected {
			h.Fatalf("the nodes have logged %q %d times, expected %d", message, count, expected)
		}
	}
}
