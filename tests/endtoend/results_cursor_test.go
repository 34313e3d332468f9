package endtoend

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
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
	h.requireCommand(true, "running", "restore", "resume")
	// The restored history grows past lostCursor, and even has the same IDs at the same sequences.
	h.depositAndStream(backupCursor, "c", "d", "e")
	h.requireCursorRefusal(lostCursor, advice)
	h.requireCursorRefusal(backupSequence+1, advice)
	h.requireStreamedDeposits(backupSequence, "c", "d", "e")
	h.requireStreamedDeposits(earlyCursor, "b", "c", "d", "e")
}

func TestStaleCursorIsRefusedAfterTheRestoreOfThePreviousReleasesBackup(t *testing.T) {
	t.Parallel()
	buildBridge(t, buildinfo.Bridge6)
	config := localcluster.Config{Binary: buildReleasePackage(t, previousrelease.Version6, "cmd/reprise"), Directory: t.TempDir()}
	source, _ := startConfiguredCluster(t, config)
	executable, err := os.ReadFile(buildReleasePackage(t, previousrelease.Version6, "tests/endtoend/testdata/program"))
	source.requireNoError(err)
	_, err = source.client.Deploy(source.ctx, executable)
	source.requireNoError(err)
	backupCursor, directory := source.depositAndStream(0, "a"), t.TempDir()
	_, err = source.client.CreateBackup(source.ctx, directory, client.BackupOptions{})
	source.requireNoError(err)
	lostCursor := source.depositAndStream(backupCursor, "b")
	source.cluster.Stop()

	h, _ := startRestoredCluster(t, directory, localcluster.Config{})
	// A majority suffices to resume.
	h.requireNoError(h.cluster.Kill(platform.NodeID{}))
	h.requireCommand(true, "running", "restore", "resume")
	h.depositAndStream(backupCursor, "c", "d", "e")
	manifest, err := backup.ReadManifest(directory)
	h.requireNoError(err)
	h.requireCursorRefusal(lostCursor, fmt.Sprint("continue with cursor ", manifest.Groups[0].HistorySequence))
}

func TestCursorOfAnotherGroupIsRefused(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	// Group 1 gets the longer history, so that the cursor of group 0 is not beyond its end.
	for index, group := range []int{0, 1, 1, 1} {
		request := newWaiter(h.findName(fmt.Sprint("empty-", index), group), "receive", 0)
		h.programs.startAll(request)
		h.requireResults("", request)
	}
	errReceived := errors.New("the stream has delivered an outcome")
	readFirstCursor := func(group int, cursors ...uint64) (cursor uint64, err error) {
		options := client.WatchOptions{Cursors: cursors}
		err = h.client.WatchOutcomes(h.ctx, options, func(batch client.OutcomeBatch) error {
			if batch.Group != group || len(batch.Transactions) == 0 {
				return nil
			}
			cursor = batch.Cursor
			return errReceived
		})
		return cursor, err
	}
	cursor, err := readFirstCursor(0, 0, 0)
	if err != errReceived {
		t.Fatalf("the stream from the start ends with %v, expected an outcome", err)
	}
	_, err = readFirstCursor(1, cursor, cursor)
	h.requireErrorCode(err, client.ErrFailedPrecondition, "is not a position in the history of group 1")
}
