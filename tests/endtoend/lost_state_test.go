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
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	var accounts [2]string
	for index := range 16 {
		account := fmt.Sprint("account-", index)
		h.depositFunds(account, 100)
		accounts[keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account), 2)] = account
	}
	h.requireBalances(accounts[:], 100, 100)
	h.requireLostStateAfterInit(accounts[1])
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
	h.requireLostStateAfterInit(account)
}

// requireLostStateAfterInit erases and initializes the disks of group 1, which owns account.
func (h *harness) requireLostStateAfterInit(account string) {
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	for slot := range platform.GroupSize {
		node := platform.NodeID{Group: 1, Slot: slot}
		h.requireNoError(h.cluster.Erase(node))
		paths := h.cluster.GetPaths(node)
		h.requireNoError(os.RemoveAll(paths.RuntimeDirectory))
		output, err := exec.Command(filepath.Join(binaryDirectory, "reprise"), "node", "init", "--topology", h.cluster.GetTopologyPath(),
			"--group", "1", "--slot", strconv.Itoa(slot), "--data-dir", paths.DataDirectory).CombinedOutput()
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
