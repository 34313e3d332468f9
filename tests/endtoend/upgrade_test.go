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
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// buildNextRelease returns a reprise executable that supports one further format version.
func buildNextRelease(t *testing.T) string {
	const module = "github.com/gendry-freight/reprise"
	path := filepath.Join(t.TempDir(), "reprise")
	flags := fmt.Sprintf("-ldflags=-s -X %s/internal/format/formatversion.limit=%d", module, formatversion.Latest+1)
	output, err := exec.CommandContext(t.Context(), "go", "build", flags, "-o", path, module+"/cmd/reprise-format4").
		CombinedOutput()
	if err != nil {
		t.Fatalf("building the next release: %v\n%s", err, output)
	}
	return path
}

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

// raiseGroupVersion calls a group's leader directly, without the command's check of all nodes.
func (h upgradeHarness) raiseGroupVersion(group int, version uint32) error {
	h.Helper()
	leader, err := h.cluster.FindLeader(h.ctx, group)
	h.requireNoError(err)
	service := reprisev1connect.NewUpgradeServiceClient(h.cluster.GetHTTPClient(), h.cluster.GetBaseURL(leader))
	request := &reprisev1.RaiseFormatVersionRequest{FormatVersion: version}
	_, err = service.RaiseFormatVersion(h.ctx, request)
	return err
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

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Run("from_version_3", func(t *testing.T) {
		previous := buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s")
		programPath := buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/program")
		runRollingUpgrade(t, 3, previous, filepath.Join(binaryDirectory, "reprise"), programPath)
	})
	t.Run("to_the_next_version", func(t *testing.T) {
		runRollingUpgrade(t, formatversion.Latest,
			filepath.Join(binaryDirectory, "reprise"), buildNextRelease(t), filepath.Join(binaryDirectory, "program"))
	})
}

// runRollingUpgrade upgrades from the executable previous, which supports version, to current, which supports one more.
func runRollingUpgrade(t *testing.T, version uint32, previous, current, programPath string) {
	latest := version + 1
	toLatest := fmt.Sprint("--to=", latest)
	refusal := fmt.Sprintf("memory dump: %v: it has format version %d", formatversion.ErrUnsupportedFormat, latest)
	config := startCountedFeed(t).newConfig(2)
	config.Settings.SnapshotLogBytes = 128 << 10
	h, c := startUpgradableCluster(t, config, previous)
	initialJoinCount := h.countLogText(joinMessage)
	program, err := os.ReadFile(programPath)
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, program)
	h.requireNoError(err)
	load := startContractLoad(h.harness)
	h.requireCommand(true, fmt.Sprintf("Format version %d is active. It is the highest", version), "cluster", "upgrade")

	// Every node is restarted, so both groups have leaders and followers of both releases at some time.
	last := platform.NodeID{Group: 1, Slot: platform.GroupSize - 1}
	for slot := range platform.GroupSize {
		h.restartWith(current, platform.NodeID{Group: 0, Slot: slot}, platform.NodeID{Group: 1, Slot: slot})
		load.waitForCommits(100)
	}
	h.requireCommand(true, fmt.Sprintf("Format version %d is active. Every node supports %d", version, latest),
		"cluster", "upgrade")

	// The previous release reads the log and a snapshot that the current one has written. Group 0 could raise its
	// version now, but must wait for the other group's node.
	h.waitForNewSnapshots(last)
	h.restartWith(previous, last)
	load.waitForCommits(100)
	h.requireCommand(false, fmt.Sprint("node 1/4 supports at most ", version), "cluster", "upgrade", toLatest)
	if err := h.raiseGroupVersion(1, latest); err == nil {
		t.Fatal("a group with a node of the previous release has raised its version")
	}
	h.requireNoError(h.cluster.Kill(last))
	h.requireCommand(false, "node 1/4 has not reported", "cluster", "upgrade", toLatest)
	h.restartWith(current, last)
	for _, node := range h.client.ListNodeVersions(h.ctx) {
		if node.ActiveFormatVersion > version {
			t.Fatalf("a refused upgrade has changed %+v", node)
		}
	}

	// An interrupted command leaves the groups at different versions.
	h.waitUntil("group 0 has raised its version", func() bool { return h.raiseGroupVersion(0, latest) == nil })
	load.waitForCommits(100)
	h.requireCommand(false, fmt.Sprint("supports at most ", latest),
		"cluster", "upgrade", fmt.Sprint("--to=", latest+1))
	h.requireCommand(true, fmt.Sprintf("Format version %d is active", latest), "cluster", "upgrade", toLatest)
	h.requireCommand(true, fmt.Sprint(`"available_format_version": `, latest), "cluster", "upgrade", toLatest, "--json")
	h.requireCommand(false, "cannot be lowered", "cluster", "upgrade", fmt.Sprint("--to=", version))
	h.createBackupWith(current)

	// Now the previous release refuses the data, and leaves it to the current one.
	load.waitForCommits(100)
	h.waitForNewSnapshots(last)
	h.requireNoError(h.cluster.Kill(last))
	h.requireRefusal(previous, last, refusal)
	h.restartWith(current, last)
	load.waitForCommits(100)
	c.settleContracts(load.stopLoad())
	h.requireNoRebuild(initialJoinCount)

	// With an empty disk it refuses the leader's snapshot.
	h.requireNoError(h.cluster.Erase(last))
	h.requireRefusal(previous, last, refusal)
}

func TestPreviousReleaseRefusesTheLogOfANewCluster(t *testing.T) {
	previous := buildPreviousRelease(t)
	h := upgradeHarness{harness: startCluster(t, startCountedFeed(t).newConfig(1))}
	initialJoinCount := h.countLogText(joinMessage)
	h.requireCommand(true, fmt.Sprintf("Format version %d is active", formatversion.Latest), "cluster", "upgrade")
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
