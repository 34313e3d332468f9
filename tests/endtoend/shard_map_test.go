package endtoend

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	shardedAccountCount = 30
	shardedDeposit      = 100
	appendedGroup       = 2
	exclusionText       = "only 'reprise cluster resize' adds or removes groups"
	mismatchText        = "the topology file does not list the groups that the cluster was created with"
)

// shardHarness is a cluster of two groups with one deposit for each of accounts.
type shardHarness struct {
	upgradeHarness
	accounts []string
}

func startShardedCluster(t *testing.T, executable, programPath string) shardHarness {
	h := shardHarness{upgradeHarness: upgradeHarness{newHarness(t), filepath.Join(t.TempDir(), "reprise")}}
	h.requireNoError(os.Symlink(executable, h.linkPath))
	h.cluster = startNodes(h.ctx, t, localcluster.Config{Binary: h.linkPath, Directory: t.TempDir(), GroupCount: 2})
	h.connectClient(h.cluster.GetClientAddresses())
	program, err := os.ReadFile(programPath)
	h.requireNoError(err)
	_, err = h.client.Deploy(h.ctx, program)
	h.requireNoError(err)
	for index := range shardedAccountCount {
		h.accounts = append(h.accounts, fmt.Sprint("account-", index))
		h.depositFunds(h.accounts[index], shardedDeposit)
	}
	return h
}

// requireSingleDeposits repeats every ID.
func (h shardHarness) requireSingleDeposits() {
	h.Helper()
	for _, account := range h.accounts {
		h.depositFunds(account, shardedDeposit)
	}
	h.requireBalances(h.accounts, slices.Repeat([]int64{shardedDeposit}, len(h.accounts))...)
}

func (h shardHarness) newLongerTopology() *topology.Topology {
	ports, longer := &loopback.Reservations{}, h.cluster.GetTopology().Clone()
	h.Cleanup(ports.Release)
	reserveAddress := func() string {
		address, err := ports.Reserve(0)
		h.requireNoError(err)
		return address
	}
	var added topology.Group
	for range platform.GroupSize {
		added.Nodes = append(added.Nodes, topology.Node{Peer: reserveAddress(), Client: reserveAddress()})
	}
	longer.Groups = append(longer.Groups, added)
	return longer
}

func (h shardHarness) newShorterTopology() *topology.Topology {
	shorter := h.cluster.GetTopology().Clone()
	shorter.Groups = shorter.Groups[:1]
	return shorter
}

func (h shardHarness) getNodeFlags(file *topology.Topology, id platform.NodeID) []string {
	path, paths := filepath.Join(h.TempDir(), "topology.toml"), h.cluster.GetPaths(id)
	h.requireNoError(file.Save(path))
	return []string{
		"--topology", path, fmt.Sprint("--group=", id.Group), fmt.Sprint("--slot=", id.Slot),
		"--data-dir", paths.DataDirectory, "--runtime-dir", paths.RuntimeDirectory,
	}
}

// requireRefusedStart runs the stopped node id with file, and requires that it exits by itself.
func (h shardHarness) requireRefusedStart(file *topology.Topology, id platform.NodeID) {
	h.Helper()
	arguments := append([]string{"node"}, h.getNodeFlags(file, id)...)
	output, _ := exec.CommandContext(h.ctx, filepath.Join(binaryDirectory, "reprise"), arguments...).CombinedOutput()
	if h.ctx.Err() != nil || !strings.Contains(string(output), mismatchText) || strings.Contains(string(output), "panic") {
		h.Fatalf("node %v with %d groups printed the following, expected %q:\n%s", id, len(file.Groups), mismatchText, output)
	}
}

func (h shardHarness) initializeAppendedGroup(executable string, file *topology.Topology) {
	for slot := range platform.GroupSize {
		flags := h.getNodeFlags(file, platform.NodeID{Group: appendedGroup, Slot: slot})
		h.requireNoError(exec.CommandContext(h.ctx, executable, append([]string{"node", "init"}, flags...)...).Run())
	}
}

// startAppendedGroup returns a harness whose client has the topology of the new nodes.
func (h shardHarness) startAppendedGroup(executable string, file *topology.Topology) (_ *harness, stopNodes func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var processes sync.WaitGroup
	for slot := range platform.GroupSize {
		flags := h.getNodeFlags(file, platform.NodeID{Group: appendedGroup, Slot: slot})
		processes.Go(func() {
			err := childprocess.Run(exec.CommandContext(ctx, executable, append([]string{"node"}, flags...)...), nil)
			if ctx.Err() == nil {
				h.Errorf("node %d/%d has exited: %v", appendedGroup, slot, err)
			}
		})
	}
	stopNodes = func() {
		cancel()
		processes.Wait()
	}
	h.Cleanup(stopNodes)
	appended := &harness{T: h.T, ctx: h.ctx}
	appended.connectClient([]string{file.Groups[appendedGroup].Nodes[0].Client})
	return appended, stopNodes
}

func (h *harness) waitForAppendedGroup(description string, condition func(*reprisev1.GroupReport) bool) {
	h.Helper()
	address := h.client.GetTopology().Groups[appendedGroup].Addresses[0]
	h.waitForClusterStatus(address, description, func(status *reprisev1.ClusterStatus) bool {
		return condition(status.Groups[appendedGroup])
	})
}

// requireExclusion requires that appended gets a refusal for each ID and key that its topology moves to the new group.
func (h shardHarness) requireExclusion(appended *harness) {
	h.Helper()
	appended.waitForAppendedGroup("the new group is unavailable", func(group *reprisev1.GroupReport) bool {
		return group.Health == reprisev1.Health_HEALTH_UNAVAILABLE &&
			strings.Contains(fmt.Sprint(group.Problems), exclusionText)
	})
	var failures []error
	for _, account := range h.accounts {
		if id := "deposit-" + account; appended.client.GetHomeGroup(id) == appendedGroup {
			_, startErr := appended.client.Start(h.ctx, client.StartRequest{
				ID: id, Program: settlement.DepositProgram, Input: settlement.Deposit{Account: account, Amount: shardedDeposit},
			})
			_, waitErr := appended.client.Wait(h.ctx, id)
			failures = append(failures, startErr, waitErr)
		}
	}
	movedIndex := slices.IndexFunc(h.accounts, func(account string) bool {
		address := keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account)
		return keyspace.GetOwner(address, appendedGroup+1) == appendedGroup
	})
	_, err := appended.client.Read(h.ctx, client.ReadKey{Counter: settlement.AccountsCounter, Key: h.accounts[movedIndex]})
	if len(failures) == 0 {
		h.Fatal("no ID belongs to the new group")
	}
	for index, failure := range append(failures, err) {
		if !strings.Contains(fmt.Sprint(failure), exclusionText) {
			h.Errorf("request %d has the error %v, expected %q", index, failure, exclusionText)
		}
	}
}

func TestTopologyWithOtherGroupsIsRefused(t *testing.T) {
	t.Parallel()
	executable := filepath.Join(binaryDirectory, "reprise")
	h := startShardedCluster(t, executable, filepath.Join(binaryDirectory, "program"))
	longer, id := h.newLongerTopology(), platform.NodeID{Slot: 4}

	h.initializeAppendedGroup(executable, longer)
	appended, stopNodes := h.startAppendedGroup(executable, longer)
	h.requireExclusion(appended)
	h.waitForProblem("its topology has 3 groups, and that of this node 2")
	appended.waitForClusterStatus(longer.Groups[appendedGroup].Nodes[0].Client, "the old groups refuse the new node",
		func(status *reprisev1.ClusterStatus) bool {
			return strings.Contains(fmt.Sprint(status.Groups[0].Problems), "the topologies differ")
		})
	stopNodes()

	h.requireNoError(h.cluster.Terminate(id))
	h.requireRefusedStart(longer, id)
	h.requireRefusedStart(h.newShorterTopology(), id)
	// An empty directory learns the map from its group, and does not keep a wrong one.
	h.requireNoError(h.cluster.Erase(id))
	h.requireRefusedStart(h.newShorterTopology(), id)
	h.restartWith(executable, id)
	h.requireSingleDeposits()
}
