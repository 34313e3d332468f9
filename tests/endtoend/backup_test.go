package endtoend

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// startRestoredCluster restores a backup into a new directory, and starts that cluster.
func startRestoredCluster(t *testing.T, backupDirectory string, config localcluster.Config) (*harness, *programCluster) {
	t.Helper()
	config.Binary, config.Directory = filepath.Join(binaryDirectory, "reprise"), t.TempDir()
	requireCommand(t, true, "Restored", "restore", "dev", backupDirectory, "--data-dir", config.Directory)
	return startConfiguredCluster(t, config)
}

func (h *harness) listNodesWithCheckpoint() (ids []platform.NodeID) {
	for group := range h.cluster.GetTopology().Groups {
		for slot := range platform.GroupSize {
			id := platform.NodeID{Group: group, Slot: slot}
			if entries, _ := os.ReadDir(filepath.Join(h.cluster.GetPaths(id).DataDirectory, "checkpoint.tmp")); len(entries) > 0 {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (h *harness) waitUntilCheckpointsAreDeleted() {
	h.Helper()
	h.waitUntil("every checkpoint is deleted", func() bool { return len(h.listNodesWithCheckpoint()) == 0 })
}

func (h *harness) lookUpContracts(contracts []client.StartRequest) []client.Transaction {
	h.Helper()
	var ids []string
	for _, contract := range contracts {
		ids = append(ids, contract.ID)
	}
	transactions, err := h.client.Lookup(h.ctx, ids...)
	h.requireNoError(err)
	return transactions
}

// createBackupWithFailures kills each group's leader, and each node that has a checkpoint, once the first
// checkpoint is ready.
func (h *harness) createBackupWithFailures(directory string) {
	// A node that still had an earlier backup's checkpoint could be the third one killed in its group.
	h.waitUntilCheckpointsAreDeleted()
	var notices []string
	var killErr error
	killNodes := sync.OnceFunc(func() {
		faultTargets := h.listNodesWithCheckpoint()
		for group := range h.cluster.GetTopology().Groups {
			leader, err := h.cluster.FindLeader(h.ctx, group)
			faultTargets, killErr = append(faultTargets, leader), errors.Join(killErr, err)
		}
		for _, faultTarget := range faultTargets {
			killErr = errors.Join(killErr, h.cluster.Kill(faultTarget))
		}
	})
	_, err := h.client.CreateBackup(h.ctx, directory, client.BackupOptions{
		OnProgress: func(int64, int64) { killNodes() },
		OnNotice:   func(notice string) { notices = append(notices, notice) },
	})
	h.requireNoError(errors.Join(err, killErr))
	if !slices.ContainsFunc(notices, func(notice string) bool { return strings.Contains(notice, "Attempt 1 has failed") }) {
		h.Fatalf("the notices are %q, expected a failed attempt", notices)
	}
}

func TestBackupUnderLoadRestoresEveryContract(t *testing.T) {
	t.Parallel()
	feed := startCountedFeed(t)
	config := feed.newConfig(2)
	h := startCluster(t, config)
	load := startContractLoad(h)
	directories := []string{filepath.Join(t.TempDir(), "first"), t.TempDir()}

	acknowledged := []acknowledgedWrites{load.getAcknowledged()}
	h.requireCommand(true, `"group_count": 2`, "backup", "create", directories[0], "--json")
	h.requireCommand(false, "is not empty", "backup", "create", directories[0])
	load.waitForCommits(100)
	acknowledged = append(acknowledged, load.getAcknowledged())
	h.createBackupWithFailures(directories[1])
	load.waitForCommits(100)
	contracts := load.stopLoad()

	// A cancelled backup leaves nothing behind, and neither do the killed nodes once they have restarted.
	ctx, cancel := context.WithCancel(h.ctx)
	cancelledDirectory := t.TempDir()
	_, err := h.client.CreateBackup(ctx, cancelledDirectory, client.BackupOptions{OnProgress: func(int64, int64) { cancel() }})
	cancel()
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the cancelled backup has the error %v", err)
	}
	h.requireNoError(backup.CheckEmptyDirectory(cancelledDirectory))
	h.requireNoError(h.cluster.Recover())
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
	h.waitUntilCheckpointsAreDeleted()

	sourcePayouts := (&programCluster{TB: t, ctx: h.ctx, nodes: h.cluster, client: h.client}).settleContracts(contracts)
	h.cluster.Stop()
	for index, directory := range directories {
		t.Run(fmt.Sprint("backup ", index), func(t *testing.T) {
			requireCommand(t, true, "Verified backup", "backup", "verify", directory)
			requestCount := feed.requestCount.Load()
			h, c := startRestoredCluster(t, directory, config)
			h.checkRestoredCluster(c, acknowledged[index])
			if count := feed.requestCount.Load() - requestCount; count != 0 {
				t.Fatalf("the cluster has sent %d requests before the release", count)
			}
			// The hold is replicated state, and an erased node gets the restored snapshot from its peers.
			leader, err := h.cluster.FindLeader(h.ctx, 0)
			h.requireNoError(errors.Join(err, h.cluster.Erase(leader), h.cluster.Restart(leader)))
			h.requireCommand(true, "Held endpoint:", "restore", "status")
			h.confirmAll()
			h.releaseEndpoint(settlement.FuelPriceEndpoint)
			h.requireCommand(true, "running", "restore", "resume")

			// The clients repeat every write. Each contract runs once, and gets the quote that it got in the source.
			c.startAll(contracts...)
			if payouts := c.settleContracts(contracts); !slices.Equal(payouts, sourcePayouts) {
				t.Fatalf("the payouts differ from those of the source cluster")
			}
			h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, leader, true))
			exportPath := filepath.Join(t.TempDir(), "export")
			h.requireCommand(true, "", "export", contracts[len(contracts)-1].ID, "--output", exportPath)
			requireCommand(t, true, "is verified", "verify", exportPath, "--executable", filepath.Join(binaryDirectory, "program"),
				"--public-key=fuel-price="+feed.endpoint.PublicKeys[0])
		})
	}
}

// checkRestoredCluster requires everything that was acknowledged before the backup, and nothing of the last contracts.
func (h *harness) checkRestoredCluster(c *programCluster, acknowledged acknowledgedWrites) {
	balances, err := c.readAccounts(listLoadAccounts()...)
	h.requireNoError(err)
	var total int64
	for _, balance := range balances {
		total += balance
	}
	if total != loadAccountCount*loadDeposit {
		h.Fatalf("the accounts hold %d, expected %d", total, loadAccountCount*loadDeposit)
	}
	var suspended client.StartRequest
	for index, restored := range h.lookUpContracts(acknowledged.starts) {
		contract := acknowledged.starts[index]
		commit, hasCommitted := acknowledged.commits[contract.ID]
		if restored.Status == client.StatusNotFound || (hasCommitted && restored.Timestamp != commit.Timestamp) {
			h.Fatalf("%s is restored as %+v; its acknowledged commit is %+v", contract.ID, restored, commit)
		}
		if restored.Status == client.StatusOpen {
			suspended = contract
		} else if hasCommitted && index%20 == 1 {
			start, startErr := h.client.Start(h.ctx, contract)
			proof, proofErr := h.client.Send(h.ctx, newProof(contract))
			if err := errors.Join(startErr, proofErr); err != nil || !start.Duplicate || !proof.Duplicate {
				h.Fatalf("repeating the writes of %s gives %+v, %+v and the error %v, expected duplicates", contract.ID, start, proof, err)
			}
		}
	}
	// The proof is accepted, but the contract does not ask for its quote.
	c.sendAll(newProof(suspended))
	time.Sleep(200 * time.Millisecond)
}

func TestBackupOutlastsItsLeaderAndNeedsItsScope(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{Secure: true}
	h := startCluster(t, config)
	h.depositFunds("account", 7)
	token, _ := h.createToken("auditor", "--scope=read")
	_, err := h.connectWithToken(token).CreateBackup(h.ctx, t.TempDir(), client.BackupOptions{})
	if !errors.Is(err, client.ErrPermissionDenied) {
		t.Fatalf("a backup with a token for reads has the error %v", err)
	}

	// Once the first backup has its checkpoint, a second one begins and the leader is killed.
	directory, secondDirectory := t.TempDir(), t.TempDir()
	secondNotices, secondResult := make(chan string, 16), make(chan error, 1)
	var killErr error
	interfere := sync.OnceFunc(func() {
		go func() {
			_, err := h.client.CreateBackup(h.ctx, secondDirectory, client.BackupOptions{OnNotice: func(notice string) { secondNotices <- notice }})
			secondResult <- err
			close(secondNotices)
		}()
		if notice := <-secondNotices; !strings.Contains(notice, "Waiting for another backup") {
			t.Errorf("the second backup has the notice %q, expected that it waits", notice)
		}
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		killErr = errors.Join(err, h.cluster.Kill(leader))
	})
	_, err = h.client.CreateBackup(h.ctx, directory, client.BackupOptions{
		OnProgress: func(int64, int64) { interfere() },
		OnNotice:   func(notice string) { t.Errorf("the first backup has the notice %q, expected none", notice) },
	})
	h.requireNoError(errors.Join(err, killErr, <-secondResult))
	requireCommand(t, true, "Verified", "backup", "verify", secondDirectory)
	h.cluster.Stop()

	h, _ = startRestoredCluster(t, directory, config)
	h.requireBalances([]string{"account"}, 7)
	h.requireNoError(h.client.ResumeRestore(h.ctx))
	h.depositFunds("other", 1)
}

func TestOperatorDecidesAboutDeadlinesAndRequests(t *testing.T) {
	t.Parallel()
	feed := startCountedFeed(t)
	feed.endpoint.Idempotent = false
	config := feed.newConfig(1)
	source := startCluster(t, config)
	for _, account := range listLoadAccounts() {
		source.depositFunds(account, loadDeposit)
	}
	source.requireCommand(false, "was not restored", "restore", "status")
	suspended, directory := newLoadContract(0), ""
	source.startTransaction(suspended.ID, suspended.Program, suspended.Input)
	// A slow machine gets another pair of contracts with a longer deadline.
	var overdue []client.StartRequest
	for index, deadline := 1, 2*time.Second; len(overdue) == 0 || source.lookUpContracts(overdue)[0].Status != client.StatusOpen; index, deadline = index+2, 2*deadline {
		for _, contract := range overdue {
			source.requireOutcome(contract.ID, "deadline")
		}
		overdue, directory = []client.StartRequest{newLoadContract(index), newLoadContract(index + 1)}, t.TempDir()
		for _, contract := range overdue {
			contract.Deadline = deadline
			_, err := source.client.Start(source.ctx, contract)
			source.requireNoError(err)
		}
		source.requireCommand(true, "Created backup", "backup", "create", directory)
	}
	source.requireOutcome(overdue[1].ID, "deadline")
	sourceTopology := source.cluster.GetTopologyPath()
	source.cluster.Stop()

	t.Run("unknown outcome", func(t *testing.T) {
		h, c := startRestoredCluster(t, directory, config)
		h.requireCommand(true, `"timers": "stopped"`, "restore", "status", "--json")
		h.confirmAll()
		h.requireCommand(true, `"timers": "catching_up"`, "restore", "resume", "--json")
		h.requireOutcome(overdue[0].ID, "deadline")
		c.sendAll(newProof(suspended))
		held := h.waitForHeldRequests(1)[0]
		h.requireNoError(h.client.Resolve(h.ctx, client.Resolution{TransactionID: suspended.ID, Key: held.Key, Action: client.ResolveUnknown}))
		h.requireOutcome(suspended.ID, settlement.CodeQuoteFailed)
		if requestCount := feed.requestCount.Load(); requestCount != 0 {
			t.Fatalf("the endpoint has received %d requests without a release", requestCount)
		}
	})
	t.Run("release before the resumption", func(t *testing.T) {
		h, c := startRestoredCluster(t, directory, config)
		c.sendAll(newProof(overdue[0]))
		// The source has aborted this contract at its deadline, so its request needs a confirmation after the release.
		h.waitForHeldRequests(1)
		h.requireCommand(true, "1 requests leave once", "restore", "release", settlement.FuelPriceEndpoint, "--processed", os.DevNull)
		if requestCount := feed.requestCount.Load(); requestCount != 0 {
			t.Fatalf("the endpoint has received %d requests, expected none for an unconfirmed contract", requestCount)
		}
		h.confirmAll()
		h.requireOutcome(overdue[0].ID, "")
		h.requireCommand(true, "running", "restore", "resume")
		h.requireCommand(true, "running", "restore", "resume")
		h.requireOutcome(overdue[1].ID, "deadline")
		c.sendAll(newProof(suspended))
		h.requireOutcome(suspended.ID, "")

		// A restored cluster can be backed up, and its ID does not grow.
		origin, _, _ := strings.Cut(h.cluster.GetTopology().ClusterID, ".")
		secondDirectory := t.TempDir()
		id, err := h.client.CreateBackup(h.ctx, secondDirectory, client.BackupOptions{})
		h.requireNoError(err)
		requireCommand(t, true, fmt.Sprintf("ID after a restore: %s.restored-%s\n", origin, id), "backup", "verify", secondDirectory)
	})
	t.Run("refusals", func(t *testing.T) { checkRestoreRefusals(t, directory, sourceTopology) })
}
