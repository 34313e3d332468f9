package endtoend

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/backup"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// depositAndStream commits one deposit per account. The stream from cursor must have exactly those.
func (h *harness) depositAndStream(cursor uint64, accounts ...string) (nextCursor uint64) {
	h.Helper()
	for _, account := range accounts {
		h.depositFunds(account, 1)
	}
	return h.requireStreamedDeposits(cursor, accounts...)
}

func (h *harness) requireStreamedDeposits(cursor uint64, accounts ...string) (nextCursor uint64) {
	h.Helper()
	options := client.WatchOptions{Cursors: []uint64{cursor}}
	outcomes, nextCursor := h.streamUntil(h.client, options, "deposit-"+accounts[len(accounts)-1])
	isDeposit := func(outcome client.Transaction, account string) bool { return outcome.ID == "deposit-"+account }
	if !slices.EqualFunc(outcomes, accounts, isDeposit) || nextCursor <= cursor {
		h.Fatalf("the stream from %d to %d has %+v, expected the deposits %q", cursor, nextCursor, outcomes, accounts)
	}
	return nextCursor
}

func (h *harness) requireCursorRefusal(cursor uint64, expectedText string) {
	h.Helper()
	options := client.WatchOptions{Cursors: []uint64{cursor}}
	err := h.client.WatchOutcomes(h.ctx, options, func(client.OutcomeBatch) error {
		return errors.New("the cursor was accepted")
	})
	h.requireErrorCode(err, client.ErrFailedPrecondition, expectedText)
	h.requireCommand(false, expectedText, "tx", "watch", fmt.Sprint("--cursor=", cursor))
}

func TestCursorOfAnotherHistoryIsRefused(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, localcluster.Config{}), t.TempDir()
	earlyCursor := source.depositAndStream(0, "a")
	backupCursor := source.depositAndStream(earlyCursor, "b")
	source.requireCursorRefusal(1000, "beyond the end")
	source.requireCursorRefusal(earlyCursor^1, "continue with cursor 0")
	_, err := source.client.CreateBackup(source.ctx, directory, client.BackupOptions{})
	source.requireNoError(err)
	lostCursor := source.depositAndStream(backupCursor, "c", "d")
	source.cluster.Stop()

	h, _ := startRestoredCluster(t, directory, localcluster.Config{})
	manifest, err := backup.ReadManifest(directory)
	h.requireNoError(err)
	backupSequence := manifest.Groups[0].HistorySequence
	advice := fmt.Sprint("continue with cursor ", backupSequence)
	h.requireCursorRefusal(lostCursor, advice)
	h.requireCommand(true, "running", "restore", "resume", "--source-stopped")
	// The restored history grows past lostCursor, and even has the same IDs at the same sequences.
	h.depositAndStream(backupCursor, "c", "d", "e")
	h.requireCursorRefusal(lostCursor, advice)
	h.requireCursorRefusal(backupSequence+1, advice)
	h.requireStreamedDeposits(backupSequence, "c", "d", "e")
	h.requireStreamedDeposits(earlyCursor, "b", "c", "d", "e")
}
