package endtoend

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// strictFeed is a slow, signed quote feed that fails the test if it gets an idempotency key twice.
type strictFeed struct {
	url          string
	key          atomic.Pointer[ed25519.PrivateKey]
	requestCount atomic.Int64
	lastHeader   atomic.Value
}

func newFeedKey(seed byte) (*ed25519.PrivateKey, string) {
	key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
	return &key, base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
}

func startStrictFeed(t *testing.T, key *ed25519.PrivateKey) *strictFeed {
	feed := &strictFeed{}
	feed.key.Store(key)
	var seenKeys sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body fails the signature check.
		idempotencyKey, signingKey := request.Header.Get(signing.IdempotencyKeyHeader), *feed.key.Load()
		if _, isRepeated := seenKeys.LoadOrStore(idempotencyKey, true); isRepeated {
			t.Errorf("the request %s was sent twice", idempotencyKey)
		}
		feed.requestCount.Add(1)
		feed.lastHeader.Store(request.Header.Get("X-Tenant"))
		time.Sleep(20 * time.Millisecond)
		reply := []byte(`{"price":3}`)
		signature := ed25519.Sign(signingKey, signing.AppendSignedMessage(nil, idempotencyKey, body, reply))
		response.Header().Set(signing.SignatureHeader, base64.StdEncoding.EncodeToString(signature))
		_, _ = response.Write(reply)
	}))
	t.Cleanup(server.Close)
	feed.url = server.URL
	return feed
}

func newFeedEndpoints(endpoint topology.Endpoint) map[string]topology.Endpoint {
	return map[string]topology.Endpoint{settlement.FuelPriceEndpoint: endpoint}
}

func (h *harness) getProgramCluster() *programCluster {
	return &programCluster{TB: h.T, ctx: h.ctx, nodes: h.cluster, client: h.client}
}

func (h *harness) waitForProblem(expectedText string) {
	h.Helper()
	h.waitForClusterStatus(h.cluster.GetClientAddresses()[0], "the status has "+expectedText, func(status *reprisev1.ClusterStatus) bool {
		return !isClusterHealthy(status) && strings.Contains(fmt.Sprint(status.Groups[0].Problems), expectedText)
	})
}

func TestEndpointsAndKeysChangeUnderLoad(t *testing.T) {
	t.Parallel()
	oldKey, oldPublicKey := newFeedKey(1)
	newKey, newPublicKey := newFeedKey(2)
	firstFeed, secondFeed := startStrictFeed(t, oldKey), startStrictFeed(t, newKey)
	h := startCluster(t, localcluster.Config{Endpoints: newFeedEndpoints(topology.Endpoint{URL: firstFeed.url, PublicKeys: []string{oldPublicKey}})})
	load, ids := startContractLoad(h), h.cluster.GetTopology().ListNodeIDs()
	lastHash := ""
	reload := func(ids ...platform.NodeID) {
		for _, id := range ids {
			h.requireNoError(h.cluster.Reload(id))
		}
	}
	waitForNewHash := func() {
		status := h.waitForClusterStatus(h.cluster.GetClientAddresses()[0], "all nodes have the new endpoints", func(status *reprisev1.ClusterStatus) bool {
			return isClusterHealthy(status) && status.Groups[0].Replicas[0].State.EndpointsHash != lastHash
		})
		lastHash = status.Groups[0].Replicas[0].State.EndpointsHash
		load.waitForCommits(10 * loadWorkerCount)
	}
	saveEndpoint := func(endpoint topology.Endpoint) {
		changed := h.cluster.GetTopology().Clone()
		changed.Endpoints = newFeedEndpoints(endpoint)
		h.requireNoError(changed.Save(h.cluster.GetTopologyPath()))
	}
	waitForNewHash()

	h.requireNoError(os.WriteFile(h.cluster.GetTopologyPath(), []byte("cluster = 1\n"), 0o600))
	reload(ids...)
	// A node that handled the signal later would read the next file.
	for _, id := range ids {
		h.waitForProblem(fmt.Sprintf("node %v has the alarm configuration: keeping the previous endpoints", id))
	}
	load.waitForCommits(100)

	saveEndpoint(topology.Endpoint{URL: firstFeed.url, PublicKeys: []string{oldPublicKey, newPublicKey}})
	reload(ids[4])
	h.waitForProblem("node 0/4 has other endpoints")
	reload(ids...)
	waitForNewHash()
	firstFeed.key.Store(newKey)
	load.waitForCommits(10 * loadWorkerCount)

	for index, isIdempotent := range []bool{true, false} {
		tenant := fmt.Sprint("tenant-", index)
		saveEndpoint(topology.Endpoint{
			URL: secondFeed.url, PublicKeys: []string{newPublicKey}, Idempotent: isIdempotent, MaxConcurrency: 8, PublicHeaders: map[string]string{"X-Tenant": tenant},
		})
		reload(ids...)
		waitForNewHash()
		if header := secondFeed.lastHeader.Load(); header != tenant {
			t.Fatalf("the header is %q, expected %q", header, tenant)
		}
	}
	contracts := load.stopLoad()
	h.getProgramCluster().settleContracts(contracts)
	if requestCount := firstFeed.requestCount.Load() + secondFeed.requestCount.Load(); requestCount != int64(len(contracts)) {
		t.Fatalf("the feeds got %d requests, expected %d", requestCount, len(contracts))
	}
}

func TestRollingRestartFinishesFetchesThatAreNotIdempotent(t *testing.T) {
	t.Parallel()
	key, publicKey := newFeedKey(1)
	feed := startStrictFeed(t, key)
	h := startCluster(t, localcluster.Config{GroupCount: 2, Secure: true, Endpoints: newFeedEndpoints(topology.Endpoint{URL: feed.url, PublicKeys: []string{publicKey}})})
	load := startContractLoad(h)
	load.takeLatencies()
	load.waitForCommits(1000)
	t.Log("before the restarts:", load.takeLatencies())
	for group := range 2 {
		// The leader is stopped whenever it has not been restarted yet, so that there are several handovers.
		for remaining := []int{0, 1, 2, 3, 4}; len(remaining) > 0; {
			id, err := h.cluster.FindLeader(h.ctx, group)
			h.requireNoError(err)
			if !slices.Contains(remaining, id.Slot) {
				id.Slot = remaining[0]
			}
			remaining = slices.DeleteFunc(remaining, func(slot int) bool { return slot == id.Slot })
			h.requireNoError(h.cluster.Terminate(id))
			h.requireNoError(h.cluster.Restart(id))
			h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, id, true))
			load.waitForCommits(100)
		}
	}
	t.Log("during the restarts:", load.takeLatencies())
	h.getProgramCluster().settleContracts(load.stopLoad())
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		content, err := os.ReadFile(h.cluster.GetPaths(id).LogFile)
		h.requireNoError(err)
		if strings.Contains(string(content), "stopping without waiting") {
			t.Errorf("node %v did not finish its handover:\n%s", id, content)
		}
	}
}

func TestRequestIsNotRepeatedOnceItsEndpointIsNoLongerIdempotent(t *testing.T) {
	t.Parallel()
	var oldCount, newCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/old" {
			oldCount.Add(1)
		} else {
			newCount.Add(1)
		}
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	h := startCluster(t, localcluster.Config{Endpoints: newFeedEndpoints(topology.Endpoint{URL: server.URL + "/old", Idempotent: true})})
	contract := newLoadContract(0)
	h.depositFunds("account-0", loadDeposit)
	h.getProgramCluster().sendAll(newProof(contract))
	h.getProgramCluster().startAll(contract)
	h.waitUntil("the request is repeated", func() bool { return oldCount.Load() > 1 })

	h.reloadEndpoints(newFeedEndpoints(topology.Endpoint{URL: server.URL + "/new"}))
	h.waitForProblem("has the alarm unresolved_request")
	h.requireCommand(true, "no longer idempotent", "tx", "requests")
	if count := newCount.Load(); count != 0 {
		t.Fatalf("the service has got %d further requests, expected 0", count)
	}
}
