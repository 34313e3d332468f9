package endtoend

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testkit"
)

var previousExecutable = flag.String("previous-release", "", "a reprise executable with format version 1 for TestRollingUpgradeUnderLoad (default: built from this tree)")

func buildPreviousRelease(t *testing.T) string {
	if *previousExecutable != "" {
		return *previousExecutable
	}
	const packagePrefix = "github.com/gendry-freight/reprise/internal/"
	path := filepath.Join(t.TempDir(), "reprise")
	linkerFlags := fmt.Sprintf("-ldflags=-s -X %sformatversion.limit=1 -X %[1]sbuildinfo.releaseVersion=previous", packagePrefix)
	if output, err := exec.CommandContext(t.Context(), "go", "build", linkerFlags, "-o", path, "../../cmd/reprise").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

// upgradeHarness starts its nodes through a symbolic link, so that each restart can use another executable.
type upgradeHarness struct {
	*harness
	linkPath string
}

func (h upgradeHarness) restartWith(executable string, ids ...platform.NodeID) {
	h.Helper()
	h.requireNoError(errors.Join(os.Remove(h.linkPath), os.Symlink(executable, h.linkPath)))
	for _, id := range ids {
		h.requireNoError(h.cluster.Restart(id))
	}
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
}

func (h upgradeHarness) getStatus(id platform.NodeID) *reprisev1.NodeStatus {
	h.Helper()
	status, err := h.cluster.GetNodeStatus(h.ctx, id)
	h.requireNoError(err)
	return status
}

// raiseGroupVersion calls a group's leader directly, without the command's check of all nodes.
func (h upgradeHarness) raiseGroupVersion(group int) error {
	h.Helper()
	leader, err := h.cluster.FindLeader(h.ctx, group)
	h.requireNoError(err)
	service := reprisev1connect.NewUpgradeServiceClient(h.cluster.GetHTTPClient(), "http://"+h.cluster.GetTopology().GetNode(leader).Client)
	_, err = service.RaiseFormatVersion(h.ctx, &reprisev1.RaiseFormatVersionRequest{FormatVersion: 2})
	return err
}

// requireRefusal runs executable on the data of a stopped node, and requires that it exits by itself.
func (h upgradeHarness) requireRefusal(executable string, id platform.NodeID, expectedText string) {
	h.Helper()
	output, err := exec.CommandContext(h.ctx, executable, "node", "--topology", h.cluster.GetTopologyPath(), fmt.Sprint("--group=", id.Group), fmt.Sprint("--slot=", id.Slot),
		"--data-dir", h.cluster.GetPaths(id).DataDirectory, "--runtime-dir", h.cluster.GetPaths(id).RuntimeDirectory).CombinedOutput()
	lastLine := string(output[bytes.LastIndexByte(bytes.TrimSpace(output), '\n')+1:])
	if err == nil || h.ctx.Err() != nil || !strings.Contains(lastLine, "has format version 2") || !strings.Contains(lastLine, expectedText) {
		h.Fatalf("the previous release ends with %v, expected a refusal that names %q:\n%s", err, expectedText, output)
	}
	h.Log(lastLine)
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	previous, current := buildPreviousRelease(t), filepath.Join(binaryDirectory, "reprise")
	config := startCountedFeed(t).newConfig(2)
	config.Binary, config.Directory, config.Settings.SnapshotLogBytes = filepath.Join(t.TempDir(), "reprise"), t.TempDir(), 256<<10
	testkit.RequireNoError(t, os.Symlink(previous, config.Binary))
	base, c := startConfiguredCluster(t, config)
	h := upgradeHarness{base, config.Binary}
	initialJoinCount := h.countLogText(joinMessage)
	program, err := os.ReadFile(filepath.Join(binaryDirectory, "program"))
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, program)
	h.requireNoError(err)
	load := startContractLoad(h.harness)
	h.requireCommand(true, "Format version 1 is active. It is the highest", "cluster", "upgrade")
	h.requireCommand(false, "backups require 2", "backup", "create", t.TempDir())

	// Every node is restarted, so both groups have leaders and followers of both releases at some time.
	last := platform.NodeID{Group: 1, Slot: platform.GroupSize - 1}
	for slot := range platform.GroupSize {
		h.restartWith(current, platform.NodeID{Group: 0, Slot: slot}, platform.NodeID{Group: 1, Slot: slot})
		load.waitForCommits(100)
	}
	h.requireCommand(true, "Format version 1 is active. Every node supports 2", "cluster", "upgrade")
	h.requireCommand(false, "backups require 2", "backup", "create", t.TempDir())

	// The previous release reads the log and a snapshot that the current one has written. Group 0 could raise its
	// version now, but must wait for the other group's node.
	firstIndex := h.getStatus(last).AppliedIndex
	h.waitUntil("the node has written a snapshot", func() bool { return h.getStatus(last).SnapshotIndex > firstIndex })
	h.restartWith(previous, last)
	load.waitForCommits(100)
	h.requireCommand(false, "node 1/4 supports at most 1", "cluster", "upgrade", "--to=2")
	if err := h.raiseGroupVersion(1); err == nil {
		t.Fatal("a group with a node of the previous release has raised its version")
	}
	h.requireNoError(h.cluster.Kill(last))
	h.requireCommand(false, "node 1/4 has not reported", "cluster", "upgrade", "--to=2")
	h.restartWith(current, last)
	for _, node := range h.client.ListNodeVersions(h.ctx) {
		if node.ActiveFormatVersion > 1 {
			t.Fatalf("a refused upgrade has changed %+v", node)
		}
	}

	// An interrupted command leaves the groups at different versions.
	h.waitUntil("group 0 has raised its version", func() bool { return h.raiseGroupVersion(0) == nil })
	load.waitForCommits(100)
	h.requireCommand(false, "group 1 has format version 1", "backup", "create", t.TempDir())
	h.requireCommand(false, "supports at most 2", "cluster", "upgrade", "--to=3")
	h.requireCommand(true, "Format version 2 is active", "cluster", "upgrade", "--to=2")
	h.requireCommand(true, `"available_format_version": 2`, "cluster", "upgrade", "--to=2", "--json")
	h.requireCommand(false, "cannot be lowered", "cluster", "upgrade", "--to=1")
	h.requireCommand(true, "Created backup", "backup", "create", t.TempDir())

	// Now the previous release refuses the data, and leaves it to the current one.
	load.waitForCommits(100)
	firstIndex = h.getStatus(last).AppliedIndex
	h.waitUntil("the node has written a snapshot", func() bool { return h.getStatus(last).SnapshotIndex > firstIndex })
	h.requireNoError(h.cluster.Kill(last))
	h.requireRefusal(previous, last, "memory dump")
	h.restartWith(current, last)
	load.waitForCommits(100)
	c.settleContracts(load.stopLoad())
	h.requireNoRebuild(initialJoinCount)

	// With an empty disk it refuses the leader's snapshot. The first release keeps downloading it instead.
	if *previousExecutable == "" {
		h.requireNoError(h.cluster.Erase(last))
		h.requireRefusal(previous, last, "memory dump")
	}
}

func TestPreviousReleaseRefusesTheLogOfANewCluster(t *testing.T) {
	previous := buildPreviousRelease(t)
	h := upgradeHarness{harness: startCluster(t, startCountedFeed(t).newConfig(1))}
	initialJoinCount := h.countLogText(joinMessage)
	h.requireCommand(true, "Format version 2 is active", "cluster", "upgrade")
	h.depositFunds("account", 7)
	id := platform.NodeID{Slot: 2}
	h.requireNoError(h.cluster.Kill(id))
	h.requireRefusal(previous, id, "log entry")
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
