package endtoend

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestReinitializedGroupDoesNotServe(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	var accounts [2]string
	for index := range 16 {
		account := fmt.Sprint("account-", index)
		h.depositFunds(account, 100)
		accounts[keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account), 2)] = account
	}
	h.requireBalances(accounts[:], 100, 100)
	h.requireLostStateAfterInit(1, accounts[1])
	h.requireBalances(accounts[:1], 100)
}

func TestReinitializedGroupDoesNotServeAfterOnlyLocalCommits(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	account := "account"
	for keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account), 2) != 1 {
		account += "-"
	}
	// The home of this ID is the owner of the account.
	h.startTransaction(account, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: 100})
	h.requireOutcome(account, "")
	h.requireLostStateAfterInit(1, account)
}

// The new state of group 0 has the initial shard map, which has no other group.
func TestReinitializedGroupDoesNotServeAfterTheClusterHasGrown(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	h.depositFunds("account", 100)
	h.beginResize(2, 2)
	h.runClusterCommand(true, "shards moved", "resize", "--pause")
	h.requireLostStateAfterInit(0, "account")
	// The messages of a move also reveal the loss, but only to a leader that already serves.
	for _, node := range h.cluster.GetTopology().ListNodeIDs()[:platform.GroupSize] {
		nodeLog, err := os.ReadFile(h.cluster.GetPaths(node).LogFile)
		h.requireNoError(err)
		if strings.Contains(string(nodeLog), "serving as leader") {
			t.Errorf("node %v has served after the initialization", node)
		}
	}
}

// requireLostStateAfterInit erases and initializes the disks of group, which owns account under the initial shard map.
func (h *harness) requireLostStateAfterInit(group int, account string) {
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: group, Slot: slot}))
	}
	for slot := range platform.GroupSize {
		node := platform.NodeID{Group: group, Slot: slot}
		h.requireNoError(h.cluster.Erase(node))
		paths := h.cluster.GetPaths(node)
		h.requireNoError(os.RemoveAll(paths.RuntimeDirectory))
		h.requireNoError(os.Truncate(paths.LogFile, 0))
		output, err := exec.Command(filepath.Join(binaryDirectory, "reprise"), "node", "init", "--topology", h.cluster.GetTopologyPath(),
			"--group", strconv.Itoa(group), "--slot", strconv.Itoa(slot), "--data-dir", paths.DataDirectory).CombinedOutput()
		if err != nil {
			h.Fatalf("node init: %v\n%s", err, output)
		}
	}
	h.requireNoError(h.cluster.Recover())

	h.waitForClusterStatus(h.cluster.GetClientAddresses()[0], "the lost state is reported", func(status *reprisev1.ClusterStatus) bool {
		return !isClusterHealthy(status) && strings.Contains(status.String(), "lost_state")
	})
	ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
	defer cancel()
	if snapshot, err := h.client.Read(ctx, client.ReadKey{Counter: settlement.AccountsCounter, Key: account}); err == nil {
		h.Errorf("the group answered a read with %+v", snapshot)
	}
}
