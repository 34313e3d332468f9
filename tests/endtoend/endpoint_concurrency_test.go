package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const testedMaxConcurrency = 4

// blockingService answers no request before releaseRequests, and counts those in flight.
type blockingService struct {
	released        chan struct{}
	releaseRequests func()

	mutex                   sync.Mutex
	presentCount, peakCount int
}

func (s *blockingService) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	s.changeCount(1)
	<-s.released
	s.changeCount(-1)
	newReply(http.StatusOK, `{"price":7}`)(writer, request)
}

// changeCount returns the highest number of requests in flight so far.
func (s *blockingService) changeCount(delta int) (peakCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.presentCount += delta
	s.peakCount = max(s.peakCount, s.presentCount)
	return s.peakCount
}

// saturatedCluster has one group with testedMaxConcurrency requests in flight, and further ones behind them.
type saturatedCluster struct {
	inspectionHarness
	service  *blockingService
	requests []client.StartRequest
}

func startSaturatedCluster(t *testing.T, requestCount int, isReadOnly bool) saturatedCluster {
	return startSaturatedEndpoint(t, requestCount, topology.Endpoint{ReadOnly: &isReadOnly})
}

func startSaturatedEndpoint(t *testing.T, requestCount int, endpoint topology.Endpoint) saturatedCluster {
	service := &blockingService{released: make(chan struct{})}
	service.releaseRequests = sync.OnceFunc(func() { close(service.released) })
	server := httptest.NewServer(service)
	t.Cleanup(server.Close)
	t.Cleanup(service.releaseRequests)
	endpoint.URL, endpoint.MaxConcurrency, endpoint.Timeout = server.URL, testedMaxConcurrency, topology.Duration(10*time.Minute)
	programs := startProgramCluster(t, fetchProgramPath, localcluster.Config{GroupCount: 1, Endpoints: map[string]topology.Endpoint{
		"once":       endpoint,
		"idempotent": {URL: newProbeServer(t), Idempotent: true},
	}})
	h := &harness{T: t, ctx: programs.ctx, cluster: programs.nodes, client: programs.client}
	c := saturatedCluster{inspectionHarness: inspectionHarness{h, programs}, service: service}
	for index := range requestCount {
		c.requests = append(c.requests, newFetchCall(fmt.Sprint("payment-", index), "once", 0))
	}
	programs.startAll(c.requests...)
	h.waitUntil("the endpoint is saturated", func() bool { return service.changeCount(0) >= testedMaxConcurrency })
	return c
}

func newProbeServer(t *testing.T) (url string) {
	server := httptest.NewServer(newReply(http.StatusOK, `{"price":7}`))
	t.Cleanup(server.Close)
	return server.URL
}

// checkConcurrency first lets another endpoint answer, so the leader has had the time to send what it would.
func (c saturatedCluster) checkConcurrency() error {
	c.Helper()
	c.programs.startAll(newFetchCall("probe", "idempotent", 0))
	c.programs.checkFetchResult("probe", "price 7")
	c.service.releaseRequests()
	c.programs.waitForAll(c.requests...)
	if peakCount := c.service.changeCount(0); peakCount != testedMaxConcurrency {
		return fmt.Errorf("the service had %d requests in flight, expected max_concurrency = %d", peakCount, testedMaxConcurrency)
	}
	return nil
}

func TestGrowthKeepsMaxConcurrency(t *testing.T) {
	t.Parallel()
	c := startSaturatedCluster(t, 200, false)
	c.requireNoError(c.cluster.StartGroups(c.ctx, 2))
	c.runClusterCommand(true, "Plan:", "resize", "--groups", "2", "--topology", c.cluster.GetTopologyPath(), "--no-wait")
	c.waitUntil("the moves wait for the requests, or have begun", func() bool {
		placement, err := c.client.GetPlacement(c.ctx)
		c.requireNoError(err)
		return strings.Contains(placement.LastFailure, "max_concurrency") && placement.MovedShardCount == 0 || c.service.changeCount(0) > testedMaxConcurrency
	})
	c.requireNoError(c.checkConcurrency())
	c.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--resume")
}

// checkConcurrencyAcrossFailover pauses the leader until another node leads.
func (c saturatedCluster) checkConcurrencyAcrossFailover() error {
	previous, err := c.cluster.FindLeader(c.ctx, 0)
	c.requireNoError(err)
	c.requireNoError(c.cluster.Pause(previous))
	c.waitUntil("another node leads", func() bool {
		leader, err := c.cluster.FindLeader(c.ctx, 0)
		return err == nil && leader != previous
	})
	c.requireNoError(c.cluster.Resume(previous))
	request := newFetchCall("after-failover", "once", 0)
	c.programs.startAll(request)
	c.requests = append(c.requests, request)
	return c.checkConcurrency()
}

func TestNewLeaderCountsInheritedRequestsTowardsMaxConcurrency(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, startSaturatedCluster(t, 2*testedMaxConcurrency, false).checkConcurrencyAcrossFailover())
}

// The endpoint's timeout exceeds that of the test.
func TestKilledLeaderOccupiesNoSlot(t *testing.T) {
	t.Parallel()
	c := startSaturatedCluster(t, 2*testedMaxConcurrency, false)
	c.programs.killLeader(0)
	c.waitUntil("the next leader sends the other requests", func() bool { return c.service.changeCount(0) == 2*testedMaxConcurrency })
}

func TestKnownIssueNewLeaderIgnoresTheReadOnlyRequestsOfAPausedOne(t *testing.T) {
	t.Parallel()
	testkit.AllowFailure(t, startSaturatedCluster(t, 2*testedMaxConcurrency, true).checkConcurrencyAcrossFailover())
}

// Only the second leader knows of the slots of the first, once it has ended their claims.
func TestKnownIssueThirdLeaderIgnoresTheRequestsOfAPausedOne(t *testing.T) {
	t.Parallel()
	c := startSaturatedEndpoint(t, 2*testedMaxConcurrency, topology.Endpoint{ReadOnly: new(false), Idempotent: true})
	first, err := c.cluster.FindLeader(c.ctx, 0)
	c.requireNoError(err)
	c.requireNoError(c.cluster.Pause(first))
	c.waitUntil("another node leads", func() bool {
		leader, err := c.cluster.FindLeader(c.ctx, 0)
		return err == nil && leader != first
	})
	time.Sleep(2 * time.Second) // The inherited claims of an idempotent endpoint end after 0.5 s.
	c.programs.killLeader(0)
	endTime := time.Now().Add(10 * time.Second)
	c.waitUntil("a further request arrives, or none will", func() bool {
		return c.service.changeCount(0) > testedMaxConcurrency || time.Now().After(endTime)
	})
	var violation error
	if peakCount := c.service.changeCount(0); peakCount > testedMaxConcurrency {
		violation = fmt.Errorf("the service had %d requests in flight, expected max_concurrency = %d", peakCount, testedMaxConcurrency)
	}
	testkit.AllowFailure(t, violation)
}
