package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// loadFile gives the nodes ids the original topology with change applied. They are restarted, so that none reads a
// later file.
func (h *harness) loadFile(change func(*topology.Topology), ids ...platform.NodeID) {
	h.Helper()
	h.saveFile(change)
	for _, id := range ids {
		h.requireNoError(h.cluster.Terminate(id))
		h.requireNoError(h.cluster.Restart(id))
		h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, id, true))
	}
}

func (h *harness) saveFile(change func(*topology.Topology)) {
	h.Helper()
	changed := h.cluster.GetTopology().Clone()
	change(changed)
	h.requireNoError(changed.Save(h.cluster.GetTopologyPath()))
}

// reloadLeader gives only the leader of group 0 a changed file, and waits until the status has expectedProblem for it.
func (h *harness) reloadLeader(expectedProblem string, change func(*topology.Topology)) platform.NodeID {
	h.Helper()
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	h.saveFile(change)
	h.requireNoError(h.cluster.Reload(leader))
	h.waitForProblem(fmt.Sprintf("node %v %s", leader, expectedProblem))
	return leader
}

func (h *harness) runContract(index int) client.Transaction {
	h.Helper()
	contract := newLoadContract(index * loadAccountCount)
	input := contract.Input.(settlement.Contract)
	input.QuoteTimeoutMillis = uint32(time.Hour.Milliseconds()) // A lost reply then aborts the contract.
	contract.Input = input
	h.getProgramCluster().sendAll(newProof(contract))
	h.getProgramCluster().startAll(contract)
	return h.getProgramCluster().waitForAll(contract)[0]
}

func TestEndpointsInTheLeadersFileAloneHaveNoEffect(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	var isFailing atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		switch {
		case request.URL.Path != "/quote" || request.Header.Get("X-Key") != "api-secret":
			t.Errorf("a request has the path %q and the key %q", request.URL.Path, request.Header.Get("X-Key"))
			response.WriteHeader(http.StatusNotFound)
		case isFailing.Swap(false):
			response.WriteHeader(http.StatusGatewayTimeout)
		default:
			_, _ = response.Write([]byte(`{"price":3}`))
		}
	}))
	t.Cleanup(server.Close)
	headers := map[string]string{"X-Key": "api-secret"}
	endpoints := newFeedEndpoints(topology.Endpoint{URL: server.URL + "/quote", Headers: headers})
	h := startCluster(t, localcluster.Config{Endpoints: endpoints})
	h.depositFunds("account-0", loadDeposit)

	for index, endpoint := range []topology.Endpoint{
		{URL: server.URL + "/qoute", Headers: headers},
		{URL: server.URL + "/quote", Headers: headers, Idempotent: true},
		{URL: server.URL + "/quote"},
		{URL: server.URL + "/quote", Headers: map[string]string{"X-Key": "api-secert"}},
	} {
		expectedProblem := "has the alarm configuration_differs: " +
			"the topology file differs from the group's configuration in endpoints.fuel-price"
		leader := h.reloadLeader(expectedProblem, func(file *topology.Topology) {
			file.Endpoints = newFeedEndpoints(endpoint)
		})
		if endpoint.Headers["X-Key"] != "api-secret" {
			h.waitUntil("the node without the credentials has handed over", func() bool {
				next, err := h.cluster.FindLeader(h.ctx, 0)
				return err == nil && next != leader
			})
		}
		// A repetition of the failed request would succeed.
		isFailing.Store(endpoint.Idempotent)
		outcome := h.runContract(index)
		if isAborted := outcome.ErrorCode != ""; isAborted != endpoint.Idempotent || requestCount.Load() != int64(index+1) {
			t.Fatalf("contract %d has the error %q after %d requests in total, expected %d",
				index, outcome.ErrorMessage, requestCount.Load(), index+1)
		}
		h.saveFile(func(*topology.Topology) {})
		h.requireNoError(h.cluster.Reload(leader))
		h.waitForClusterStatus(h.cluster.GetClientAddresses()[0], "the alarm has ended", isClusterHealthy)
	}
}

func TestRetentionChangesOnlyWithAMajority(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	shortenRetention := func(file *topology.Topology) { file.Settings.Retention = topology.Duration(time.Millisecond) }
	// addBlock returns the ID of a new outcome in group 0. Results expire by the time of the latest one.
	depositCount := 0
	addBlock := func() string {
		for {
			depositCount++
			if account := fmt.Sprint(depositCount); h.client.GetHomeGroup("deposit-"+account) == 0 {
				h.depositFunds(account, 1)
				return "deposit-" + account
			}
		}
	}
	id := addBlock()
	isExpired := func() bool {
		addBlock()
		transaction, err := h.client.Wait(h.ctx, id)
		h.requireNoError(err)
		return transaction.Expired
	}

	minority := []platform.NodeID{{Slot: 0}, {Slot: 1}}
	h.loadFile(shortenRetention, minority...)
	h.waitForProblem("differs from the group's configuration in settings.retention (1ms, in effect 168h0m0s)")
	h.waitUntil("a node with the short retention leads", func() bool {
		leader, err := h.cluster.FindLeader(h.ctx, 0)
		h.requireNoError(err)
		isInMinority := slices.Contains(minority, leader)
		if !isInMinority {
			h.loadFile(func(*topology.Topology) {}, leader)
		}
		return isInMinority
	})
	for startTime := time.Now(); time.Since(startTime) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
		if isExpired() {
			t.Fatal("the result has expired by the retention of two nodes")
		}
	}
	h.saveFile(shortenRetention)
	h.requireNoError(h.cluster.Reload(platform.NodeID{Slot: 2}))
	h.waitUntil("the result has expired", isExpired)
	h.waitForClusterStatus(h.cluster.GetClientAddresses()[0], "the status compares the groups",
		func(status *reprisev1.ClusterStatus) bool {
			return strings.Contains(fmt.Sprint(status.Groups[1].Problems), "group 1 runs with other endpoints or settings")
		})
}

func TestLeaderThatIsReloadedFirstLosesNoReply(t *testing.T) {
	t.Parallel()
	key, publicKey := newFeedKey(1)
	endpoint := topology.Endpoint{URL: startStrictFeed(t, key).url, PublicKeys: []string{publicKey}}
	endpoint.Headers = map[string]string{"X-Tenant-Key": "earlier-secret"}
	h := startCluster(t, localcluster.Config{Endpoints: newFeedEndpoints(endpoint)})
	load := startContractLoad(h)
	load.waitForCommits(100)
	endpoint.Headers = map[string]string{"X-Tenant-Key": "tenant-secret"}
	leader := h.reloadLeader("has the alarm configuration_differs", func(file *topology.Topology) {
		file.Endpoints = newFeedEndpoints(endpoint)
	})
	h.waitUntil("the reloaded node has handed over", func() bool {
		next, err := h.cluster.FindLeader(h.ctx, 0)
		return err == nil && next != leader
	})
	load.waitForCommits(100)
	h.getProgramCluster().settleContracts(load.stopLoad())
}
