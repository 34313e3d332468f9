package endtoend

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

// runClusterCommand runs `reprise cluster` with the cluster's credentials.
func (h *harness) runClusterCommand(expectsSuccess bool, expectedText string, arguments ...string) {
	h.Helper()
	arguments = slices.Concat([]string{"cluster"}, arguments, []string{"--address", strings.Join(h.cluster.GetClientAddresses(), ",")})
	if source := h.cluster.GetCredentials(); source.Token != "" {
		arguments = append(arguments, "--ca", source.CAFile, "--token", source.Token)
	}
	requireCommand(h.T, expectsSuccess, expectedText, arguments...)
}

// beginResize returns once some shards have moved. groupNumberCount includes the removed groups.
func (h *harness) beginResize(groupCount, groupNumberCount int) {
	h.Helper()
	h.requireNoError(h.cluster.StartGroups(h.ctx, groupNumberCount))
	h.runClusterCommand(true, "Plan:", "resize", "--groups", fmt.Sprint(groupCount), "--topology", h.cluster.GetTopologyPath(), "--no-wait")
	h.waitUntil("a shard has moved", func() bool {
		placement, err := h.client.GetPlacement(h.ctx)
		h.requireNoError(err)
		return placement.MovedShardCount > 0
	})
}

// watchDeliveries returns a function that waits for the final batch of a group, and requires one delivery of each contract.
func (h *harness) watchDeliveries() (requireDeliveries func([]client.StartRequest)) {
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
	return func(contracts []client.StartRequest) {
		h.waitUntil("the streams have delivered every outcome", func() bool {
			if len(watchResult) > 0 {
				h.Fatal(<-watchResult)
			}
			mutex.Lock()
			defer mutex.Unlock()
			return hasFinalBatch && !slices.ContainsFunc(contracts, func(contract client.StartRequest) bool {
				if count := deliveryCounts[contract.ID]; count > 1 {
					h.Fatalf("%s was delivered %d times", contract.ID, count)
				}
				return deliveryCounts[contract.ID] == 0
			})
		})
	}
}

// requireListedOnce requires that the list of all transactions has each of contracts once.
func (h *harness) requireListedOnce(contracts []client.StartRequest) {
	h.Helper()
	counts := map[string]int{}
	for _, summary := range h.getProgramCluster().listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 200}, nil) {
		counts[summary.Id]++
	}
	for _, contract := range contracts {
		if counts[contract.ID] != 1 {
			h.Fatalf("%s is listed %d times, expected once", contract.ID, counts[contract.ID])
		}
	}
}

// extendSuspendedContracts requires that the home of each contract without a proof knows it as open.
func (h *harness) extendSuspendedContracts(contracts []client.StartRequest) {
	h.Helper()
	var extensions []client.DeadlineExtension
	for index := 0; index < len(contracts); index += 5 {
		if id := newLoadContract(index).ID; slices.ContainsFunc(contracts, func(contract client.StartRequest) bool { return contract.ID == id }) {
			extensions = append(extensions, client.DeadlineExtension{TransactionID: id})
		}
	}
	if endedIDs, err := h.client.ExtendDeadlines(h.ctx, extensions...); err != nil || len(endedIDs) > 0 {
		h.Fatalf("extending %d deadlines gives the ended IDs %q and the error %v, expected neither", len(extensions), endedIDs, err)
	}
}

func TestResizeUnderLoadKeepsOutcomesListsAndBackups(t *testing.T) {
	t.Parallel()
	config := startCountedFeed(t).newConfig(1)
	h := startCluster(t, config)
	load, requireDeliveries := startContractLoad(h), h.watchDeliveries()
	firstPage, err := h.client.ListTransactions(h.ctx, &reprisev1.ListTransactionsRequest{PageSize: 1})
	h.requireNoError(err)

	errStop, cursors := errors.New("stop"), []uint64{0}
	stopAtCursor := func(batch client.OutcomeBatch) error {
		if batch.Group > 0 || batch.Cursor == 0 {
			return nil
		}
		cursors[0] = batch.Cursor
		return errStop
	}
	if err := h.client.WatchOutcomes(h.ctx, client.WatchOptions{FromLatest: true}, stopAtCursor); err != errStop {
		t.Fatal(err)
	}

	h.beginResize(2, 2)
	acknowledged, backupDirectory := load.getAcknowledged(), t.TempDir()
	h.requireCommand(true, `"group_count": 2`, "backup", "create", backupDirectory, "--json")
	h.extendSuspendedContracts(acknowledged.starts)
	h.runClusterCommand(true, "shards moved", "resize", "--pause")
	_, err = h.client.ListTransactions(h.ctx, &reprisev1.ListTransactionsRequest{PageSize: 1, Cursor: firstPage.Cursor})
	if !errors.Is(err, client.ErrFailedPrecondition) {
		t.Fatalf("a cursor from before the moves has the error %v, expected ErrFailedPrecondition", err)
	}
	h.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--resume")
	h.runClusterCommand(true, "%", "status", "--shards")
	h.runClusterCommand(true, "Group 1 has 2049 shards", "move", "0", "1")
	h.runClusterCommand(false, "expected one of the removed groups", "retire", "1")

	h.beginResize(1, 2)
	contracts := load.stopLoad()
	h.runClusterCommand(true, "Group 1 is removed", "resize", "--resume")
	payouts := h.getProgramCluster().settleContracts(contracts)
	requireDeliveries(contracts)
	h.runClusterCommand(true, "is retired", "retire", "1")
	h.runClusterCommand(true, "healthy", "status", "--wait")
	h.requireListedOnce(contracts)
	for _, cursors := range [][]uint64{cursors, {0}, {0, 0}} {
		err = h.client.WatchOutcomes(h.ctx, client.WatchOptions{Cursors: cursors}, func(client.OutcomeBatch) error { return nil })
		if !errors.Is(err, client.ErrFailedPrecondition) || !strings.Contains(err.Error(), "group 1 was retired") {
			t.Fatalf("the cursors %v from before the resize have the error %v, expected one that names group 1", cursors, err)
		}
	}
	err = h.client.WatchOutcomes(h.ctx, client.WatchOptions{}, func(batch client.OutcomeBatch) error {
		if batch.IsFinal {
			return errStop
		}
		return nil
	})
	if err != errStop {
		t.Fatalf("a new consumer has the error %v, expected the final batch of group 1", err)
	}
	finalDirectory := t.TempDir()
	h.requireCommand(true, `"group_count": 1`, "backup", "create", finalDirectory, "--json")
	requireCommand(t, true, "Verified backup", "backup", "verify", finalDirectory)
	h.cluster.Stop()

	restored, c := startRestoredCluster(t, backupDirectory, localcluster.Config{Endpoints: config.Endpoints})
	restored.checkRestoredCluster(c, acknowledged)
	restored.confirmAll()
	restored.releaseEndpoint(settlement.FuelPriceEndpoint)
	restored.requireCommand(true, "running", "restore", "resume")
	c.startAll(contracts...)
	if !slices.Equal(c.settleContracts(contracts), payouts) {
		t.Fatal("the payouts of the restored cluster differ from those of the source")
	}
	restored.requireListedOnce(contracts)
}

func TestSQLCopyFollowsMovesThroughFailovers(t *testing.T) {
	t.Parallel()
	const keyCount, amount = 200, 1000
	h := startSyncHarness(t, localcluster.Config{GroupCount: 1})
	h.programs.fillPoints(keyCount, amount)
	_, stopMovements := h.programs.startMovements(8, keyCount, amount)
	h.startExporter()
	h.requireReconciliation("reprise")

	h.beginResize(2, 2)
	h.programs.killLeader(0)
	h.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--resume")
	h.requireReconciliation("reprise")
	h.beginResize(1, 2)
	h.programs.killLeader(1)
	h.runClusterCommand(true, "Group 1 is removed", "resize", "--resume")
	stopMovements()
	h.requireReconciliation("reprise")
}

func TestUnresolvedRequestsMoveAndAreNeverSentAgain(t *testing.T) {
	t.Parallel()
	const requestCount = 32
	scripts := map[string][]http.HandlerFunc{}
	for index := range requestCount {
		scripts[fmt.Sprint("payment-", index)] = []http.HandlerFunc{newReply(200, `{"price":"no number"}`)}
	}
	service := newScriptedService(scripts)
	c := startFetchCluster(t, service, time.Minute)
	for id := range scripts {
		c.startAll(client.StartRequest{ID: id, Program: "call", Input: map[string]any{"Endpoint": "once", "ForbidsAbort": true}})
	}
	keys := c.waitForUnresolvedKeys(requestCount)
	var resolutions []client.Resolution
	for id, key := range keys {
		resolutions = append(resolutions, client.Resolution{TransactionID: id, Key: key, Action: client.ResolveReply, Reply: []byte(`{"price":6}`)})
	}

	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	h.requireNoError(c.nodes.StartGroups(c.ctx, 2))
	h.requireNoError(resize.AnnounceGroups(c.ctx, c.client, c.nodes.GetTopology().Groups, 1, io.Discard))
	target := &reprisev1.ShardMap{GroupCount: 2, Groups: make([]byte, 2*keyspace.ShardCount)}
	for id := range scripts {
		target.Groups[2*keyspace.GetTransactionShard(id)] = 1
	}
	_, err := c.client.ChangePlacement(c.ctx, &reprisev1.ChangePlacementRequest{Target: target})
	h.requireNoError(err)
	h.requireNoError(errors.Join(c.client.ResolveAll(c.ctx, resolutions[:requestCount/2])...))
	h.runClusterCommand(true, "Finished", "resize", "--resume")
	for id, key := range c.waitForUnresolvedKeys(requestCount / 2) {
		if key != keys[id] {
			t.Fatalf("%s has the key %q after the moves, expected %q", id, key, keys[id])
		}
	}
	h.requireNoError(errors.Join(c.client.ResolveAll(c.ctx, resolutions[requestCount/2:])...))
	for id := range scripts {
		c.checkFetchResult(id, "price 6")
		if count := len(service.getRequestTimes(id)); count != 1 {
			t.Errorf("%s: the service got %d requests, expected 1", id, count)
		}
	}
}
