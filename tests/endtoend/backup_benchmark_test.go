package endtoend

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

var backupContractCount = flag.Int("backup-contracts", 0, "number of suspended contracts in TestMeasureBackup, which is skipped without it")

// TestMeasureBackup logs the figures of docs/backup.md. Its load settles the oldest contract and starts a new one
// at a fixed rate, and times each proof from its due time to the commit.
func TestMeasureBackup(t *testing.T) {
	const ratePerSecond, roundCount, batchSize = 2000, 5, 10_000
	if *backupContractCount == 0 {
		t.Skip("-backup-contracts is not set")
	}
	config := localcluster.Config{GroupCount: 2, Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: startQuoteFeed(t)}}
	h := startCluster(t, config)
	c := &programCluster{TB: t, ctx: h.ctx, nodes: h.cluster, client: h.client}
	for _, account := range listLoadAccounts() {
		h.depositFunds(account, loadDeposit)
	}
	for first := 0; first < *backupContractCount; first += batchSize {
		var contracts []client.StartRequest
		for index := first; index < min(first+batchSize, *backupContractCount); index++ {
			contracts = append(contracts, newLoadContract(index))
		}
		c.startAll(contracts...)
	}

	settledCount := 0
	measureLoad := func(name string, action func()) {
		var mutex sync.Mutex
		var latencies []time.Duration
		var calls sync.WaitGroup
		isDone, startTime := make(chan struct{}), time.Now()
		calls.Go(func() {
			for dueTime := startTime; ; dueTime = dueTime.Add(time.Second / ratePerSecond) {
				select {
				case <-isDone:
					return
				case <-time.After(time.Until(dueTime)):
				}
				oldest, newest := newLoadContract(settledCount), newLoadContract(settledCount+*backupContractCount)
				settledCount++
				calls.Go(func() {
					_, sendErr := h.client.Send(h.ctx, newProof(oldest))
					outcome, waitErr := h.client.Wait(h.ctx, oldest.ID)
					mutex.Lock()
					latencies = append(latencies, time.Since(dueTime))
					mutex.Unlock()
					if _, err := h.client.Start(h.ctx, newest); err != nil || outcome.Status != client.StatusCommitted {
						t.Errorf("%s is %s: %v, %v, %v", oldest.ID, outcome.Status, sendErr, waitErr, err)
					}
				})
			}
		})
		action()
		duration := time.Since(startTime)
		close(isDone)
		calls.Wait()
		slices.Sort(latencies)
		t.Logf("%s: %v, p50 %v, p99 %v", name, duration.Round(time.Millisecond),
			latencies[len(latencies)/2].Round(100*time.Microsecond), latencies[len(latencies)*99/100].Round(100*time.Microsecond))
	}
	measureLoad("warm-up", func() { time.Sleep(3 * time.Second) })
	directory := filepath.Join(t.TempDir(), "backup")
	for range roundCount {
		h.requireNoError(os.RemoveAll(directory))
		measureLoad("no backup", func() { time.Sleep(time.Second) })
		measureLoad("backup", func() { h.requireCommand(true, "Created", "backup", "create", directory) })
	}
	target := h.cluster.GetTopology()
	h.cluster.Stop()
	measureRestore(t, directory, *target, config)
}

func measureRestore(t *testing.T, directory string, target topology.Topology, config localcluster.Config) {
	h := newHarness(t)
	manifest, err := backup.ReadManifest(directory)
	h.requireNoError(err)
	for index, group := range manifest.Groups {
		var stateBytes int64
		for _, file := range group.StateFiles {
			stateBytes += file.Bytes
		}
		t.Logf("group %d: %d open transactions; state %d bytes, stored in %d; history %d bytes, stored in %d", index, group.OpenTransactionCount,
			stateBytes, backup.SumStoredBytes(group.StateFiles), group.History.Bytes, group.History.StoredBytes)
	}
	t.Logf("the backup has %d bytes, %d of them executables", manifest.GetStoredBytes(), backup.SumStoredBytes(manifest.Executables))

	measure := func(name string, action func()) {
		startTime := time.Now()
		action()
		t.Logf("%s: %v", name, time.Since(startTime).Round(time.Millisecond))
	}
	topologyPath := filepath.Join(t.TempDir(), "topology.toml")
	target.ClusterID = fmt.Sprintf("%s.restored-%s", manifest.ClusterID, manifest.ID)
	h.requireNoError(target.Save(topologyPath))
	for range 3 {
		measure("verify", func() { requireCommand(t, true, "Verified", "backup", "verify", directory) })
		measure("restore one node", func() {
			requireCommand(t, true, "Restored", "restore", "node", directory, "--topology", topologyPath, "--group=0", "--slot=0", "--data-dir", t.TempDir())
		})
	}
	measure("restore and start all nodes", func() { h, _ = startRestoredCluster(t, directory, config) })
	measure("resume", func() {
		h.requireCommand(true, "running", "restore", "resume")
	})
}
