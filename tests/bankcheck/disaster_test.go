package bankcheck

import (
	"cmp"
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
	"github.com/gendry-freight/reprise/internal/testing/slowstore"
	"github.com/gendry-freight/reprise/internal/testing/testbuild"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

var (
	disasterCount   = flag.Int("disasters", 0, "the number of times that TestBankAndLedgerAgreeAfterDisasters destroys the cluster")
	isResizing      = flag.Bool("resize", false, "add or drain a group during each disaster")
	stateCacheBytes = flag.Int("state-cache-bytes", 0, "the setting state_cache_bytes during the disasters, in `bytes`")
	archiveURL      = flag.String("archive", "", "the `URL` of its archive (default: an S3 service in memory with 150 ms per request); with none, it only measures the latency")
)

// keyedBank pays once for each pair of an idempotency key and a body. The key alone would hide a request that has left before
// its claim was archived, because a repeated start derives the same key again.
type keyedBank struct {
	accountsByRequest sync.Map
	// firstRequestTimes is indexed by transaction ID.
	firstRequestTimes sync.Map
}

func (b *keyedBank) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var transfer schema.Transfer
	if err := json.NewDecoder(request.Body).Decode(&transfer); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	b.accountsByRequest.Store(request.Header.Get(signing.IdempotencyKeyHeader)+" "+transfer.IssueTime.String(), transfer.GetAccount())
	b.firstRequestTimes.LoadOrStore(transfer.TransactionID, time.Now())
	time.Sleep(transfer.Delay)
	_, _ = writer.Write(encodeReceipt(transfer, "bank"))
}

type drillStart struct {
	request client.StartRequest
	sentAt  time.Time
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
	// feedAddress is empty without -freight.
	feedAddress string
	// faultAt is the end of the last undisturbed load.
	faultAt     time.Time
	stopFreight func()
}

const drillTransferCount, drillPayerCount, drillDeposit = 3, 8, 1_000_000

func TestBankAndLedgerAgreeAfterDisasters(t *testing.T) {
	if *disasterCount == 0 {
		t.Skip("-disasters is not set")
	}
	d, binaryDirectory := &disasterDrill{T: t}, t.TempDir()
	testkit.RequireNoError(t, testbuild.BuildAll(t.Context(), binaryDirectory, "../../cmd/reprise", "../../cmd/freight", "./program"))
	server := httptest.NewServer(&d.bank)
	t.Cleanup(server.Close)
	d.config = localcluster.Config{
		GroupCount: 2, Binary: filepath.Join(binaryDirectory, "reprise"), Directory: t.TempDir(), Archive: topology.Archive{URL: slowstore.Start(t).URL},
		Settings: topology.Settings{StateCacheBytes: *stateCacheBytes},
		Endpoints: map[string]topology.Endpoint{
			schema.Idempotent:    {URL: server.URL, Idempotent: true, Timeout: topology.Duration(2 * time.Second)},
			schema.NonIdempotent: {URL: server.URL, Timeout: topology.Duration(2 * time.Second)},
			schema.Quotes:        {URL: server.URL, ReadOnly: new(true)},
		},
	}
	d.config.Archive.URL = cmp.Or(*archiveURL, d.config.Archive.URL)
	if *archiveURL == "none" {
		d.config.Archive.URL = ""
	}
	d.startFeed()
	d.startCluster()
	d.runOnCluster("deploy", filepath.Join(binaryDirectory, "program"))
	for index := range drillPayerCount {
		d.runOnCluster("tx", "start", "deposit", fmt.Sprint("deposit-", index), "--wait", "--input", fmt.Sprintf("{%q:%d}", getPayer(index), drillDeposit))
	}
	if d.config.Archive.URL == "" {
		d.destroyUnderLoad()
		return
	}
	testkit.RequireNoError(t, d.client.WaitForArchive(t.Context()))
	for disaster := range *disasterCount {
		destroyedAt := d.destroyUnderLoad()
		restoreDuration := d.restoreCluster(destroyedAt)
		lostInterval := d.repeatStarts(destroyedAt)
		resumedAt := time.Now()
		d.runOnCluster("restore", "resume")
		d.starts = append(d.starts, drawDrillStart(fmt.Sprint("payment-", len(d.starts)), true))
		d.commitPayment(d.starts[len(d.starts)-1].request)
		paymentDelay := time.Since(resumedAt)
		d.verifyLedger()
		t.Logf("disaster %d: %d payments so far, writes of the last %v lost, first commit %v after the plan, first payment %v after the resumption",
			disaster, len(d.starts), lostInterval, restoreDuration, paymentDelay)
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
	d.config.GroupCount = 0 // A restored topology has its own.
	connected, err := client.New(d.Context(), d.cluster.GetClientAddresses())
	testkit.RequireNoError(d, err)
	d.Cleanup(func() { connected.Close() })
	d.client = connected
}

func drawDrillStart(id string, needsLock bool) *drillStart {
	payment := schema.Payment{Payer: getPayer(rand.N(drillPayerCount)), Schedule: schema.Sequential, SetsIssueTime: true}
	if needsLock {
		payment.LockKey = fmt.Sprint(rand.N(200))
	}
	if rand.N(2) == 0 {
		payment.Schedule, payment.Ending, payment.Timeout = schema.Concurrent, schema.Sleep, rand.N(300*time.Millisecond)
	}
	for index := range drillTransferCount {
		payment.Transfers = append(payment.Transfers, schema.Transfer{TransactionID: id, Index: index, Endpoint: schema.Idempotent, Delay: rand.N(50 * time.Millisecond)})
	}
	return &drillStart{sentAt: time.Now(), request: client.StartRequest{ID: id, Program: "pay", Input: payment}}
}

// destroyUnderLoad deletes all machines at a random moment, in half of the cases shortly after a leader has died.
func (d *disasterDrill) destroyUnderLoad() time.Time {
	checkFreight := d.startFreight()
	ctx, cancel := context.WithCancel(d.Context())
	var load sync.WaitGroup
	firstIndex := len(d.starts)
	defer func() { d.logRequestLatency(d.starts[firstIndex:]) }()
	defer d.client.Close()
	defer load.Wait()
	defer cancel()
	startPayment := func(needsLock bool) {
		start := drawDrillStart(fmt.Sprint("payment-", len(d.starts)), needsLock)
		d.starts = append(d.starts, start)
		load.Go(func() {
			if _, err := d.client.Start(ctx, start.request); err == nil {
				start.acknowledgedAt = time.Now()
			}
		})
	}
	load.Go(func() {
		for tickCount := 0; ctx.Err() == nil; tickCount++ {
			startPayment(true)
			if tickCount%2 == 0 {
				startPayment(false) // Its latency includes no other payment's requests.
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	if *isResizing {
		groupCount := 5 - len(d.cluster.GetTopology().GetLayout().ListGroups())
		testkit.RequireNoError(d, d.cluster.StartGroups(ctx, len(d.cluster.GetTopology().Groups)+max(0, groupCount-2)))
		load.Go(func() {
			_, err := d.cluster.Resize(ctx, groupCount) // The disaster may end it.
			d.Logf("the resize to %d groups has ended with the error %.60v", groupCount, err)
		})
	}
	time.Sleep(*loadDuration + rand.N(3*time.Second))
	d.faultAt = time.Now()
	checkFreight()
	if rand.N(2) == 0 {
		leader, err := d.cluster.FindLeader(ctx, rand.N(2))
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
	d.stopFreight()
	return destroyedAt
}

// restoreCluster returns the time from the plan to a commit.
func (d *disasterDrill) restoreCluster(stopTime time.Time) time.Duration {
	for _, id := range d.cluster.GetTopology().ListNodeIDs() {
		testkit.RequireNoError(d, os.RemoveAll(d.cluster.GetPaths(id).DataDirectory))
	}
	startTime := time.Now()
	d.config.Directory = d.TempDir()
	planPath := filepath.Join(d.config.Directory, "plan.json")
	d.runCommand("restore", "plan", d.config.Archive.URL, "--source-topology", d.cluster.GetTopologyPath(), "--output", d.config.Directory,
		"--source-stopped-at", stopTime.Format(time.RFC3339Nano))
	if output := d.runCommand("restore", "seal", planPath, "--stop-source"); !strings.Contains(output, "The restore is exact") {
		d.Fatalf("the restore needs a manual step:\n%s", output)
	}
	restored, err := topology.Load(filepath.Join(d.config.Directory, "topology.toml"))
	testkit.RequireNoError(d, err)
	d.Logf("the cut has %v", restored.GetLayout())
	var machines errgroup.Group
	for _, id := range restored.ListActiveNodeIDs() {
		command := exec.Command(d.config.Binary, "restore", "node", planPath, "--topology", filepath.Join(d.config.Directory, "topology.toml"), fmt.Sprint("--group=", id.Group),
			fmt.Sprint("--slot=", id.Slot), "--data-dir", filepath.Join(d.config.Directory, fmt.Sprintf("node-%d-%d", id.Group, id.Slot), "data"))
		machines.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("restore node %v: %w\n%s", id, err, output)
			}
			return nil
		})
	}
	testkit.RequireNoError(d, machines.Wait())
	d.Logf("the data directories are filled %v after the plan", time.Since(startTime))
	d.startCluster()
	for index := range drillPayerCount {
		d.commitPayment(client.StartRequest{
			ID: fmt.Sprintf("probe-%d-%d", len(d.starts), index), Program: "pay", Input: schema.Payment{Payer: getPayer(index)},
		})
	}
	return time.Since(startTime)
}

func (d *disasterDrill) commitPayment(request client.StartRequest) {
	d.Helper()
	_, err := d.client.Start(d.Context(), request)
	testkit.RequireNoError(d, err)
	if outcome, err := d.client.Wait(d.Context(), request.ID); err != nil || outcome.Status != client.StatusCommitted {
		d.Fatalf("%s has not committed: %+v, error %v", request.ID, outcome, err)
	}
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
	for _, account := range d.bank.accountsByRequest.Range {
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
