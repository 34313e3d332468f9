package endtoend

import (
	"slices"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/client"
)

func TestResizeUnderLoadDeliversEachOutcomeOnce(t *testing.T) {
	t.Parallel()
	h := startReplacementHarness(t, 1)
	load := startContractLoad(h.harness)
	var mutex sync.Mutex
	deliveryCounts, hasFinalBatch := map[string]int{}, false
	watchResult := make(chan error, 1)
	go func() {
		watchResult <- h.client.WatchOutcomes(h.ctx, client.WatchOptions{}, func(batch client.OutcomeBatch) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, transaction := range batch.Transactions {
				deliveryCounts[transaction.ID]++
			}
			hasFinalBatch = hasFinalBatch || batch.IsFinal
			return nil
		})
	}()
	runClusterCommand := func(expectsSuccess bool, expectedText string, arguments ...string) {
		t.Helper()
		source := h.cluster.GetCredentials()
		connection := []string{"--address", h.cluster.GetClientAddresses()[0], "--ca", source.CAFile, "--token", source.Token}
		requireCommand(t, expectsSuccess, expectedText, slices.Concat([]string{"cluster"}, arguments, connection)...)
	}

	_, err := h.cluster.Resize(h.ctx, 2)
	h.requireNoError(err)
	load.waitForCommits(100)
	runClusterCommand(true, "%", "status", "--shards")
	runClusterCommand(true, "Group 1 has 2049 shards", "move", "--experimental", "0", "1")
	runClusterCommand(false, "expected one of the removed groups", "retire", "--experimental", "1")
	runClusterCommand(true, "Group 1 is removed", "resize", "--experimental", "--groups", "1")
	load.waitForCommits(100)
	contracts := load.stopLoad()
	h.getProgramCluster().settleContracts(contracts)
	h.waitUntil("the streams have delivered every outcome", func() bool {
		if len(watchResult) > 0 {
			t.Fatal(<-watchResult)
		}
		mutex.Lock()
		defer mutex.Unlock()
		return hasFinalBatch && !slices.ContainsFunc(contracts, func(contract client.StartRequest) bool {
			if count := deliveryCounts[contract.ID]; count > 1 {
				t.Fatalf("%s was delivered %d times", contract.ID, count)
			}
			return deliveryCounts[contract.ID] == 0
		})
	})
	runClusterCommand(true, "is retired", "retire", "--experimental", "1")
	runClusterCommand(true, "healthy", "status", "--wait")
}
