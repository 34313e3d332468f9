package endtoend

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

var divergencePattern = regexp.MustCompile(`.*(kind=diverged|state hash).*`)

func TestNoResultDependsOnWhereARowIs(t *testing.T) {
	t.Parallel()
	bank := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write([]byte(`"paid"`)) }))
	t.Cleanup(bank.Close)
	h := startRowsCluster(t, localcluster.Config{
		GroupCount: 2, Endpoints: map[string]topology.Endpoint{"bank": {URL: bank.URL, Idempotent: true}},
		Settings: topology.Settings{SnapshotLogBytes: 256 << 10, StateCacheBytes: documentBytes},
	})
	nodes, staged := h.cluster.GetTopology().ListNodeIDs()[:platform.GroupSize], h.startWithDocuments("await-proof-in-second-stage", 4)

	// Group 0 prepares each payment, and then revokes the prepare. A row with more than eight holds stays decoded.
	var readers, payments []client.StartRequest
	for range 60 {
		var keys []string
		for range 9 {
			keys = append(keys, h.newID(0))
		}
		readers = append(readers, client.StartRequest{ID: h.newID(1), Program: "hold-shared-locks", Input: keys})
		payments = append(payments, client.StartRequest{ID: h.newID(1), Program: "pay-and-conflict", Input: slices.Insert(slices.Clone(keys), 0, readers[0].ID)})
	}
	h.programs.startAll(readers...)
	h.programs.startAll(payments...)
	for _, payment := range payments {
		h.waitUntil("a payment is held", func() bool { return h.lookUpTransaction(payment.ID).Held })
	}

	// Only the restarted replica has all these rows from a snapshot.
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	follower := h.cluster.GetRunningFollowers(leader)[0]
	h.writeSnapshots(follower)
	h.requireNoError(h.cluster.Restart(follower))
	for _, payment := range payments {
		_, err := h.client.Terminate(h.ctx, payment.ID)
		h.requireNoError(err)
	}
	for _, outcome := range h.programs.waitForAll(payments...) {
		h.programs.requireCode(outcome, abortcode.Terminated)
	}
	h.writeSnapshots(nodes...) // A snapshot has a confirmed hash.
	for _, node := range nodes {
		nodeLog, err := os.ReadFile(h.cluster.GetPaths(node).LogFile)
		h.requireNoError(err)
		if line := divergencePattern.Find(nodeLog); line != nil {
			t.Fatalf("node %v has diverged: %s", node, line)
		}
	}

	// The next leader has loaded the rows of the later stages from segments.
	for _, node := range nodes {
		h.requireNoError(h.cluster.Restart(node))
	}
	for _, request := range staged {
		result, err := h.client.Start(h.ctx, request)
		if stage := h.lookUpTransaction(request.ID).Stage; err != nil || !result.Duplicate || stage != 2 {
			t.Fatalf("%s is in stage %d, and its repeated start has the result %+v and the error %v; expected stage 2 and a duplicate", request.ID, stage, result, err)
		}
	}
	h.requireCommits(staged)
}

func (h *rowsHarness) lookUpTransaction(id string) client.Transaction {
	transactions, err := h.client.Lookup(h.ctx, id)
	h.requireNoError(err)
	return transactions[0]
}
