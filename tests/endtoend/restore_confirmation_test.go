package endtoend

import (
	"errors"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

var confirmationCount = flag.Int("confirmations", 0, "the number of suspended transactions in TestMeasureConfirmations")

func (h *harness) listUnconfirmed() (ids []string) {
	h.Helper()
	for id, err := range h.client.ListUnconfirmedTransactions(h.ctx) {
		h.requireNoError(err)
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// confirmAll confirms the open transactions of a restored cluster, and those that start later with laterIDs.
func (h *harness) confirmAll(laterIDs ...string) {
	h.Helper()
	_, err := h.client.ConfirmTransactions(h.ctx, append(h.listUnconfirmed(), laterIDs...)...)
	h.requireNoError(err)
}

func (h *harness) requireUnconfirmed(expected ...string) {
	h.Helper()
	if ids := h.listUnconfirmed(); !slices.Equal(ids, slices.Sorted(slices.Values(expected))) {
		h.Fatalf("the unconfirmed transactions are %q, expected %q", ids, expected)
	}
}

func (h *harness) waitForHeldTransactions(expectedCount int) {
	h.Helper()
	filter := &reprisev1.TransactionFilter{Statuses: []reprisev1.TransactionState{reprisev1.TransactionState_TRANSACTION_STATE_HELD}}
	h.waitUntil(fmt.Sprint(expectedCount, " transactions are held"), func() bool {
		list, err := h.client.ListTransactions(h.ctx, &reprisev1.ListTransactionsRequest{Filter: filter})
		return err == nil && len(list.Transactions) == expectedCount
	})
}

func (d *archiveDrill) waitForWait(id string, kind reprisev1.WaitKind) {
	d.Helper()
	d.waitUntil(fmt.Sprint(id, " has the wait ", kind), func() bool {
		description, err := d.client.DescribeTransaction(d.ctx, id)
		return err == nil && slices.Contains(description.Summary.WaitsFor, kind)
	})
}

func TestLossyRestoreRunsOnlyConfirmedTransactions(t *testing.T) {
	t.Parallel()
	d, backupDirectory := startOrderDrill(t, 2, topology.Archive{}), t.TempDir()
	followUpID := keyspace.NewFollowUpID("refunded")
	inputs := map[string]order{
		"replaced": {Queue: "replaced", Job: "job"},
		"internal": {Queue: "internal", Credit: "internal"},
		"late":     {Queue: "late", Job: "late"},
		"parent":   {Queue: "parent", Child: &order{Job: "new-child"}},
		"revised":  {Queue: "revised", Child: &order{Job: "job"}},
		// Each of these has a descendant that is open in the backup.
		"grandparent": {Child: &order{Child: &order{Queue: "grandchild", Job: "grandchild"}}},
		"staged":      {Child: &order{Queue: "of-stage", Job: "of-stage"}, Next: &order{Queue: "staged", Credit: "staged"}},
		"refunded":    {Refund: &order{Queue: "refund", Job: "refund"}, Queue: "never"},
	}
	for id, input := range inputs {
		d.startTransaction(id, "order", input)
	}
	d.waitForWait("refunded", reprisev1.WaitKind_WAIT_KIND_MESSAGE)
	d.requireCommand(true, "", "tx", "cancel", "refunded")
	for _, id := range []string{"grandparent-child-child", "staged", "staged-child", followUpID} {
		d.waitForWait(id, reprisev1.WaitKind_WAIT_KIND_MESSAGE)
	}
	d.requireCommand(false, "was not restored", "restore", "confirm", "late")
	d.requireCommand(true, "Created backup", "backup", "create", backupDirectory)
	d.requireCommand(true, "", "tx", "cancel", "replaced")
	d.requireCommand(true, "", "tx", "cancel", "internal")
	d.startTransaction("replacement", "order", order{Job: "job"})
	d.requireOutcome("replacement", "")

	// No client repeats a cancellation, and the messages arrive that were too late in the source.
	d.restoreBackup(backupDirectory)
	d.requireUnconfirmed("replaced", "internal", "late", "parent", "revised", "grandparent-child-child", "staged", "staged-child", followUpID)
	for _, queue := range []string{"replaced", "internal", "late", "parent", "grandchild", "of-stage", "staged", "refund"} {
		d.sendToQueue(queue)
	}
	d.waitForHeldTransactions(3)
	d.requireCommand(true, "reprise restore confirm", "tx", "describe", "internal")
	listPath := filepath.Join(t.TempDir(), "ids.txt")
	d.requireNoError(os.WriteFile(listPath, []byte("\ufeffreplacement\r\n\r\ngrandparent \r\n\"staged\"\r\nparent\r\nrefunded"), 0o600))
	d.requireCommand(true, "Confirmed 5 IDs, for which 5 transactions were waiting.\nNo transaction has 1 of the IDs", "restore", "confirm", "--file", listPath)
	d.startTransaction("replacement", "order", order{Job: "job"})
	d.waitForHeldRequests(7)
	d.requireNoError(os.WriteFile(listPath, []byte("revised-child\n"), 0o600))
	d.requireCommand(false, "is both confirmed and in --aborted", "restore", "confirm", "revised-child", "--aborted", listPath)
	d.requireCommand(true, "Recorded 1 aborts.", "restore", "confirm", "revised", "--aborted", listPath)
	d.requireUnconfirmed("replaced", "internal", "late")
	processed, _ := d.bank.listPayments()
	d.requireCommand(true, "booked 1 replies and sent 4 requests.\n2 requests leave once", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
	d.requireCommand(true, "", "restore", "resume")
	d.sendToQueue("revised")
	d.requireOutcome("revised", "")
	d.waitUntil("the child that a client has replaced has aborted", func() bool {
		found, err := d.client.Lookup(d.ctx, "revised-child")
		return err == nil && found[0].Status == client.StatusAborted
	})
	d.startTransaction("new", "order", order{Job: "new"})
	for _, id := range []string{"new", "replacement", "parent-child", "grandparent-child-child", "staged", "staged-child", followUpID} {
		d.requireOutcome(id, "")
	}

	// The marks outlast a restart and a move.
	d.restartNodes(func() {})
	d.waitUntil("the timers have caught up", func() bool {
		statuses, err := d.client.GetRestoreStatus(d.ctx)
		return err == nil && statuses[0].TimerLagMicros+statuses[1].TimerLagMicros == 0
	})
	for _, id := range []string{"late", "internal"} {
		d.requireCommand(true, "", "cluster", "move", fmt.Sprint(keyspace.GetTransactionShard(id)), fmt.Sprint(1-d.client.GetHomeGroup(id)))
	}
	d.requireUnconfirmed("replaced", "internal", "late")
	d.waitForStatusFailure("unconfirmed after a restore")
	result, err := d.client.ConfirmTransactions(d.ctx, "late")
	if err != nil || result.ConfirmedCount != 1 {
		t.Errorf("the confirmation returns %+v and %v, expected one transaction", result, err)
	}
	d.requireOutcome("late", "")
	for _, id := range []string{"replaced", "internal"} {
		d.requireCommand(true, "", "tx", "cancel", id)
		d.requireOutcome(id, "cancelled")
	}
	d.requireUnconfirmed()
	d.requireCredit("internal", 0)
	d.requireLedgerEqualsBank(&d.bank.payoutBank, "job", "grandchild", "of-stage", "new-child", "refund", "new", "late")
}

func TestConfirmationNeedsTheScopeOfItsTransaction(t *testing.T) {
	t.Parallel()
	config, directory := localcluster.Config{Secure: true}, t.TempDir()
	h := startCluster(t, config)
	_, err := h.client.CreateBackup(h.ctx, directory, client.BackupOptions{})
	h.requireNoError(err)
	h.cluster.Stop()
	h, _ = startRestoredCluster(t, directory, config)
	for scope, isAllowed := range map[string]bool{"start:id=a/*": true, "cancel:id=a/*": true, "start:id=b/*": false, "start:program=deposit": false, "inspect": false} {
		token, _ := h.createToken("client", "--scope="+scope)
		connected := h.connectWithToken(token)
		if _, err := connected.ConfirmTransactions(h.ctx, "a/1"); isAllowed && err != nil || !isAllowed && !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("a confirmation with the scope %s has the error %v, expected success: %t", scope, err, isAllowed)
		}
		if _, err := connected.UndoSourceAborts(h.ctx, "a/1"); !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("undoing an abort with the scope %s has the error %v, expected %v", scope, err, client.ErrPermissionDenied)
		}
	}
}

func TestUpgradeDuringALossyRestoreMakesItsTransactionsUnconfirmed(t *testing.T) {
	t.Parallel()
	d, backupDirectory := &archiveDrill{}, t.TempDir()
	server := httptest.NewServer(&d.bank)
	t.Cleanup(server.Close)
	config := localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		"bank": {URL: server.URL, Idempotent: true}, "rates": {URL: server.URL + "/rates", ReadOnly: new(true)},
	}}
	h := startPreviousCluster(t, config, "payouts")
	h.startTransaction("held", "pay", "held")
	h.startTransaction("suspended", "pay", "suspended")
	h.runPreviousRelease("backup", "create", backupDirectory)
	h.cluster.Stop()
	config.Binary, config.Directory = h.linkPath, t.TempDir()
	d.config.Binary, d.harness = h.previousPath, h.harness
	d.runExecutable("restore", "dev", backupDirectory, "--data-dir", config.Directory)
	h.harness, _ = startConfiguredCluster(t, config)
	d.harness = h.harness
	d.submitJobs("held", "held", "held")
	d.waitForHeldRequests(1)
	d.requireCommand(false, "run 'reprise cluster upgrade' first", "restore", "release", "bank", "--processed", os.DevNull)
	d.requireCommand(false, "run 'reprise cluster upgrade' first", "restore", "confirm", "held")
	d.requireCommand(false, "run 'reprise cluster upgrade' first", "restore", "unconfirmed")
	d.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	d.requireUnconfirmed("held", "suspended")
	d.requireCommand(true, "sent 0 requests.\n1 requests leave once", "restore", "release", "bank", "--processed", os.DevNull)
	d.requireCommand(true, "", "restore", "confirm", "held")
	d.requireOutcome("held", "")
	d.requireUnconfirmed("suspended")
}

// A directory that loses its latest files, or whose mount point is replaced by another copy, looks like that of an earlier disaster.
func TestDirectoryWithoutAWitnessIsRestoredAsLossy(t *testing.T) {
	t.Parallel()
	firstDirectory, secondDirectory, mountPoint := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "archive")
	mountDirectory(t, mountPoint, firstDirectory)
	d := startPayoutDrill(t, 1, topology.Archive{URL: "file://" + mountPoint})
	d.waitForArchive()
	d.restartNodes(func() {
		d.requireNoError(os.CopyFS(secondDirectory, os.DirFS(firstDirectory)))
		mountDirectory(t, mountPoint, secondDirectory)
	})
	d.payJob("job")
	d.cluster.Stop()
	mountDirectory(t, mountPoint, firstDirectory)
	d.planRestore("the archive has no witness")
	requireCommand(t, true, "The restore is lossy", "restore", "seal", d.getPlanPath(), "--stop-source")
	requireCommand(t, false, "get the list from the service", "restore", "orphans", d.getPlanPath(), "bank")
	d.startRestoredCluster()
	d.requireCommand(true, "", "restore", "confirm", "job")
	processed, _ := d.bank.listPayments()
	d.requireCommand(true, "booked 1 replies and sent 0", "restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...))
	d.resumeAndCheck()
}

func TestMeasureConfirmations(t *testing.T) {
	if *confirmationCount == 0 {
		t.Skip("-confirmations is not set")
	}
	d, backupDirectory, listPath := startOrderDrill(t, 1, topology.Archive{}), t.TempDir(), filepath.Join(t.TempDir(), "ids.txt")
	d.ctx = t.Context()
	var list strings.Builder
	var starts sync.WaitGroup
	for number := range *confirmationCount {
		id := fmt.Sprint("contract-", number)
		fmt.Fprintln(&list, id)
		starts.Add(1)
		d.requireNoError(d.client.StartAsync(d.ctx, client.StartRequest{ID: id, Program: "order", Input: order{Queue: id}}, func(_ client.WriteResult, err error) {
			defer starts.Done()
			if err != nil {
				t.Error(err)
			}
		}))
	}
	starts.Wait()
	d.requireNoError(os.WriteFile(listPath, []byte(list.String()), 0o600))
	d.requireCommand(true, "Created backup", "backup", "create", backupDirectory)
	d.restoreBackup(backupDirectory)
	d.ctx = t.Context()
	measureStep := func(name string, runStep func()) {
		startTime := time.Now()
		runStep()
		t.Logf("%s: %v", name, time.Since(startTime).Round(time.Millisecond))
	}
	measureStep("the list of the unconfirmed transactions", func() {
		if count := len(d.listUnconfirmed()); count != *confirmationCount {
			t.Errorf("%d transactions are unconfirmed, expected %d", count, *confirmationCount)
		}
	})
	measureStep("their confirmation", func() {
		d.requireCommand(true, fmt.Sprintf("for which %d transactions were waiting", *confirmationCount), "restore", "confirm", "--file", listPath)
	})
	d.requireUnconfirmed()
}
