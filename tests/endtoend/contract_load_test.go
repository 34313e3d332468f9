package endtoend

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/admin/clientflags"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	loadAccountCount = 12
	loadWorkerCount  = 24
	loadDeposit      = 1 << 40
)

// countedFeed is a quote feed that returns one price per idempotency key, and counts its requests.
type countedFeed struct {
	endpoint     topology.Endpoint
	requestCount atomic.Int64
}

func startCountedFeed(t *testing.T) *countedFeed {
	feed := &countedFeed{endpoint: startQuoteFeed(t)}
	target, err := url.Parse(feed.endpoint.URL)
	testkit.RequireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	proxy.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
		response.WriteHeader(http.StatusBadGateway)
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		feed.requestCount.Add(1)
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	feed.endpoint.URL = server.URL + target.Path
	return feed
}

func (f *countedFeed) newConfig(groupCount int) localcluster.Config {
	return localcluster.Config{GroupCount: groupCount, Endpoints: map[string]topology.Endpoint{settlement.FuelPriceEndpoint: f.endpoint}}
}

// startConfiguredCluster is like startProgramCluster, but keeps config.Binary and config.Directory and deploys nothing.
func startConfiguredCluster(t *testing.T, config localcluster.Config) (*harness, *programCluster) {
	t.Helper()
	h := newHarness(t)
	h.cluster = startNodes(h.ctx, t, config)
	h.connectClient(h.cluster.GetClientAddresses(), clientflags.GetOptions(h.cluster.GetCredentials())...)
	return h, &programCluster{TB: t, ctx: h.ctx, nodes: h.cluster, client: h.client}
}

func listLoadAccounts() (accounts []string) {
	for index := range loadAccountCount {
		accounts = append(accounts, fmt.Sprint("account-", index))
	}
	return accounts
}

func newLoadContract(index int) client.StartRequest {
	shipper := index % loadAccountCount
	carrier := (shipper + 1 + index/loadAccountCount%(loadAccountCount-1)) % loadAccountCount
	return client.StartRequest{ID: fmt.Sprint("contract-", index), Program: settlement.SettleProgram, Input: settlement.Contract{
		Shipper: fmt.Sprint("account-", shipper), Carrier: fmt.Sprint("account-", carrier), Lane: "lane", Base: 100, FuelLitres: 1, Escrow: 1 << 20,
	}}
}

func newProof(contract client.StartRequest) client.Message {
	return client.Message{ID: "proof", Name: settlement.ProofsChannel, Key: []string{contract.ID}, Sender: contract.Input.(settlement.Contract).Carrier}
}

// contractLoad settles contracts between accounts of all groups, and leaves every fifth one suspended. Any error
// or abort fails the test.
type contractLoad struct {
	*harness
	contractCount atomic.Int64
	isStopping    atomic.Bool
	workers       *errgroup.Group
	workerContext context.Context

	mutex        sync.Mutex
	acknowledged acknowledgedWrites
	latencies    []time.Duration
}

// acknowledgedWrites holds the contracts whose start was acknowledged, and the commits that were reported.
type acknowledgedWrites struct {
	starts  []client.StartRequest
	commits map[string]client.Transaction
}

func startContractLoad(h *harness) *contractLoad {
	load := &contractLoad{harness: h, acknowledged: acknowledgedWrites{commits: map[string]client.Transaction{}}}
	for _, account := range listLoadAccounts() {
		h.depositFunds(account, loadDeposit)
	}
	load.workers, load.workerContext = errgroup.WithContext(h.ctx)
	for range loadWorkerCount {
		load.workers.Go(func() (err error) {
			for err == nil && !load.isStopping.Load() {
				err = load.runContract(int(load.contractCount.Add(1) - 1))
			}
			return err
		})
	}
	load.waitForCommits(100)
	return load
}

func (l *contractLoad) runContract(index int) error {
	contract, startTime := newLoadContract(index), time.Now()
	if _, err := l.client.Start(l.workerContext, contract); err != nil {
		return err
	}
	l.mutex.Lock()
	l.acknowledged.starts = append(l.acknowledged.starts, contract)
	l.mutex.Unlock()
	if index%5 == 0 {
		return nil
	}
	if _, err := l.client.Send(l.workerContext, newProof(contract)); err != nil {
		return err
	}
	outcome, err := l.client.Wait(l.workerContext, contract.ID)
	if err != nil || outcome.ErrorCode != "" {
		return fmt.Errorf("%s has the code %q (%s) and the error %v", contract.ID, outcome.ErrorCode, outcome.ErrorMessage, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acknowledged.commits[contract.ID] = outcome
	l.latencies = append(l.latencies, time.Since(startTime))
	return nil
}

// takeLatencies summarizes the times from start to commit since the previous call. It requires at least one commit.
func (l *contractLoad) takeLatencies() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sorted := slices.Sorted(slices.Values(l.latencies))
	l.latencies = nil
	return fmt.Sprintf("%d contracts, p50 %v, p99 %v, maximum %v", len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*99/100], sorted[len(sorted)-1])
}

func (l *contractLoad) getAcknowledged() acknowledgedWrites {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return acknowledgedWrites{slices.Clone(l.acknowledged.starts), maps.Clone(l.acknowledged.commits)}
}

// waitForCommits returns once count further contracts have committed.
func (l *contractLoad) waitForCommits(count int) {
	l.Helper()
	target := len(l.getAcknowledged().commits) + count
	l.waitUntil("the load makes progress", func() bool {
		if l.workerContext.Err() != nil {
			l.requireNoError(l.workers.Wait())
		}
		return len(l.getAcknowledged().commits) >= target
	})
}

// stopLoad returns every contract of the load.
func (l *contractLoad) stopLoad() []client.StartRequest {
	l.Helper()
	l.isStopping.Store(true)
	l.requireNoError(l.workers.Wait())
	return l.getAcknowledged().starts
}

// settleContracts sends every proof, requires that every contract commits and that the balances are exactly the
// deposits and the payouts, and returns the payouts.
func (c *programCluster) settleContracts(contracts []client.StartRequest) (payouts []int64) {
	c.Helper()
	var proofs []client.Message
	for _, contract := range contracts {
		proofs = append(proofs, newProof(contract))
	}
	c.sendAll(proofs...)
	accounts, balances := listLoadAccounts(), slices.Repeat([]int64{loadDeposit}, loadAccountCount)
	for index, outcome := range c.waitForAll(contracts...) {
		c.requireCode(outcome, "")
		var receipt settlement.Receipt
		testkit.RequireNoError(c, outcome.Result.Decode(&receipt))
		terms := contracts[index].Input.(settlement.Contract)
		balances[slices.Index(accounts, terms.Shipper)] -= receipt.Payout
		balances[slices.Index(accounts, terms.Carrier)] += receipt.Payout
		payouts = append(payouts, receipt.Payout)
	}
	c.requireAccounts(accounts, balances...)
	// A reservation that was left behind would refuse one of these.
	for index, account := range accounts {
		c.runTransaction("reserve-"+account, "pay", payment{From: account, To: account, Amount: balances[index]}, "")
	}
	return payouts
}
