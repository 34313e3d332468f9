package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

// This follows steps 1 to 6 of "Upgrading to format version 4" in CHANGELOG.md, for a cluster that has lost a map value.
func TestStoppedUpgradeProcedureKeepsOutcomesAndRepeatsNoPayment(t *testing.T) {
	t.Parallel()
	const programPackage = "tests/endtoend/testdata/paidorders"
	previous := buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s")
	program := buildReleasePackage(t, previousrelease.Version3, programPackage)
	var paymentCount atomic.Int32
	bank := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		paymentCount.Add(1)
		_, _ = io.WriteString(writer, `"paid"`)
	}))
	t.Cleanup(bank.Close)
	config := localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: bank.URL}}}
	h, _ := startUpgradableCluster(t, config, previous)
	h.requireCommand(true, "", "deploy", program)
	outcomes := map[string]client.Transaction{}
	for _, length := range []int{300, 10} {
		id := fmt.Sprint("write-", length)
		h.startTransaction(id, "write", length)
		outcomes[id] = h.requireOutcome(id, "")
	}
	h.startTransaction("payment", "pay", "carrier")
	outcomes["payment"] = h.requireOutcome("payment", "")

	// Steps 1 and 2.
	const damagedKey = `map="orders" key="order"`
	requireCommand(t, true, damagedKey, "backup", "verify", h.createBackupWith(previous))

	// Step 4.
	deployments, err := h.client.ListDeployments(h.ctx)
	h.requireNoError(err)
	h.requireCommand(true, "Paused", "deployment", "pause", deployments[0].Id)
	nodes := h.cluster.GetTopology().ListNodeIDs()
	var terminations errgroup.Group
	for _, id := range nodes {
		terminations.Go(func() error { return h.cluster.Terminate(id) })
	}
	h.requireNoError(terminations.Wait())
	h.startWith(filepath.Join(binaryDirectory, "reprise"), nodes...)

	// Step 5.
	h.waitUntil("the raise to version 4 succeeds", func() bool {
		address := "--address=" + strings.Join(h.cluster.GetClientAddresses(), ",")
		output, err := exec.CommandContext(h.ctx, h.linkPath, "cluster", "upgrade", "--to", "4", address).CombinedOutput()
		t.Logf("%s", output)
		return err == nil
	})
	h.requireCommand(true, "", "deployment", "resume", deployments[0].Id)
	for id, expected := range outcomes {
		if actual := h.requireOutcome(id, ""); actual.Timestamp != expected.Timestamp {
			t.Errorf("%s has the outcome %+v, expected %+v", id, actual, expected)
		}
	}
	h.startTransaction("repetition", "pay", "carrier")
	h.requireOutcome("repetition", "")
	if count := paymentCount.Load(); count != 1 {
		t.Errorf("the endpoint has received %d payments, expected 1", count)
	}

	// Step 6.
	backupDirectory := t.TempDir()
	h.requireCommand(true, "", "backup", "create", backupDirectory)
	if output := requireCommand(t, true, "", "backup", "verify", backupDirectory); strings.Contains(output, damagedKey) {
		t.Errorf("the backup after the upgrade has a damaged key:\n%s", output)
	}
}
