// Package countercheck checks the guarantees about counters and reads on real processes, while nodes fail and shards move.
// docs/promise-check.md describes it.
package countercheck

import (
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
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
	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

const (
	groupCount = 3
	// maxReportCount limits the reported violations of each rule.
	maxReportCount = 5
	// callTimeout exceeds every fault together with its recovery.
	callTimeout = 90 * time.Second
)

var (
	roundCount   = flag.Int("rounds", 1, "inject every selected fault `COUNT` times")
	faultPattern = flag.String("faults", "^(kill a leader|pause a leader|move)$", "inject the faults that match `REGEXP`; . selects all")
	clientCount  = flag.Int("clients", 8, "the `COUNT` of clients that transfer between shared keys")
	roundTrip    = flag.Duration("round-trip", 0, "add `DURATION` to the round trip between nodes")
)

// check is one run on one cluster.
type check struct {
	*testing.T
	ctx                    context.Context
	executable, archiveURL string
	nodes                  *localcluster.Cluster
	// clients share no connection and no state.
	clients [2]*client.Client
	lastID  atomic.Int64

	// mutex guards the remaining fields.
	mutex                          sync.Mutex
	checkedCounts, violationCounts map[string]int
	record
}

func TestCountersAndReadsStayExactUnderFaults(t *testing.T) {
	c := startCheck(t)
	stopWorkload := c.startWorkload()
	defer stopWorkload()
	for range *roundCount {
		c.injectFaults()
	}
	stopWorkload()
	c.verifyRecord()
	c.verifyDurations()
	c.verifyHealth()
	c.nodes.Stop()
	for _, restored := range c.restores {
		c.verifyRestore(restored)
	}
}

func startCheck(t *testing.T) *check {
	directory := t.TempDir()
	testkit.RequireNoError(t, testbuild.BuildAll(t.Context(), directory, "../../cmd/reprise", "./program"))
	c := newCheck(t, filepath.Join(directory, "reprise"))
	c.archiveURL = "file://" + t.TempDir()
	c.startCluster(localcluster.Config{
		Directory: t.ArtifactDir(), GroupCount: groupCount,
		Archive: topology.Archive{URL: c.archiveURL}, Settings: topology.Settings{SnapshotLogBytes: 1 << 20},
	})
	c.runOnCluster("deploy", filepath.Join(directory, "program"))
	return c
}

func newCheck(t *testing.T, executable string) *check {
	c := &check{T: t, ctx: t.Context(), executable: executable, checkedCounts: map[string]int{}, violationCounts: map[string]int{}}
	t.Cleanup(func() {
		for _, rule := range slices.Sorted(maps.Keys(c.checkedCounts)) {
			t.Logf("%7d checked, %d violations: %s", c.checkedCounts[rule], c.violationCounts[rule], rule)
		}
	})
	return c
}

func (c *check) startCluster(config localcluster.Config) {
	echo := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The node repeats a request that it has not sent completely.
		_, _ = writer.Write(body)
	}))
	c.Cleanup(echo.Close)
	config.Endpoints = map[string]topology.Endpoint{schema.Endpoint: {URL: echo.URL, ReadOnly: new(true)}}
	var err error
	config.Binary, config.NodeArguments = c.executable, []string{"--inject-round-trip", roundTrip.String()}
	c.nodes, err = localcluster.Start(c.ctx, config)
	testkit.RequireNoError(c, err)
	c.Cleanup(c.nodes.Stop)
	for index := range c.clients {
		c.clients[index], err = client.New(c.ctx, c.nodes.GetClientAddresses())
		testkit.RequireNoError(c, err)
		c.Cleanup(func() { _ = c.clients[index].Close() })
	}
}

func (c *check) verifyHealth() {
	for _, exit := range c.nodes.GetUnexpectedExits() {
		c.Error(exit)
	}
	testkit.WaitUntil(c, "the cluster is healthy, without an alarm", func() bool {
		status, err := c.clients[0].GetClusterStatus(c.ctx)
		return err == nil && status.Health == reprisev1.Health_HEALTH_HEALTHY
	})
}

func (c *check) runCommand(arguments ...string) error {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, c.executable, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("reprise %v: %w\n%s", arguments, err, output)
	}
	return nil
}

func (c *check) runOnCluster(arguments ...string) {
	for _, address := range c.nodes.GetClientAddresses()[:3] {
		arguments = append(arguments, "--address", address)
	}
	testkit.RequireNoError(c, c.runCommand(arguments...))
}

// checkRule counts one application of rule, and returns holds.
func (c *check) checkRule(rule string, holds bool, evidence ...any) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.checkedCounts[rule]++
	if !holds {
		c.violationCounts[rule]++
		if c.violationCounts[rule] <= maxReportCount {
			c.Errorf("%s: violation of %q: %+v", time.Now().Format(time.StampMilli), rule, evidence)
		}
	}
	return holds
}

func (c *check) newID(prefix string) string { return fmt.Sprint(prefix, "-", c.lastID.Add(1)) }
