// Package linkcheck checks the guarantees on real processes while single links between them fail.
// docs/promise-check.md describes it.
package linkcheck

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	groupCount = 2
	// maxReportCount limits the reported violations of each rule.
	maxReportCount = 5
	// callTimeout exceeds every fault together with its recovery.
	callTimeout = time.Minute
)

var (
	roundCount    = flag.Int("rounds", 0, "inject every fault `COUNT` times")
	faultPattern  = flag.String("faults", "", "inject only the faults that match `REGEXP`")
	faultDuration = flag.Duration("fault-duration", 4*time.Second, "the `DURATION` of each fault")
)

// check is one run.
type check struct {
	*testing.T
	ctx        context.Context
	executable string
	network    *network
	nodes      *localcluster.Cluster
	client     *client.Client
	service    *mockService
	clients    sync.WaitGroup
	lastID     atomic.Int64

	// mutex guards the remaining fields.
	mutex                          sync.Mutex
	checkedCounts, violationCounts map[string]int
	latencies                      map[string]time.Duration
}

func TestGuaranteesHoldWhileLinksFail(t *testing.T) {
	if *roundCount == 0 {
		t.Skip("the check creates network namespaces as root and takes minutes; pass -rounds 1")
	}
	c := startCheck(t)
	outcomes := c.watchOutcomes()
	var isStopping atomic.Bool
	stopClients := func() {
		isStopping.Store(true)
		c.clients.Wait()
	}
	defer stopClients()
	workloads := []workload{
		newIncrements(outcomes, false), newIncrements(outcomes, true),
		newQueues(outcomes), newRaces(outcomes), newPayments(outcomes), newSingleAttempts(outcomes),
	}
	for _, current := range workloads {
		for _, runOperation := range current.clients {
			c.clients.Go(func() {
				for !isStopping.Load() {
					runOperation()
					time.Sleep(drawDuration(40 * time.Millisecond))
				}
			})
		}
	}
	time.Sleep(2 * time.Second)
	for range *roundCount {
		c.injectFaults()
	}
	stopClients()
	for _, current := range workloads {
		current.verifyRecord()
	}
	outcomes.verifyRecord()
	for _, rule := range slices.Sorted(maps.Keys(c.checkedCounts)) {
		t.Logf("%7d checked, %d violations: %s", c.checkedCounts[rule], c.violationCounts[rule], rule)
	}
	for _, exit := range c.nodes.GetUnexpectedExits() {
		t.Error(exit)
	}
	testkit.WaitUntil(t, "the cluster is healthy, without an alarm", func() bool {
		status, err := c.client.GetClusterStatus(c.ctx)
		return err == nil && status.Health == reprisev1.Health_HEALTH_HEALTHY
	})
}

// workload has clients that each repeat one operation. verifyRecord is called after all have stopped.
type workload struct {
	clients      []func()
	verifyRecord func()
}

func repeatClient(count int, runOperation func()) []func() {
	return slices.Repeat([]func(){runOperation}, count)
}

func startCheck(t *testing.T) *check {
	directory, clusterDirectory := t.TempDir(), t.ArtifactDir()
	err := testbuild.BuildAll(t.Context(), directory, "../../cmd/reprise", "./program")
	testkit.RequireNoError(t, err)
	c := &check{
		T: t, ctx: t.Context(), executable: filepath.Join(directory, "reprise"), network: createNetwork(t, listNodes()),
		checkedCounts: map[string]int{}, violationCounts: map[string]int{}, latencies: map[string]time.Duration{},
	}
	c.service = startService(c, directory)
	started := make(chan error)
	config := localcluster.Config{
		Binary: c.network.writeLauncher(c.executable), Directory: clusterDirectory, GroupCount: groupCount,
		Endpoints: c.service.endpoints, Settings: topology.Settings{SnapshotLogBytes: 1 << 20}, Environment: []string{"GOMAXPROCS=4"},
	}
	go func() {
		var err error
		c.nodes, err = localcluster.Start(c.ctx, config)
		started <- err
	}()
	var cluster *topology.Topology
	testkit.WaitUntil(t, "the topology is written", func() bool {
		cluster, err = topology.Load(filepath.Join(clusterDirectory, "topology.toml"))
		return err == nil
	})
	c.network.startProxies(cluster)
	testkit.RequireNoError(t, <-started)
	t.Cleanup(c.nodes.Stop)
	c.client, err = client.New(c.ctx, c.nodes.GetClientAddresses())
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = c.client.Close() })
	program, err := os.ReadFile(filepath.Join(directory, "program"))
	testkit.RequireNoError(t, err)
	_, err = c.client.Deploy(c.ctx, program)
	testkit.RequireNoError(t, err)
	return c
}

// checkRule counts one application of rule, and returns holds.
func (c *check) checkRule(rule string, holds bool, evidence ...any) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkedCounts[rule]++
	if !holds {
		c.violationCounts[rule]++
		if c.violationCounts[rule] <= maxReportCount {
			c.Errorf("violation of %q: %+v", rule, evidence)
		}
	}
	return holds
}

func (c *check) recordLatency(name string, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latencies[name] = max(c.latencies[name], time.Since(startTime).Round(100*time.Millisecond))
}

func (c *check) takeLatencies() (latencies map[string]time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latencies, c.latencies = c.latencies, map[string]time.Duration{}
	return latencies
}

func (c *check) newID(prefix string) string { return fmt.Sprint(prefix, "-", c.lastID.Add(1)) }

func drawElement[Element any](elements ...Element) Element { return elements[rand.IntN(len(elements))] }

func drawDuration(limit time.Duration) time.Duration { return time.Millisecond + rand.N(limit) }
