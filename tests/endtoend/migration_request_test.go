package endtoend

import (
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The empty reply of gatedBank does not decode, and only the source permits the abort that follows.
func TestMigrationDoesNotRemoveAllowAbortDuringAPayment(t *testing.T) {
	t.Parallel()
	bank := &gatedBank{repliesOpen: make(chan struct{})}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	h := startCluster(t, localcluster.Config{
		GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: server.URL, Timeout: topology.Duration(time.Minute)}},
	})
	defer close(bank.repliesOpen)
	allowing := filepath.Join(t.TempDir(), "allowing")
	h.requireNoError(exec.CommandContext(h.ctx, "go", "build", "-o", allowing, "-ldflags=-X main.variant=allowing", "./testdata/aborts").Run())
	h.requireCommand(true, "", "deploy", allowing)
	h.startTransaction("payment", "pay-for-receipt", nil)
	bank.waitForKey(h, "payment")
	h.requireCommand(false, "a request with effects is in flight", "deploy", "./testdata/aborts", "--migrate")
}
