package endtoend

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

// Group 0 answers many reads with a lost value, and then requests a lock of group 1. No commit between the two follows.
func TestUpgradeDoesNotRepeatLockAfterAnswersWithLostValue(t *testing.T) {
	t.Parallel()
	const readerCount = 20
	previous, shardMap := buildReleasePackage(t, previousrelease.Version3, "cmd/reprise-format4", "-ldflags=-s"), keyspace.NewInitialShardMap(2)
	h, _ := startUpgradableCluster(t, localcluster.Config{GroupCount: 2}, previous)
	h.requireCommand(true, "", "deploy", buildReleasePackage(t, previousrelease.Version3, "tests/endtoend/testdata/orders"))
	// The result is a transaction ID or a key of group.
	findName := func(prefix any, group int) string {
		name := fmt.Sprint(prefix)
		for shardMap.GetHome(name) != group {
			name += "x"
		}
		return name
	}
	lostKey, lockedKey, holder := findName("lost", 0), findName("locked", 1), findName("holder", 0)
	for _, length := range []int{61_000, 200, 60_000, 0} {
		h.startTransaction(findName(length, 0), "access", orderAccess{Key: lostKey, Length: length})
		h.requireOutcome(findName(length, 0), "")
	}
	results := make(chan error, readerCount)
	for index := range readerCount {
		reader := client.StartRequest{ID: findName(fmt.Sprint("reader-", index), 1), Program: "hold", Input: orderAccess{Key: lostKey}}
		h.requireNoError(h.client.StartAsync(h.ctx, reader, func(_ client.WriteResult, err error) { results <- err }))
	}
	for range readerCount {
		h.requireNoError(<-results)
	}
	h.startTransaction(holder, "hold", orderAccess{Key: lockedKey, Length: 1})
	time.Sleep(500 * time.Millisecond) // The acknowledgments reach the logs.

	nodes := h.cluster.GetTopology().ListNodeIDs()
	for _, id := range nodes {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.restartWith(filepath.Join(binaryDirectory, "reprise"), nodes...)
	_, err := h.client.Cancel(h.ctx, holder)
	h.requireNoError(err)
	h.requireOutcome(holder, abortcode.Cancelled)
	h.startTransaction(findName("writer", 0), "access", orderAccess{Key: lockedKey, Length: 10})
	h.requireOutcome(findName("writer", 0), "")
	// The readers of lostKey are still open.
	h.requireCommand(true, "Format version 4 is active", "cluster", "upgrade", "--to=4", "--keep-wrong-reads")
}
