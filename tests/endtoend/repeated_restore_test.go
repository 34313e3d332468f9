package endtoend

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/admin/backup"
)

// The source cluster is backdated, so its backup is much older than that of the first restored cluster.
func TestRepeatedRestoresKeepCursorsAndSendNoForgottenRequest(t *testing.T) {
	t.Parallel()
	feed := startCountedFeed(t)
	config, firstBackup, secondBackup := feed.newConfig(1), t.TempDir(), t.TempDir()
	config.Binary, config.Directory = buildBackdatedNode(t), t.TempDir()
	h, c := startConfiguredCluster(t, config)
	h.requireCommand(true, "", "deploy", filepath.Join(binaryDirectory, "program"))
	contract := newLoadContract(0)
	h.depositFunds("account-0", loadDeposit)
	contract.Deadline = 30 * 24 * time.Hour
	c.startAll(contract)
	h.requireCommand(true, "Created backup", "backup", "create", firstBackup)
	h.depositFunds("undone", 1)
	undoneCursor := h.requireStreamedDeposits(0, "account-0", "undone")
	h.cluster.Stop()
	manifest, err := backup.ReadManifest(firstBackup)
	h.requireNoError(err)

	h, _ = startRestoredCluster(t, firstBackup, config)
	h.confirmAll()
	h.requireCommand(true, "running", "restore", "resume")
	h.depositFunds("later", 1)
	h.requireCommand(true, "Created backup", "backup", "create", secondBackup)
	h.cluster.Stop()

	h, c = startRestoredCluster(t, secondBackup, config)
	h.confirmAll()
	h.requireCommand(true, "running", "restore", "resume")
	advisedCursor := manifest.Groups[0].HistorySequence
	h.requireCursorRefusal(undoneCursor, fmt.Sprint("continue with cursor ", advisedCursor))
	h.requireStreamedDeposits(advisedCursor, "later")

	c.sendAll(newProof(contract))
	h.waitForHeldRequests(1)
	statuses, err := h.client.GetRestoreStatus(h.ctx)
	h.requireNoError(err)
	if actual, expected := statuses[0].HeldEndpoints[0].BackupTimeMicros, manifest.Groups[0].TimeMicros; actual != expected {
		t.Errorf("the endpoint is held since %d, expected the time %d of the first backup", actual, expected)
	}
	if requestCount := feed.requestCount.Load(); requestCount != 0 {
		t.Fatalf("the endpoint has received %d requests, expected none", requestCount)
	}
	h.releaseEndpoint("fuel-price")
	h.requireOutcome(contract.ID, "")
}
