package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
	"github.com/gendry-freight/reprise/internal/topology"
)

// An old leader has lost the value that marks an order as paid.
func TestMisreadOfOldLeaderDoesNotPayAtEveryRetry(t *testing.T) {
	t.Parallel()
	previous := buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s")
	program := buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/paidorders")
	for name, test := range map[string]struct {
		upgradedCount        int
		expectedCode         string
		expectedPaymentCount int32
	}{
		"an old follower attests the request": {3, "", 1},
		"all followers are upgraded":          {4, abortcode.ReplayMismatch, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var paymentCount atomic.Int32
			bank := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				paymentCount.Add(1)
				_, _ = io.WriteString(writer, `"paid"`)
			}))
			t.Cleanup(bank.Close)
			config := localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{"bank": {URL: bank.URL}}}
			config.Settings.AttestationTimeout = topology.Duration(5 * time.Second)
			h, _ := startUpgradableCluster(t, config, previous)
			h.requireCommand(true, "", "deploy", program)
			followers := slices.DeleteFunc(h.cluster.GetTopology().ListNodeIDs(), func(id platform.NodeID) bool { return h.getStatus(id).Serving })
			for _, id := range followers[:test.upgradedCount] {
				h.requireNoError(h.cluster.Kill(id))
				h.restartWith(filepath.Join(binaryDirectory, "reprise"), id)
			}
			for index, length := range []int{300, 10, 200} {
				h.startTransaction(fmt.Sprint("write-", index), "write", length)
				h.requireOutcome(fmt.Sprint("write-", index), "")
			}
			for attempt := range 3 {
				h.startTransaction(fmt.Sprint("pay-", attempt), "pay", "carrier")
				h.requireOutcome(fmt.Sprint("pay-", attempt), test.expectedCode)
			}
			if count := paymentCount.Load(); count != test.expectedPaymentCount {
				t.Errorf("the endpoint has received %d payments, expected %d", count, test.expectedPaymentCount)
			}
		})
	}
}
