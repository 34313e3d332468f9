package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	// maxConcurrentOperations bounds the operations in flight. Further ones are skipped.
	maxConcurrentOperations = 10_000
	rawCallTimeout          = 8 * time.Second
	clientCallTimeout       = time.Minute
	// idleDuration exceeds the longest timeout, sleep or short deadline of any transaction.
	idleDuration = 5 * time.Second
	drainTimeout = time.Minute
	keysPerRead  = 5000
	// accountsPerProbeBatch bounds the concurrent probes of the idle cluster.
	accountsPerProbeBatch = 500
)

// Workload is the load of one run on a new cluster.
type Workload struct {
	writer   *record.Writer
	client   *client.Client
	operator *operator.Operator
	// applicationToken is empty without credentials.
	applicationToken string
	nodes            []record.Node
	nodeRoutes       []route
	// sharedKeys are the keys that many transactions change.
	sharedKeys []schema.Key
	sequence   atomic.Int64
	operations sync.WaitGroup
	// hasOnlyValidSignatures keeps new contracts from requesting an invalid signature from the feed.
	hasOnlyValidSignatures atomic.Bool
	// isUpgraded means that the nodes, the format version and the active deployment are those of the present release.
	isUpgraded atomic.Bool
	// observers are the outcome stream and the status pollers, which run until stopObservers is called.
	observers     sync.WaitGroup
	stopObservers context.CancelFunc

	mutex       sync.Mutex
	ids         []string
	finishedIDs []string
	// starts holds the first start request for each ID.
	starts map[string]record.Write
	tokens []operator.Token
	// executablePaths holds the file of each deployment.
	executablePaths map[string]string
	privateKeys     []schema.Key
	lastOutcome     time.Time
	statuses        map[record.Node]nodeStatus
	err             error
}

// New connects to the operator's new cluster, deploys the executable at programPath and funds the accounts.
func New(ctx context.Context, clusterOperator *operator.Operator, programPath string, writer *record.Writer) (*Workload, error) {
	w, err := connectToCluster(ctx, clusterOperator, writer)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(w.prepareCluster(ctx, programPath), w.prepareTokens()); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// connectToCluster starts the observers. The Go client is an administrator, and raw calls have an application's token.
func connectToCluster(ctx context.Context, clusterOperator *operator.Operator, writer *record.Writer) (*Workload, error) {
	var applicationToken operator.Token
	var options []client.Option
	var err error
	if clusterOperator.HasCredentials() {
		options = []client.Option{client.WithCAFile(clusterOperator.GetCAPath()), client.WithToken(clusterOperator.AdminToken)}
		applicationToken, err = clusterOperator.CreateToken("application", tokenLifetime, "start", "send:sender=*", "read", "cancel", "metrics")
		if err != nil {
			return nil, err
		}
	}
	clusterClient, err := client.New(ctx, clusterOperator.Addresses, options...)
	if err != nil {
		return nil, fmt.Errorf("connect to %v: %w", clusterOperator.Addresses, err)
	}
	observerContext, stopObservers := context.WithCancel(context.Background())
	w := &Workload{
		writer: writer, client: clusterClient, operator: clusterOperator, applicationToken: applicationToken.Text,
		stopObservers: stopObservers, statuses: map[record.Node]nodeStatus{}, starts: map[string]record.Write{}, executablePaths: map[string]string{},
	}
	for group := range clusterClient.GetGroupCount() {
		for slot := range record.GroupSize {
			node := record.Node{Group: group, Slot: slot}
			w.nodes = append(w.nodes, node)
			for _, noForward := range []bool{false, false, true} {
				w.nodeRoutes = append(w.nodeRoutes, route{
					api: w.newNodeAPI(node, w.applicationToken, noForward), node: &node, noForward: noForward, timeout: rawCallTimeout,
				})
			}
			w.observers.Go(func() { w.pollStatus(observerContext, node) })
		}
	}
	w.observers.Go(func() { w.watchOutcomes(observerContext) })
	w.observers.Go(func() { w.resolveRequests(observerContext) })
	return w, nil
}

// MarkUpgraded adds the operations that the previous release and its SDK do not support.
func (w *Workload) MarkUpgraded() { w.isUpgraded.Store(true) }

// GetGroupCount returns the number of groups in the cluster.
func (w *Workload) GetGroupCount() int { return w.client.GetGroupCount() }

func (w *Workload) prepareCluster(ctx context.Context, programPath string) error {
	if err := w.WaitForRecovery(ctx); err != nil {
		return err
	}
	deployment, err := w.AddDeployment(programPath)
	if err == nil {
		err = w.RunDeploymentCommand(record.Activate, deployment, "deploy", programPath)
	}
	if err != nil {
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

// GenerateLoad starts rate operations per second, whatever their latency, until ctx ends. The operations of messages.go,
// reads of marks, the operator's queries and the tests of tokens come on top. It returns once all operations have ended.
func (w *Workload) GenerateLoad(ctx context.Context, rate int) {
	var generators sync.WaitGroup
	generate := func(interval time.Duration, operation func()) {
		generators.Go(func() { w.repeatOperation(ctx, interval, operation) })
	}
	interval := time.Second / time.Duration(rate)
	generate(interval, w.runRandomOperation)
	generate(100*interval, w.relayMessage)
	generate(200*interval, w.deliverToSeveralReceivers)
	generate(50*interval, w.describeTransactions)
	generate(100*time.Millisecond, w.readRandomMark) // 5.other-groups-read needs a read in each outage, at any rate.
	generate(900*time.Millisecond, func() { w.exportCounters(schema.AccountsCounter) })
	generate(17*time.Second, func() { w.exportCounters("") })
	generate(2300*time.Millisecond, w.listTransactions)
	generate(100*time.Millisecond, w.recordHealth)
	generate(1900*time.Millisecond, w.scrapeMetrics)
	if w.operator.HasCredentials() {
		generate(25*interval, w.probeRandomToken)
		generate(1300*time.Millisecond, w.runTokenLifecycle)
	}
	generators.Wait()
	w.operations.Wait()
}

// repeatOperation starts operation once per interval until ctx ends.
func (w *Workload) repeatOperation(ctx context.Context, interval time.Duration, operation func()) {
	permits := make(chan struct{}, maxConcurrentOperations)
	for next := time.Now(); ctx.Err() == nil; next = next.Add(interval) {
		select {
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
			return
		}
		select {
		case permits <- struct{}{}:
			w.operations.Go(func() {
				operation()
				<-permits
			})
		default:
		}
	}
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

// WaitForIncrements returns once none of the increments that were submitted before the call is open.
func (w *Workload) WaitForIncrements() error {
	w.mutex.Lock()
	ids := slices.DeleteFunc(slices.Clone(w.ids), func(id string) bool { return !strings.HasPrefix(id, schema.IncrementProgram) })
	w.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		transactions, err := w.client.Lookup(ctx, ids...)
		if err != nil {
			return fmt.Errorf("wait for %d increments: %w", len(ids), err)
		}
		if !slices.ContainsFunc(transactions, func(t client.Transaction) bool { return t.Status == client.StatusOpen }) {
			return nil
		}
	}
}

// RecordFinalState lets the cluster drain, records every transaction, cancels the open ones, and
// records every transaction and key again. Call it after GenerateLoad has returned and all faults have ended.
func (w *Workload) RecordFinalState() error {
	w.waitUntilIdle(idleDuration)
	openIDs, err := w.lookUpAllTransactions(record.Drained)
	if err != nil {
		return err
	}
	return w.finishTransactions(openIDs)
}

// lookUpAllTransactions records the state of every ID, and returns those that are open.
func (w *Workload) lookUpAllTransactions(source record.Source) (openIDs []string, err error) {
	transactions, err := w.lookUpTransactions(w.getClientRoute(), source, w.ids...)
	if err != nil {
		return nil, fmt.Errorf("look up %d transactions: %w", len(w.ids), err)
	}
	for _, transaction := range transactions {
		if transaction.Status == client.StatusOpen {
			openIDs = append(openIDs, transaction.ID)
		}
	}
	return openIDs, nil
}

// finishTransactions cancels openIDs, and records every transaction and key.
func (w *Workload) finishTransactions(openIDs []string) error {
	via := w.getClientRoute()
	for _, id := range openIDs {
		w.operations.Go(func() { w.submitWrite(via, record.Write{Kind: record.Cancel, ID: id}) })
	}
	w.operations.Wait()
	w.waitUntilIdle(time.Second)

	keys := slices.Concat(w.sharedKeys, w.privateKeys)
	if err := w.probeAccounts(keys); err != nil {
		return err
	}
	w.waitUntilIdle(time.Second)

	if _, err := w.lookUpAllTransactions(record.Final); err != nil {
		return err
	}
	for _, id := range w.ids {
		keys = append(keys, schema.Key{Object: schema.MarksCounter, Name: id})
	}
	for chunk := range slices.Chunk(keys, keysPerRead) {
		if read := w.readKeys(via, chunk, true); read.Error != "" {
			return fmt.Errorf("read %d keys: %s", len(chunk), read.Error)
		}
	}
	if export := w.exportCounters(""); export.Error != "" {
		return fmt.Errorf("export all counters: %s", export.Error)
	}
	return nil
}

// probeAccounts probes each account among keys that has a balance. If a reservation has leaked, the account's balance
// cannot be reserved in full. No other transaction may be open.
func (w *Workload) probeAccounts(keys []schema.Key) error {
	for chunk := range slices.Chunk(keys, accountsPerProbeBatch) {
		read := w.readKeys(w.getClientRoute(), chunk, false)
		if read.Error != "" {
			return fmt.Errorf("read %d balances: %s", len(chunk), read.Error)
		}
		for index, balance := range read.Values {
			if key := chunk[index]; key.Object == schema.AccountsCounter && balance > 0 {
				w.operations.Go(func() { w.probeBalance(key.Name, balance) })
			}
		}
		w.operations.Wait()
	}
	return nil
}

// Close stops observing the cluster. It returns the first error that left the record incomplete.
func (w *Workload) Close() error {
	w.stopObservers()
	w.observers.Wait()
	w.operator.HTTPClient.CloseIdleConnections()
	return errors.Join(w.client.Close(), w.err)
}
