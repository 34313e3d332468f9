package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

const missingEndpointWarning = `declares the endpoints ["fuel-price"], which the topology lacks`

// reloadEndpoints replaces the endpoints of all running nodes.
func (h *harness) reloadEndpoints(endpoints map[string]topology.Endpoint) {
	h.Helper()
	changed := h.cluster.GetTopology().Clone()
	changed.Endpoints = endpoints
	h.requireNoError(changed.Save(h.cluster.GetTopologyPath()))
	for _, id := range changed.ListNodeIDs() {
		h.requireNoError(h.cluster.Reload(id))
	}
}

// deliverContracts starts contracts from the first account and sends their proofs, so that each fetches a quote.
func (h *harness) deliverContracts(count int) (contracts []client.StartRequest) {
	h.Helper()
	h.depositFunds("account-0", loadDeposit)
	for index := range count {
		contracts = append(contracts, newLoadContract(index*loadAccountCount))
		h.getProgramCluster().sendAll(newProof(contracts[index]))
	}
	h.getProgramCluster().startAll(contracts...)
	return contracts
}

// countLoggedFaults counts the warnings about endpoints that contain text, on all nodes.
func (h *harness) countLoggedFaults(text string) (count int) {
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		content, err := os.ReadFile(h.cluster.GetPaths(id).LogFile)
		h.requireNoError(err)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, `level=WARN msg="endpoint fault"`) && strings.Contains(line, text) {
				count++
			}
		}
	}
	return count
}

func TestFetchWaitsForAMissingEndpoint(t *testing.T) {
	t.Parallel()
	const contractCount = 50
	key, publicKey := newFeedKey(1)
	feed, startTime := startStrictFeed(t, key), time.Now()
	h := startCluster(t, localcluster.Config{})
	h.requireCommand(true, missingEndpointWarning, "deploy", filepath.Join(binaryDirectory, "program"))
	contracts := h.deliverContracts(contractCount)
	h.waitForProblem(`has the alarm endpoint_missing: the topology has no endpoint named "fuel-price"`)
	inspectionHarness{harness: h}.waitForDescription(contracts[0].ID, "the topology has no endpoint named")
	h.requireCommand(true, `failed: the topology has no endpoint named "fuel-price"`, "tx", "describe", contracts[0].ID)

	expiring := newLoadContract(contractCount * loadAccountCount)
	expiring.Deadline = time.Second
	h.getProgramCluster().sendAll(newProof(expiring))
	h.getProgramCluster().startAll(expiring)
	h.requireOutcome(expiring.ID, "deadline")

	// The endpoint is not idempotent, so a claim by the first leader would end as an unknown outcome.
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Kill(leader))
	h.requireNoError(h.cluster.Restart(leader))
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, leader, true))
	h.waitForProblem("has the alarm endpoint_missing")
	h.reloadEndpoints(newFeedEndpoints(topology.Endpoint{URL: feed.url, PublicKeys: []string{publicKey}}))
	for _, contract := range contracts {
		h.requireOutcome(contract.ID, "")
	}
	h.requireCommand(true, "is healthy", "cluster", "status", "--wait")
	if requestCount := feed.requestCount.Load(); requestCount != contractCount {
		t.Errorf("the feed got %d requests, expected %d", requestCount, contractCount)
	}
	if count, maxCount := h.countLoggedFaults("no endpoint named"), 5+int(time.Since(startTime)/(10*time.Second)); count == 0 || count > maxCount {
		t.Errorf("the nodes logged %d warnings, expected 1 to %d", count, maxCount)
	}
}

func TestReplyWithAnInvalidSignatureIsKeptUntilTheKeyIsCorrected(t *testing.T) {
	t.Parallel()
	key, publicKey := newFeedKey(1)
	_, otherPublicKey := newFeedKey(2)
	feed := startStrictFeed(t, key)
	h := startCluster(t, localcluster.Config{
		Endpoints: newFeedEndpoints(topology.Endpoint{URL: feed.url, PublicKeys: []string{otherPublicKey}}),
	})
	contract := h.deliverContracts(1)[0]
	const expectedProblem = `has the alarm signature: endpoint "fuel-price" has sent an invalid signature`
	h.waitForProblem(expectedProblem)
	h.waitForMetricSums(map[string]float64{`reprise_alarm kind="signature"`: 1})
	h.waitForStatusFailure("1 fetches wait; check its public_keys")
	if count := h.countLoggedFaults("matches no configured key"); count != 1 {
		t.Errorf("the nodes logged %d warnings, expected 1", count)
	}

	h.depositFunds("barrier", 1) // Its entries follow the one with the reply.
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.requireNoError(h.cluster.Kill(leader))
	h.requireNoError(h.cluster.Restart(leader))
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, leader, true))
	h.waitForProblem(expectedProblem)
	inspectionHarness{harness: h}.waitForDescription(contract.ID, "matches no configured key")

	h.reloadEndpoints(newFeedEndpoints(topology.Endpoint{URL: feed.url, PublicKeys: []string{publicKey}}))
	h.requireOutcome(contract.ID, "")
	h.requireCommand(true, "is healthy", "cluster", "status", "--wait", "--timeout=30s")
	if requestCount := feed.requestCount.Load(); requestCount != 1 {
		t.Errorf("the feed got %d requests, expected 1", requestCount)
	}
}

func TestStatusShowsAFailingEndpointAndAPausedDeployment(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if !isRepaired.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(response, `{"price":3}`)
	}))
	t.Cleanup(server.Close)
	h := startCluster(t, localcluster.Config{Endpoints: newFeedEndpoints(topology.Endpoint{URL: server.URL, Idempotent: true})})
	contract := h.deliverContracts(1)[0]
	h.waitForProblem("has the alarm endpoint_failing")
	h.waitForStatusFailure("the last with: HTTP status 503")

	deployments, err := h.client.ListDeployments(h.ctx)
	h.requireNoError(err)
	h.requireCommand(true, "Paused", "deployment", "pause", deployments[0].Id)
	h.waitForProblem(fmt.Sprintf("has the alarm paused: deployment %.12s is paused with 1 open transactions", deployments[0].Id))
	h.waitForMetricSums(map[string]float64{`reprise_alarm kind="paused"`: 1, `reprise_alarm kind="endpoint_failing"`: 1})
	h.requireCommand(true, "Resumed", "deployment", "resume", deployments[0].Id)
	isRepaired.Store(true)
	h.requireOutcome(contract.ID, "")
	h.requireCommand(true, "is healthy", "cluster", "status", "--wait", "--timeout=30s")
}

func TestRestoreWithoutEndpointsAbortsNothing(t *testing.T) {
	t.Parallel()
	source, directory := startCluster(t, startCountedFeed(t).newConfig(1)), t.TempDir()
	contract := newLoadContract(0)
	source.depositFunds("account-0", loadDeposit)
	source.startTransaction(contract.ID, contract.Program, contract.Input)
	source.requireCommand(true, "Created backup", "backup", "create", directory)
	source.cluster.Stop()

	h, c := startRestoredCluster(t, directory, localcluster.Config{})
	h.requireCommand(true, missingEndpointWarning, "restore", "status")
	h.requireCommand(true, missingEndpointWarning, "restore", "resume")
	c.sendAll(newProof(contract))
	h.waitForHeldRequests(1)
	h.requireCommand(true, "it is not in the topology", "restore", "status")
	feed := startCountedFeed(t)
	h.reloadEndpoints(newFeedEndpoints(feed.endpoint))
	h.waitForProblem("has the alarm restore")
	h.waitForHeldRequests(1)
	if requestCount := feed.requestCount.Load(); requestCount != 0 {
		t.Fatalf("the service has received %d requests without a decision, expected 0", requestCount)
	}
	h.confirmAll()
	h.releaseEndpoint("fuel-price")
	h.requireOutcome(contract.ID, "")
}
