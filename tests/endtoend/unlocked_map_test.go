package endtoend

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// writeHotKeys commits transactionCount transactions, of which at most windowSize are unfinished. Each writes all keys, which
// must then have the value of the last commit. It returns the sorted times from each start to its outcome.
func (c *programCluster) writeHotKeys(prefix string, keys []string, transactionCount, windowSize int) (latencies []time.Duration) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	var last client.Transaction
	startTimes, window := map[string]time.Time{}, make(chan struct{}, windowSize)
	startTransactions := func() {
		for index := 0; index < transactionCount && ctx.Err() == nil; index++ {
			select {
			case window <- struct{}{}:
			case <-ctx.Done():
			}
			start := client.StartRequest{ID: fmt.Sprint(prefix, "-", index), Program: "report", Input: keys}
			mutex.Lock()
			startTimes[start.ID] = time.Now()
			mutex.Unlock()
			handleResult := func(_ client.WriteResult, err error) {
				if err != nil {
					cancel(err)
				}
			}
			handleResult(client.WriteResult{}, c.client.StartAsync(ctx, start, handleResult))
		}
	}
	options := client.WatchOptions{FromLatest: true, OnEstablished: func() { go startTransactions() }}
	err := c.client.WatchOutcomes(ctx, options, func(batch client.OutcomeBatch) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, outcome := range batch.Transactions {
			if outcome.ErrorCode != "" {
				return fmt.Errorf("transaction %q aborts with %s", outcome.ID, outcome.ErrorCode)
			}
			if cmp.Or(cmp.Compare(outcome.Timestamp, last.Timestamp), cmp.Compare(outcome.ID, last.ID)) > 0 {
				last = outcome
			}
			latencies = append(latencies, time.Since(startTimes[outcome.ID]))
			<-window
		}
		if len(latencies) == transactionCount {
			cancel(nil)
		}
		return nil
	})
	if len(latencies) != transactionCount {
		c.Fatalf("%d transactions have committed, expected %d: %v, after %v", len(latencies), transactionCount, err, context.Cause(ctx))
	}
	slices.Sort(latencies)
	for _, key := range keys {
		snapshot, err := c.client.Read(c.ctx, client.ReadKey{Map: "positions", Key: key})
		testkit.RequireNoError(c, err)
		if actual := snapshot.Values[0].Value.String(); actual != fmt.Sprintf("%q", last.ID) {
			c.Fatalf("the key %q has the value %s, expected that of the last commit %q", key, actual, last.ID)
		}
	}
	return latencies
}

func TestUnlockedMapHasTheValueOfTheLastCommitInEachGroup(t *testing.T) {
	t.Parallel()
	executable := buildTestProgram(t, "voyages", "")
	c := startProgramCluster(t, executable.path, localcluster.Config{GroupCount: 2})
	for round := range 5 {
		c.writeHotKeys(fmt.Sprint(round), []string{"a", "b", "c", "d"}, 80, 40)
	}
	h, exportPath := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}, filepath.Join(t.TempDir(), "export")
	h.requireCommand(true, `"4-`, "map", "export", "positions")
	h.requireCommand(true, "", "export", "0-0", "--output", exportPath)
	requireCommand(t, true, "is verified", "verify", exportPath, "--executable", executable.path)
}

func TestFailedGroupStopsNoOtherWriterOfAnUnlockedMap(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{GroupCount: 2, NodeArguments: []string{"--inject-fsync-delay=10ms"}}
	c := startProgramCluster(t, buildTestProgram(t, "voyages", "").path, config)
	key := "hot"
	for keyspace.GetOwner(keyspace.NewAddress(keyspace.Map, "positions", key), 2) != 0 {
		key += "x"
	}
	writeCount := 0
	newWrites := func(home, count int) (writes []client.StartRequest) {
		for ; len(writes) < count; writeCount++ {
			if id := fmt.Sprint("write-", writeCount); c.client.GetHomeGroup(id) == home {
				writes = append(writes, client.StartRequest{ID: id, Program: "report", Input: []string{key}})
			}
		}
		return writes
	}
	changeNodes := func(change func(platform.NodeID) error) {
		for slot := range platform.GroupSize {
			testkit.RequireNoError(t, change(platform.NodeID{Group: 1, Slot: slot}))
		}
	}
	requireCommits := func(writes []client.StartRequest) {
		for _, outcome := range c.waitForAll(writes...) {
			c.requireCode(outcome, "")
		}
	}
	// The slow fsync keeps a write prepared for longer. A read of the key waits only while one of a paused group is.
	var interrupted []client.StartRequest
	testkit.WaitUntil(t, "group 1 is paused with a prepared write", func() bool {
		changeNodes(c.nodes.Resume)
		writes := newWrites(1, 20)
		c.startAll(writes...)
		interrupted = append(interrupted, writes...)
		changeNodes(c.nodes.Pause)
		time.Sleep(200 * time.Millisecond)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := c.client.Read(ctx, client.ReadKey{Map: "positions", Key: key})
		return err != nil
	})
	unaffected := newWrites(0, 20)
	c.startAll(unaffected...)
	requireCommits(unaffected)
	changeNodes(c.nodes.Resume)
	requireCommits(interrupted)
	c.writeHotKeys("last", []string{key}, 10, 10)
}

// BenchmarkHotMapKey measures the rate of transactions that each write the same key of an UnlockedMap, and for comparison that
// of transactions without an effect.
func BenchmarkHotMapKey(b *testing.B) {
	const transactionCount, windowSize = 100_000, 4000
	for _, network := range []struct {
		name      string
		arguments []string
	}{{"loopback", nil}, {"zones", []string{"--inject-round-trip=2ms", "--inject-fsync-delay=1ms"}}} {
		for _, keys := range [][]string{nil, {"hot"}} {
			b.Run(fmt.Sprintf("%s/keys=%d", network.name, len(keys)), func(b *testing.B) {
				c := startProgramCluster(b, "testdata/voyages", localcluster.Config{GroupCount: 2, NodeArguments: network.arguments})
				var latencies []time.Duration
				for b.Loop() {
					latencies = append(latencies, c.writeHotKeys(fmt.Sprint(len(latencies)), keys, transactionCount, windowSize)...)
				}
				slices.Sort(latencies)
				b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "commits/s")
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
