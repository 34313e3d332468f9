package bankcheck

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

var disasterCount = flag.Int("disasters", 0, "the number of times that TestBankAndLedgerAgreeAfterDisasters destroys the cluster")

// keyedBank pays once for each idempotency key.
type keyedBank struct{ accountsByKey sync.Map }

func (b *keyedBank) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var transfer schema.Transfer
	if err := json.NewDecoder(request.Body).Decode(&transfer); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	b.accountsByKey.LoadOrStore(request.Header.Get(signing.IdempotencyKeyHeader), transfer.GetAccount())
	time.Sleep(transfer.Delay)
	_, _ = writer.Write(encodeReceipt(transfer, "bank"))
}

type drillStart struct {
	request client.StartRequest
	// acknowledgedAt is zero if the start's result is unknown.
	acknowledgedAt time.Time
}

// disasterDrill restores each cluster from the archive of its predecessor.
type disasterDrill struct {
	*testing.T
	config  localcluster.Config
	cluster *localcluster.Cluster
	client  *client.Client
	bank    keyedBank
	starts  []*drillStart
}

const drillTransferCount, drillPayerCount, drillDeposit = 3, 8, 1_000_000

func TestBankAndLedgerAgreeAfterDisasters(t *testing.T) {
	if *disasterCount == 0 {
		t.Skip("-disasters is not set")
	}
	d, binaryDirectory := &disasterDrill{T: t}, t.TempDir()
	if output, err := exec.Command("go", "build", "-o", binaryDirectory+"/", "../../cmd/reprise", "./program").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	server := httptest.NewServer(&d.bank)
	t.Cleanup(server.Close)
	d.config = localcluster.Config{
		GroupCount: 2, Binary: filepath.Join(binaryDirectory, "reprise"), Directory: t.TempDir(), Archive: topology.Archive{URL: "file://" + t.TempDir()},
		Endpoints: map[string]topology.Endpoint{
			schema.Idempotent:    {URL: server.URL, Idempotent: true, Timeout: topology.Duration(2 * time.Second)},
			schema.NonIdempotent: {URL: server.URL, Timeout: topology.Duration(2 * time.Second)},
			schema.Quotes:        {URL: server.URL, ReadOnly: new(true)},
		},
	}
	d.startCluster()
	d.runOnCluster("deploy", filepath.Join(binaryDirectory, "program"))
	for index := range drillPayerCount {
		d.runOnCluster("tx", "start", "deposit", fmt.Sprint("deposit-", index), "--wait", "--input", fmt.Sprintf("{%q:%d}", getPayer(index), drillDeposit))
	}
	testkit.RequireNoError(t, d.client.WaitForArchive(t.Context()))
	for disaster := range *disasterCount {
		destroyedAt := d.destroyUnderLoad()
		d.restoreCluster()
		restoreDuration := time.Since(destroyedAt)
		lostInterval := d.repeatStarts(destroyedAt)
		d.runOnCluster("restore", "resume")
		d.verifyLedger()
		t.Logf("disaster %d: %d payments so far, writes of the last %v lost, restored in %v", disaster, len(d.starts), lostInterval, restoreDuration)
	}
}

func (d *disasterDrill) runCommand(arguments ...string) string {
	d.Helper()
	output, err := exec.Command(d.config.Binary, arguments...).CombinedOutput()
	if err != nil {
		d.Fatalf("reprise %v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func (d *disasterDrill) runOnCluster(arguments ...string) string {
	d.Helper()
	return d.runCommand(append(arguments, "--address", d.cluster.GetClientAddresses()[0])...)
}

func (d *disasterDrill) startCluster() {
	var err error
	d.cluster, err = localcluster.Start(d.Context(), d.config)
	testkit.RequireNoError(d, err)
	d.Cleanup(d.cluster.Stop)
	connected, err := client.New(d.Context(), d.cluster.GetClientAddresses())
	testkit.RequireNoError(d, err)
	d.Cleanup(func() { connected.Close() })
	d.client = connected
}

func drawDrillStart(id string) *drillStart {
	payment := schema.Payment{Payer: getPayer(rand.N(drillPayerCount)), Schedule: schema.Sequential, LockKey: fmt.Sprint(rand.N(200))}
	if rand.N(2) == 0 {
		payment.Schedule, payment.Ending, payment.Timeout = schema.Concurrent, schema.Sleep, rand.N(300*time.Millisecond)
	}
	for index := range drillTransferCount {
		payment.Transfers = append(payment.Transfers, schema.Transfer{TransactionID: id, Index: index, Endpoint: schema.Idempotent, Delay: rand.N(50 * time.Millisecond)})
	}
	return &drillStart{request: client.StartRequest{ID: id, Program: "pay", Input: payment}}
}

// destroyUnderLoad deletes all machines at a random moment, in half of the cases shortly after a leader has died.
func (d *disasterDrill) destroyUnderLoad() time.Time {
	ctx, cancel := context.WithCancel(d.Context())
	var load sync.WaitGroup
	defer d.client.Close()
	defer load.Wait()
	defer cancel()
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			start := drawDrillStart(fmt.Sprint("payment-", len(d.starts)))
			d.starts = append(d.starts, start)
			load.Go(func() {
				if _, err := d.client.Start(ctx, start.request); err == nil {
					start.acknowledgedAt = time.Now()
				}
			})
		}
	})
	time.Sleep(500*time.Millisecond + rand.N(3*time.Second))
	if rand.N(2) == 0 {
		leader, err := d.cluster.FindLeader(ctx, rand.N(d.config.GroupCount))
		testkit.RequireNoError(d, err)
		testkit.RequireNoError(d, d.cluster.Kill(leader))
		time.Sleep(rand.N(time.Second))
	}
	destroyedAt := time.Now()
	var kills sync.WaitGroup
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		kills.Go(func() { _ = d.cluster.Kill(id) }) // It fails for the dead leader.
	}
	kills.Wait()
	d.cluster.Stop()
	return destroyedAt
}

func (d *disasterDrill) restoreCluster() {
	sourceDirectory := d.config.Directory
	d.config.Directory = d.TempDir()
	planPath := filepath.Join(d.config.Directory, "plan.json")
	d.runCommand("restore", "plan", d.config.Archive.URL, "--source-topology", d.cluster.GetTopologyPath(), "--output", d.config.Directory, "--source-stopped-at=now")
	testkit.RequireNoError(d, os.RemoveAll(sourceDirectory))
	if output := d.runCommand("restore", "seal", planPath, "--stop-source"); !strings.Contains(output, "The restore is exact") {
		d.Fatalf("the restore needs a manual step:\n%s", output)
	}
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		d.runCommand("restore", "node", planPath, "--topology", filepath.Join(d.config.Directory, "topology.toml"), fmt.Sprint("--group=", id.Group),
			fmt.Sprint("--slot=", id.Slot), "--data-dir", filepath.Join(d.config.Directory, fmt.Sprintf("node-%d-%d", id.Group, id.Slot), "data"))
	}
	d.startCluster()
}

func (d *disasterDrill) checkEachStart(check func(context.Context, *drillStart) error) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), 2*time.Minute)
	defer cancel()
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(256)
	for _, start := range d.starts {
		checks.Go(func() error { return check(ctx, start) })
	}
	testkit.RequireNoError(d, checks.Wait())
}

// repeatStarts returns the age at destroyedAt of the oldest acknowledged start that was lost.
func (d *disasterDrill) repeatStarts(destroyedAt time.Time) (lostInterval time.Duration) {
	var mutex sync.Mutex
	d.checkEachStart(func(ctx context.Context, start *drillStart) error {
		result, err := d.client.Start(ctx, start.request)
		mutex.Lock()
		defer mutex.Unlock()
		if !result.Duplicate && !start.acknowledgedAt.IsZero() {
			lostInterval = max(lostInterval, destroyedAt.Sub(start.acknowledgedAt))
		}
		return err
	})
	return lostInterval
}

func (d *disasterDrill) verifyLedger() {
	d.checkEachStart(func(ctx context.Context, start *drillStart) error {
		if outcome, err := d.client.Wait(ctx, start.request.ID); err != nil || outcome.Status != client.StatusCommitted {
			return fmt.Errorf("%s has not committed: %+v, error %v", start.request.ID, outcome, err)
		}
		return nil
	})
	exportPath := filepath.Join(d.config.Directory, "ledger.jsonl")
	d.runOnCluster("counter", "export", "ledger", "--output", exportPath)
	export, err := os.ReadFile(exportPath)
	testkit.RequireNoError(d, err)
	unbookedAmounts, paymentCount, total := map[string]int64{}, 0, int64(0)
	for _, account := range d.bank.accountsByKey.Range {
		unbookedAmounts[account.(string)]++
		paymentCount++
	}
	for line := range strings.Lines(string(export)) {
		var row struct {
			Key    string
			Amount int64
		}
		testkit.RequireNoError(d, json.Unmarshal([]byte(line), &row))
		total += row.Amount
		if strings.HasPrefix(row.Key, "paid/") {
			unbookedAmounts[row.Key] -= row.Amount
		}
	}
	for account, amount := range unbookedAmounts {
		if amount != 0 {
			d.Fatalf("the bank has paid %d more to %s than the ledger has booked", amount, account)
		}
	}
	if expectedCount := drillTransferCount * len(d.starts); paymentCount != expectedCount || total != drillPayerCount*drillDeposit {
		d.Fatalf("the bank has %d payments and the ledger a total of %d, expected %d and %d", paymentCount, total, expectedCount, drillPayerCount*drillDeposit)
	}
}
