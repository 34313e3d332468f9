package endtoend

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// fillPoints adds amount to the points 0 to keyCount-1.
func (c *programCluster) fillPoints(keyCount int, amount int64) {
	const keysPerTransaction = 2000
	for first := 0; first < keyCount; first += keysPerTransaction {
		c.runTransaction(fmt.Sprint("fill-", first), "fill", map[string]any{"First": first, "Count": min(keysPerTransaction, keyCount-first), "Amount": amount}, "")
	}
}

// startMovements moves points between keyCount keys and as many new ones, until stop is called. A movement of
// the whole initial amount deletes a key.
func (c *programCluster) startMovements(concurrency, keyCount int, amount int64) (committedCount *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	committedCount = new(atomic.Int64)
	var workers sync.WaitGroup
	for range concurrency {
		workers.Go(func() {
			for ctx.Err() == nil {
				id := fmt.Sprint("move-", rand.Uint64())
				input := map[string]any{"From": strconv.Itoa(rand.N(keyCount)), "To": strconv.Itoa(rand.N(2 * keyCount)), "Amount": amount >> rand.N(3)}
				if _, err := c.client.Start(ctx, client.StartRequest{ID: id, Program: "move", Input: input}); err != nil {
					continue
				}
				if outcome, _ := c.client.Wait(ctx, id); outcome.Status == client.StatusCommitted {
					committedCount.Add(1)
				}
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	c.Cleanup(stop)
	return committedCount, stop
}

// exportPoints checks that the export has one timestamp, each key once and no zero.
func (c *programCluster) exportPoints(name string, afterBatch func(number int)) (amounts map[string]int64, total int64, err error) {
	amounts = map[string]int64{}
	var timestamp int64
	batchCount := 0
	err = c.client.ExportCounters(c.ctx, name, func(batch *reprisev1.CounterBatch) error {
		batchCount++
		if batchCount > 1 && batch.Timestamp != timestamp {
			return fmt.Errorf("batch %d has the timestamp %d, expected %d", batchCount, batch.Timestamp, timestamp)
		}
		timestamp = batch.Timestamp
		for _, value := range batch.Values {
			key := value.Counter + "/" + value.Key
			if amounts[key] != 0 || value.Amount <= 0 {
				return fmt.Errorf("%v is repeated or not positive", value)
			}
			amounts[key], total = value.Amount, total+value.Amount
		}
		afterBatch(batchCount)
		return nil
	})
	return amounts, total, err
}

func TestExportConservesTheSumUnderCrossGroupTransfers(t *testing.T) {
	t.Parallel()
	const keyCount, amount = 4000, 1000
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 3})
	c := h.programs
	c.fillPoints(keyCount, amount)
	committedCount, stopMovements := c.startMovements(32, keyCount, amount)
	requireExport := func(name string, expectedTotal int64, afterBatch func(int)) map[string]int64 {
		t.Helper()
		amounts, total, err := c.exportPoints(name, afterBatch)
		if err != nil || total != expectedTotal {
			t.Fatalf("the export has the total %d and the error %v, expected %d", total, err, expectedTotal)
		}
		return amounts
	}

	// Each export includes the deposit that was acknowledged before it. Some are slow, so that keys change under them.
	const roundCount = 15
	for round := range int64(roundCount) {
		h.depositFunds(fmt.Sprint("account-", round), 1)
		requireExport("", keyCount*amount+round+1, func(number int) {
			if count := committedCount.Load(); round%10 == 0 && number == 1 {
				h.waitUntil("200 movements have committed", func() bool { return committedCount.Load() >= count+200 })
			}
		})
	}
	requireExport(settlement.AccountsCounter, roundCount, func(int) {})
	// A prefix of a counter's name is an unknown name.
	_, _, prefixErr := c.exportPoints("point", func(int) {})
	h.requireErrorCode(prefixErr, client.ErrInvalidArgument, `no deployment declares a counter "point"`)

	// An export that loses a leader fails instead of mixing two timestamps.
	if _, _, err := c.exportPoints("points", func(number int) {
		if number == 1 {
			c.killLeader(1)
		}
	}); !errors.Is(err, client.ErrFailedPrecondition) {
		t.Fatalf("error = %v, expected a failed precondition", err)
	}
	requireExport("points", keyCount*amount, func(int) {})

	stopMovements()
	h.waitUntil("no movement is open", func() bool {
		return len(c.listAllPages(&reprisev1.ListTransactionsRequest{PageSize: 100, Filter: &reprisev1.TransactionFilter{
			Statuses: []reprisev1.TransactionState{reprisev1.TransactionState_TRANSACTION_STATE_OPEN},
		}}, nil)) == 0
	})
	amounts, keys := requireExport("points", keyCount*amount, func(int) {}), make([]client.ReadKey, 2*keyCount)
	for number := range keys {
		keys[number] = client.ReadKey{Counter: "points", Key: strconv.Itoa(number)}
	}
	snapshot, err := h.client.Read(h.ctx, keys...)
	h.requireNoError(err)
	for number, value := range snapshot.Values {
		if exported := amounts[fmt.Sprint("points/", number)]; exported != value.Amount {
			t.Fatalf("key %d is exported as %d and read as %d", number, exported, value.Amount)
		}
	}

	// Any node coordinates an export for a caller without the Go client.
	leader, err := h.cluster.FindLeader(h.ctx, 2)
	h.requireNoError(err)
	service := reprisev1connect.NewInspectionServiceClient(http.DefaultClient, "http://"+h.cluster.GetTopology().GetNode(h.cluster.GetRunningFollowers(leader)[0]).Client)
	stream, err := service.ExportCounters(h.ctx, &reprisev1.ExportCountersRequest{Counter: "points"})
	h.requireNoError(err)
	defer stream.Close()
	streamedCount := 0
	for stream.Receive() {
		streamedCount += len(stream.Msg().Values)
	}
	if stream.Err() != nil || streamedCount != len(amounts) {
		t.Fatalf("the stream has %d keys and the error %v, expected %d keys", streamedCount, stream.Err(), len(amounts))
	}
}

// Each write gives its number to half of the keys and deletes the others, so a mixture of two writes is visible.
func TestExportOfAMapShowsOneTransactionInAllGroups(t *testing.T) {
	t.Parallel()
	const keyCount = 40
	c := startProgramCluster(t, inspectedProgram, localcluster.Config{GroupCount: 2})
	writeCount := 0
	writeSlots := func() (stored map[string]string) {
		writeCount++
		values, stored := map[string]int{}, map[string]string{}
		for number := range keyCount {
			key := strconv.Itoa(number)
			values[key] = (number + writeCount) % 2 * writeCount
			if values[key] != 0 {
				stored[key] = strconv.Itoa(writeCount)
			}
		}
		c.runTransaction(fmt.Sprint("store-", writeCount), "store", values, "")
		return stored
	}
	for laterWriteCount := range 3 {
		expected, actual := writeSlots(), map[string]string{}
		testkit.RequireNoError(t, c.client.ExportMaps(c.ctx, "slots", func(batch client.MapBatch) error {
			for _, entry := range batch.Entries {
				actual[entry.Key] += entry.Value.String()
			}
			for ; laterWriteCount > 0; laterWriteCount-- {
				writeSlots()
			}
			return nil
		}))
		if !maps.Equal(actual, expected) {
			t.Fatalf("the export is %v, expected %v", actual, expected)
		}
	}
}

var (
	inspectedContractCount = flag.Int("inspected-contracts", 300_000, "number of suspended contracts in BenchmarkInspection")
	inspectedCounterCount  = flag.Int("inspected-counters", 1_000_000, "number of counters in BenchmarkInspection")
)

// BenchmarkInspection times whole commands on one group. p50-ms and max-ms are those of concurrent deposits.
func BenchmarkInspection(b *testing.B) {
	const batchSize = 10_000
	c := startProgramCluster(b, inspectedProgram, localcluster.Config{GroupCount: 1})
	c.fillPoints(*inspectedCounterCount, 1000)
	for first := 0; first < *inspectedContractCount; first += batchSize {
		var deposits, contracts []client.StartRequest
		for number := first; number < min(first+batchSize, *inspectedContractCount); number++ {
			shipper := fmt.Sprint("shipper-", number)
			deposits = append(deposits, client.StartRequest{ID: shipper, Program: settlement.DepositProgram, Input: settlement.Deposit{Account: shipper, Amount: 100}})
			contracts = append(contracts, client.StartRequest{ID: fmt.Sprint("contract-", number), Program: settlement.SettleProgram,
				Input: settlement.Contract{Shipper: shipper, Carrier: "carrier", Escrow: 10}})
		}
		c.startAll(deposits...)
		c.waitForAll(deposits...)
		c.startAll(contracts...)
	}
	c.startAll(client.StartRequest{ID: "holder", Program: "lock"})
	c.startAll(client.StartRequest{ID: "blocked", Program: "lock"})
	for _, arguments := range [][]string{
		{"tx", "get", "contract-0"}, {"tx", "describe", "contract-0"}, {"tx", "describe", "shipper-0"}, {"tx", "describe", "blocked"},
		{"tx", "list"}, {"tx", "list", "--status=held"}, {"tx", "list", "--status=open", "--limit=0"}, {"tx", "list", "--status=open", "--limit=0", "--json"},
		{"tx", "list", "--status=aborted"}, {"tx", "list", "--status=committed", "--program=none"},
		{"counter", "reserved", "accounts"}, {"counter", "export", "points"}, {"counter", "export", "points", "--format=csv"},
	} {
		b.Run(fmt.Sprint(arguments), func(b *testing.B) {
			defer c.measureDeposits(b)()
			for b.Loop() {
				command := exec.CommandContext(c.ctx, filepath.Join(binaryDirectory, "reprise"), append(arguments, "--address="+c.nodes.GetClientAddresses()[0])...)
				command.Stdout = io.Discard
				testkit.RequireNoError(b, command.Run())
			}
		})
	}
}

// measureDeposits commits one deposit every 10 ms until the result is called, which reports their latency.
func (c *programCluster) measureDeposits(b *testing.B) (report func()) {
	var isStopped atomic.Bool
	var latencies []time.Duration
	var prober sync.WaitGroup
	prober.Go(func() {
		for ; len(latencies) == 0 || !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
			id, startTime := fmt.Sprint("probe-", rand.Uint64()), time.Now()
			_, startErr := c.client.Start(c.ctx, client.StartRequest{ID: id, Program: settlement.DepositProgram, Input: settlement.Deposit{Account: "probe"}})
			if _, err := c.client.Wait(c.ctx, id); errors.Join(startErr, err) != nil {
				b.Error(startErr, err)
			}
			latencies = append(latencies, time.Since(startTime))
		}
	})
	return func() {
		isStopped.Store(true)
		prober.Wait()
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
	}
}
