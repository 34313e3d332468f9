package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var leaderID = platform.NodeID{Slot: fakeLeaderSlot}

func startCluster(t *testing.T, config Config) *Cluster {
	t.Helper()
	config.Binary = os.Args[0]
	cluster, err := Start(t.Context(), config)
	testkit.RequireNoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func expectStartError(t *testing.T, config Config, expected string) {
	t.Helper()
	config.Binary = os.Args[0]
	_, err := Start(t.Context(), config)
	expectError(t, err, expected)
}

func listProcesses(cluster *Cluster) (processes []procfs.ProcStat) {
	table := readProcessTable()
	for _, child := range table[os.Getpid()] {
		for _, node := range cluster.listNodes() {
			if process, ok := node.getProcess(); ok && process.handle.Pid == child.PID {
				processes = append(append(processes, child), table.getDescendants(child.PID)...)
			}
		}
	}
	return processes
}

func TestStopLeavesNoProcessAndDataIsReused(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), GroupCount: 2}
	cluster := startCluster(t, config)
	processes := listProcesses(cluster)
	if len(processes) != 12 || len(cluster.GetClientAddresses()) != 10 || processes[0].PGRP != syscall.Getpgrp() {
		t.Fatalf("found %d processes, expected 10 nodes and 2 workers in the test's process group", len(processes))
	}
	expectStartError(t, config, "in use by another local cluster")
	testkit.RequireNoError(t, cluster.Pause(leaderID))
	cluster.Stop()
	if slices.ContainsFunc(processes, isAlive) || len(cluster.GetUnexpectedExits()) > 0 {
		t.Fatalf("a process survived Stop, or exited unexpectedly: %v", cluster.GetUnexpectedExits())
	}
	expectError(t, cluster.Recover(), "stopped")

	expectStartError(t, Config{Directory: config.Directory, GroupCount: 3}, "group count is 3")
	// A second initialization would fail, because the fake node's identity exists.
	reopened := startCluster(t, Config{Directory: config.Directory})
	if reopened.GetTopology().ClusterID != cluster.GetTopology().ClusterID || len(reopened.GetTopology().Groups) != 2 {
		t.Fatalf("reopened topology = %+v", reopened.GetTopology())
	}
	reopened.Stop()
	testkit.RequireNoError(t, os.Remove(reopened.GetTopologyPath()))
	expectStartError(t, config, "holds data")
}

func TestNodesDieWithTheirOwner(t *testing.T) {
	t.Parallel()
	owner, _ := testkit.StartHelperProcess(t, ownerVariable+"="+t.TempDir())
	processes := readProcessTable().getDescendants(owner.Pid)
	if len(processes) != 6 {
		t.Fatalf("found %d processes, expected 5 nodes and a worker", len(processes))
	}
	testkit.RequireNoError(t, owner.Kill())
	testkit.WaitUntil(t, "every process has exited", func() bool { return !slices.ContainsFunc(processes, isAlive) })
}

func TestStartReportsFailingNodeAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, phase := range []string{"init", "run"} {
		expectStartError(t, Config{Directory: directory, Environment: []string{failureVariable + "=" + phase}}, "injected failure in phase "+phase)
	}
	startCluster(t, Config{Directory: directory})
}

func TestKillEraseAndRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{Directory: t.TempDir()})
	if leader, err := cluster.FindLeader(t.Context(), 0); err != nil || leader != leaderID {
		t.Fatalf("FindLeader = %v, %v", leader, err)
	}
	testkit.RequireNoError(t, cluster.Restart(platform.NodeID{Slot: 0}))
	testkit.RequireNoError(t, cluster.Pause(platform.NodeID{Slot: 1}))
	erased := platform.NodeID{Slot: 3}
	testkit.RequireNoError(t, cluster.Erase(erased))
	if followers := fmt.Sprint(cluster.GetRunningFollowers(leaderID)); followers != "[0/4 0/0]" {
		t.Errorf("followers = %s", followers)
	}
	if entries, err := os.ReadDir(cluster.GetPaths(erased).DataDirectory); err != nil || len(entries) > 0 {
		t.Errorf("erased directory has entries %v, %v", entries, err)
	}
	if _, err := net.Dial("tcp", cluster.GetTopology().GetNode(erased).Client); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dialing a killed node: %v", err)
	}
	expectError(t, cluster.Pause(erased), "node 0/3 is down")
	expectError(t, cluster.Kill(platform.NodeID{Group: 1}), "group is 1")
	expectError(t, cluster.Kill(platform.NodeID{Slot: 5}), "slot is 5")

	testkit.RequireNoError(t, cluster.Kill(leaderID))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := cluster.FindLeader(ctx, 0)
	expectError(t, err, "group 0 has no serving leader")
	expectError(t, cluster.WaitUntilReady(ctx), "group 0 is not ready")

	testkit.RequireNoError(t, cluster.Recover())
	testkit.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	testkit.RequireNoError(t, os.Remove(filepath.Join(cluster.GetPaths(leaderID).DataDirectory, "identity")))
	if exits := cluster.GetUnexpectedExits(); len(exits) > 0 {
		t.Errorf("unexpected exits = %v", exits)
	}
}

func TestPartitionReachesNodesThatWereDownOrPaused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{Directory: t.TempDir()})
	expectBlockedSlots := func(expected string) {
		t.Helper()
		testkit.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
		var actual []string
		for _, status := range cluster.getStatuses(t.Context(), cluster.listNodes()) {
			actual = append(actual, status.GetReason())
		}
		if strings.Join(actual, " ") != expected {
			t.Fatalf("blocked slots = %v, expected %s", actual, expected)
		}
	}
	killed, paused := platform.NodeID{Slot: 0}, platform.NodeID{Slot: 1}
	testkit.RequireNoError(t, errors.Join(cluster.Kill(killed), cluster.Pause(paused), cluster.Partition(0, [][]int{{2, 0}, {1, 3}})))
	testkit.RequireNoError(t, errors.Join(cluster.Restart(killed), cluster.Resume(paused)))
	expectBlockedSlots("[1,3] [2,0] [1,3] [2,0] []")
	expectError(t, cluster.Partition(0, [][]int{{0}, {0}}), "expected distinct slots")
	testkit.RequireNoError(t, errors.Join(cluster.Kill(killed), cluster.Pause(paused), cluster.Recover()))
	expectBlockedSlots("[] [] [] [] []")
}

func TestUsageIncludesWorkersAndExitedProcesses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, Config{Directory: t.TempDir()})
	before := cluster.GetUsage()
	leader, follower := before.Nodes[leaderID], before.Nodes[platform.NodeID{}]
	if leader.CPUTime < fakeWorkerCPUTime-2*clockTick || leader.ResidentBytes < follower.ResidentBytes+fakeWorkerHeapBytes ||
		leader.PeakResidentBytes < leader.ResidentBytes || before.ResidentBytes <= leader.ResidentBytes {
		t.Fatalf("usage = %+v", before)
	}

	process, _ := cluster.listNodes()[fakeLeaderSlot].getProcess()
	testkit.RequireNoError(t, process.handle.Kill())
	testkit.Receive(t, cluster.GetExitSignal())
	if exits := cluster.GetUnexpectedExits(); len(exits) != 1 || exits[0].Node != leaderID || exits[0].Status != "signal: killed" {
		t.Fatalf("unexpected exits = %v", exits)
	}
	expectError(t, cluster.WaitUntilReady(t.Context()), "node 0/2 exited unexpectedly")

	testkit.RequireNoError(t, errors.Join(cluster.Recover(), cluster.WaitUntilReady(t.Context())))
	cluster.Stop()
	after := cluster.GetUsage().Nodes[leaderID]
	if after.CPUTime < leader.CPUTime+fakeWorkerCPUTime-2*clockTick || after.ResidentBytes != 0 || after.PeakResidentBytes < leader.PeakResidentBytes {
		t.Fatalf("usage after a second run = %+v, after the first = %+v", after, leader)
	}
}

func TestPreferredPortIsUsedOnlyIfFree(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	var guard, first, second loopback.Reservations
	defer func() { guard.Release(); first.Release(); second.Release() }()
	if address, err := first.Reserve(listener.Addr().(*net.TCPAddr).Port); err != nil || address == listener.Addr().String() {
		t.Fatalf("Reserve of a listening port = %s, %v", address, err)
	}

	// The guard keeps other processes from taking the port, and does not count as a user of it.
	preferred, err := guard.Reserve(0)
	testkit.RequireNoError(t, err)
	port, _ := strconv.Atoi(strings.TrimPrefix(preferred, "127.0.0.1:"))
	cluster := startCluster(t, Config{Directory: t.TempDir(), PreferredClientPort: port})
	if address := cluster.GetClientAddresses()[0]; address != preferred {
		t.Fatalf("first address = %s, expected %s", address, preferred)
	}
	testkit.RequireNoError(t, cluster.Kill(platform.NodeID{}))
	if address, err := second.Reserve(port); err != nil || address == preferred {
		t.Fatalf("Reserve of a killed node's port = %s, %v", address, err)
	}
}

func TestHigherTermWinsAndLearnersAreNotReady(t *testing.T) {
	follower := &reprisev1.NodeStatus{Role: "follower"}
	statuses := []*reprisev1.NodeStatus{{Serving: true, Term: 1}, nil, {Serving: true, Term: 2}, follower, follower}
	if slot := findLeaderSlot(statuses); slot != 2 {
		t.Errorf("leader slot = %d, expected 2", slot)
	}
	statuses[0], statuses[1] = follower, &reprisev1.NodeStatus{Role: "learner"}
	if isGroupReady(statuses) {
		t.Error("a group with a learner is ready")
	}
}
