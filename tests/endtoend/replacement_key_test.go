package endtoend

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/topology"
)

// runExecutable is requireCommand for the executable of the running cluster.
func (d *archiveDrill) runExecutable(arguments ...string) {
	d.Helper()
	if output, err := exec.CommandContext(d.ctx, d.config.Binary, arguments...).CombinedOutput(); err != nil {
		d.Fatalf("reprise %q fails with %v:\n%s", arguments, err, output)
	}
}

// reassignFirstKey leaves a restored cluster in which the first payment of the ID "worker" needs a replacement key.
func (d *archiveDrill) reassignFirstKey() {
	getAddressFlag := func() string { return "--address=" + strings.Join(d.cluster.GetClientAddresses(), ",") }
	emptyBackup := d.TempDir()
	d.runExecutable("backup", "create", emptyBackup, getAddressFlag())
	d.takeEqualJob("worker")
	d.requireOutcome("worker", "")
	d.cluster.Stop()
	d.config.Directory = d.TempDir()
	d.runExecutable("restore", "dev", emptyBackup, "--data-dir", d.config.Directory)
	d.harness, _ = startConfiguredCluster(d.T, d.config)
	d.takeEqualJob("other")
	processed, _ := d.bank.listPayments()
	processed[0].AssignTo = d.waitForHeldRequests(1)[0].Key
	d.runExecutable("restore", "release", "bank", "--processed", writeJSONLines(d.harness, processed...), getAddressFlag())
	if d.config.Binary == getNodeExecutable() { // Earlier releases have no confirmations.
		d.confirmAll("worker")
	}
	d.requireOutcome("other", "")
}

func TestAuditOfAnAbortAfterAReplacementKeyVerifies(t *testing.T) {
	t.Parallel()
	d := startPayoutDrill(t, 1, topology.Archive{})
	d.reassignFirstKey()
	d.startTransaction("worker", "pay", "worker")
	_, err := d.client.Send(d.ctx, client.Message{ID: "job", Name: "jobs", Key: []string{"worker"}, Payload: []string{""}})
	d.requireNoError(err)
	d.waitUntil("the empty key of the ledger holds the transaction", func() bool {
		transactions, err := d.client.Lookup(d.ctx, "worker")
		return err == nil && transactions[0].Held
	})
	d.requireCommand(true, "Terminated", "tx", "terminate", "worker")
	key := d.requireOutcome("worker", abortcode.Terminated).SentRequests[0].IdempotencyKey
	executable, exportPath := filepath.Join(t.TempDir(), "payouts"), filepath.Join(t.TempDir(), "export")
	requireCommand(t, true, "", "build", "./testdata/payouts", "--output", executable)
	d.requireCommand(true, "", "export", "worker", "--output", exportPath)
	requireCommand(t, true, key, "verify", exportPath, "--executable", executable, "--unsigned=bank", "--unsigned=rates")
}
