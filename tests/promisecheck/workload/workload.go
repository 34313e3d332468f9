// Package workload drives a cluster through the Go client and through raw API calls to single nodes,
// and records every request and answer. It judges nothing.
package workload

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	// maxConcurrentOperations bounds the operations in flight. Further ones are skipped.
	maxConcurrentOperations = 10_000
	rawCallTimeout          = 8 * time.Second
	// idleDuration exceeds the longest timeout, sleep or short deadline of any transaction.
	idleDuration = 5 * time.Second
	drainTimeout = time.Minute
)

// Workload is the load of one run on a new cluster.
type Workload struct {
	writer     *record.Writer
	client     *client.Client
	httpClient *http.Client
	nodeRoutes []route
	// sharedKeys are the keys that many transactions change.
	sharedKeys []schema.Key
	sequence   atomic.Int64
	operations sync.WaitGroup
	// observers are the outcome stream and the status pollers, which run until stopObservers is called.
	observers     sync.WaitGroup
	stopObservers context.CancelFunc

	mutex       sync.Mutex
	ids         []string
	finishedIDs []string
	privateKeys []schema.Key
	lastOutcome time.Time
	statuses    map[record.Node]nodeStatus
	err         error
}

// New connects to the cluster at addresses, deploys executable and funds the accounts.
func New(ctx context.Context, addresses []string, executable []byte, writer *record.Writer) (*Workload, error) {
	clusterClient, err := client.New(ctx, addresses)
	if err != nil {
		return nil, fmt.Errorf("connect to %v: %w", addresses, err)
	}
	observerContext, stopObservers := context.WithCancel(context.Background())
	w := &Workload{
		writer: writer, client: clusterClient, stopObservers: stopObservers, statuses: map[record.Node]nodeStatus{},
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 5 * time.Second}},
	}
	for group, members := range clusterClient.GetTopology().Groups {
		for slot, address := range members.Addresses {
			node := record.Node{Group: group, Slot: slot}
			for _, noForward := range []bool{false, false, true} {
				w.nodeRoutes = append(w.nodeRoutes, route{
					api: newNodeAPI(w.httpClient, address, noForward), node: &node, noForward: noForward, timeout: rawCallTimeout,
				})
			}
			w.observers.Go(func() { w.pollStatus(observerContext, node, address) })
		}
	}
	w.observers.Go(func() { w.watchOutcomes(observerContext) })
	if err := w.prepareCluster(ctx, executable); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *Workload) prepareCluster(ctx context.Context, executable []byte) error {
	if err := w.WaitForRecovery(ctx); err != nil {
		return err
	}
	if _, err := w.client.Deploy(ctx, executable); err != nil {
		return fmt.Errorf("deploy: %w", err)
	}
	balances := map[string]int64{poorShipper: 500_000}
	for index := range shipperCount {
		balances[formatName("shipper", index)] = 1 << 50
	}
	for index := range carrierCount {
		balances[formatName("carrier", index)] = 1
	}
	for account, balance := range balances {
		outcome := w.runTransaction(schema.DepositProgram, schema.Input{Payee: account, Amount: balance})
		if outcome.Status != client.StatusCommitted {
			return fmt.Errorf("the deposit to %s did not commit: %+v", account, outcome)
		}
		w.sharedKeys = append(w.sharedKeys, schema.Key{Object: schema.AccountsCounter, Name: account})
		w.addFinishedID(outcome.ID)
	}
	for index := range sequenceCount {
		w.sharedKeys = append(w.sharedKeys, schema.Key{Object: schema.SequencesMap, Name: formatName("sequence", index)})
	}
	return nil
}

func (w *Workload) watchOutcomes(ctx context.Context) {
	opened := record.GetTime()
	err := w.client.WatchOutcomes(ctx, client.WatchOptions{}, func(batch client.OutcomeBatch) error {
		call := record.Call{Sent: opened, Received: record.GetTime()}
		for _, transaction := range batch.Transactions {
			w.recordTransaction(call, record.Stream, transaction)
			w.addFinishedID(transaction.ID)
		}
		return nil
	})
	if ctx.Err() == nil {
		w.reportError(fmt.Errorf("the outcome stream ended: %w", err))
	}
}

func (w *Workload) addFinishedID(id string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.finishedIDs, w.lastOutcome = append(w.finishedIDs, id), time.Now()
}

func (w *Workload) addKey(key schema.Key) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.privateKeys = append(w.privateKeys, key)
}

// reportError keeps the first error that makes the record incomplete, for Close to return.
func (w *Workload) reportError(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = err
	}
}

// GenerateLoad starts rate operations per second, whatever their latency, until ctx ends. It returns
// once all operations have ended.
func (w *Workload) GenerateLoad(ctx context.Context, rate int) {
	permits := make(chan struct{}, maxConcurrentOperations)
	start := time.Now()
	for count := 0; ctx.Err() == nil; count++ {
		time.Sleep(time.Until(start.Add(time.Duration(count) * time.Second / time.Duration(rate))))
		select {
		case permits <- struct{}{}:
			w.operations.Go(func() {
				w.runRandomOperation()
				<-permits
			})
		default:
		}
	}
	w.operations.Wait()
}

// waitUntilIdle returns when no transaction has finished for duration, or after drainTimeout.
func (w *Workload) waitUntilIdle(duration time.Duration) {
	for start := time.Now(); time.Since(start) < drainTimeout; time.Sleep(100 * time.Millisecond) {
		w.mutex.Lock()
		lastOutcome := w.lastOutcome
		w.mutex.Unlock()
		if min(time.Since(start), time.Since(lastOutcome)) > duration {
			return
		}
	}
}

// RecordFinalState lets the cluster drain, records every transaction, cancels the open ones, and
// records every transaction and key again. Call it after GenerateLoad has returned and all faults have ended.
func (w *Workload) RecordFinalState() error {
	via := w.getClientRoute()
	w.waitUntilIdle(idleDuration)
	transactions, err := w.lookUpTransactions(via, record.Drained, w.ids...)
	if err != nil {
		return fmt.Errorf("look up %d transactions: %w", len(w.ids), err)
	}
	for _, transaction := range transactions {
		if transaction.Status == client.StatusOpen {
			w.operations.Go(func() { w.submitWrite(via, record.Write{Kind: record.Cancel, ID: transaction.ID}) })
		}
	}
	w.operations.Wait()
	w.waitUntilIdle(time.Second)

	// If any reservation has leaked, the account's balance cannot be reserved in full.
	balances := w.readKeys(via, w.sharedKeys, false)
	for index, balance := range balances.Values {
		if key := balances.Keys[index]; key.Object == schema.AccountsCounter {
			w.operations.Go(func() { w.probeBalance(key.Name, balance) })
		}
	}
	w.operations.Wait()
	w.waitUntilIdle(time.Second)

	if _, err := w.lookUpTransactions(via, record.Final, w.ids...); err != nil {
		return fmt.Errorf("look up %d transactions: %w", len(w.ids), err)
	}
	keys := slices.Concat(w.sharedKeys, w.privateKeys)
	for _, id := range w.ids {
		keys = append(keys, schema.Key{Object: schema.MarksCounter, Name: id})
	}
	for chunk := range slices.Chunk(keys, 5000) {
		if read := w.readKeys(via, chunk, true); read.Error != "" {
			return fmt.Errorf("read %d keys: %s", len(chunk), read.Error)
		}
	}
	return nil
}

// Close stops observing the cluster. It returns the first error that left the record incomplete.
func (w *Workload) Close() error {
	w.stopObservers()
	w.observers.Wait()
	w.httpClient.CloseIdleConnections()
	return errors.Join(w.client.Close(), w.err)
}
