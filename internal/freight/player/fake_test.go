package player

import (
	"context"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// fakeCluster follows the rules of a contract in memory, and delays every step at random.
type fakeCluster struct {
	maxDelay time.Duration
	// startDelay is added to the first start of each contract, which lets other writes overtake it.
	startDelay time.Duration
	// editLookup, if set, can change the answer for a contract.
	editLookup func(*client.Transaction)

	mutex             sync.Mutex
	clock             trace.Clock
	isUnavailable     bool
	balances, escrows map[string]int64
	transactions      map[string]*fakeTransaction
	sentIDs           map[string]bool
	// messages and waiters have the key (name, last key part, sender).
	messages  map[[3]string]bool
	waiters   map[[3]string][]*fakeTransaction
	timestamp int64
	feedLines []observation.FeedLine
	watchers  []func(client.OutcomeBatch) error
}

type fakeTransaction struct {
	client.Transaction
	input                 any
	contract              *settlement.Contract
	isReserved, isFetched bool
}

func newFakeCluster(maxDelay time.Duration) *fakeCluster {
	return &fakeCluster{
		maxDelay: maxDelay, timestamp: 1, balances: map[string]int64{}, escrows: map[string]int64{}, sentIDs: map[string]bool{},
		transactions: map[string]*fakeTransaction{}, messages: map[[3]string]bool{}, waiters: map[[3]string][]*fakeTransaction{},
	}
}

func (f *fakeCluster) runLocked(step func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	step()
}

// scheduleStep runs step under the mutex after at least delay, unless the cluster is unavailable then.
func (f *fakeCluster) scheduleStep(delay time.Duration, step func()) {
	time.AfterFunc(delay+rand.N(f.maxDelay), func() {
		f.runLocked(func() {
			if !f.isUnavailable {
				step()
			}
		})
	})
}

func (f *fakeCluster) scheduleWrite(delay time.Duration, callback client.Callback, write func() error) error {
	f.scheduleStep(delay, func() {
		err := write()
		time.AfterFunc(rand.N(f.maxDelay), func() { callback(client.WriteResult{}, err) })
	})
	return nil
}

func (f *fakeCluster) GetGroupCount() int { return 2 }

func (f *fakeCluster) StartAsync(_ context.Context, request client.StartRequest, callback client.Callback) error {
	var delay time.Duration
	f.runLocked(func() {
		if !f.sentIDs[request.ID] {
			f.sentIDs[request.ID], delay = true, f.startDelay
		}
	})
	return f.scheduleWrite(delay, callback, func() error {
		if existing := f.transactions[request.ID]; existing != nil && !reflect.DeepEqual(existing.input, request.Input) {
			return client.ErrConflict
		} else if existing != nil {
			return nil
		}
		transaction := &fakeTransaction{Transaction: client.Transaction{ID: request.ID, Status: client.StatusOpen}}
		f.transactions[request.ID], transaction.input = transaction, request.Input
		if deposit, isDeposit := request.Input.(settlement.Deposit); isDeposit {
			f.balances[deposit.Account] += deposit.Amount
			transaction.Status = client.StatusCommitted
			return nil
		}
		transaction.contract = request.Input.(*settlement.Contract)
		f.scheduleStep(request.Deadline, func() { f.finishContract(transaction, "deadline", 0) })
		f.scheduleStep(0, func() { f.reserveEscrow(transaction) })
		return nil
	})
}

func (f *fakeCluster) reserveEscrow(transaction *fakeTransaction) {
	contract := transaction.contract
	if transaction.Status != client.StatusOpen || f.balances[contract.Shipper]-f.escrows[contract.Shipper] < contract.Escrow {
		f.finishContract(transaction, settlement.CodeInsufficientFunds, 0)
		return
	}
	f.escrows[contract.Shipper] += contract.Escrow
	transaction.isReserved = true
	for _, key := range [][3]string{{settlement.ProofsChannel, transaction.ID, contract.Carrier}, {settlement.ArrivalsTopic, contract.Voyage, contract.Carrier}} {
		f.waiters[key] = append(f.waiters[key], transaction)
		if f.messages[key] {
			f.fetchQuote(transaction)
		}
	}
}

func (f *fakeCluster) fetchQuote(transaction *fakeTransaction) {
	if transaction.isFetched || transaction.Status != client.StatusOpen {
		return
	}
	transaction.isFetched = true
	price, contract := 100+rand.Int64N(101), transaction.contract
	f.feedLines = append(f.feedLines, observation.FeedLine{At: f.clock.GetTime(), Contract: transaction.ID, IdempotencyKey: transaction.ID, Price: price})
	f.scheduleStep(0, func() {
		if payout := contract.Base + contract.FuelLitres*price; payout > contract.Escrow {
			f.finishContract(transaction, settlement.CodeEscrowExceeded, 0)
		} else {
			f.finishContract(transaction, "", payout)
		}
	})
}

func (f *fakeCluster) finishContract(transaction *fakeTransaction, errorCode string, payout int64) {
	if transaction.Status != client.StatusOpen {
		return
	}
	contract := transaction.contract
	if transaction.isReserved {
		f.escrows[contract.Shipper] -= contract.Escrow
	}
	transaction.Status, transaction.ErrorCode = client.StatusAborted, errorCode
	if errorCode == "" {
		f.timestamp++
		f.balances[contract.Shipper] -= payout
		f.balances[contract.Carrier] += payout
		transaction.Status, transaction.Timestamp = client.StatusCommitted, f.timestamp
		transaction.Result, _ = payload.Marshal(settlement.Receipt{Payout: payout})
	}
	for _, watcher := range f.watchers {
		f.scheduleStep(0, func() { _ = watcher(client.OutcomeBatch{Transactions: []client.Transaction{transaction.Transaction}}) })
	}
}

func (f *fakeCluster) SendAsync(_ context.Context, message client.Message, callback client.Callback) error {
	return f.scheduleWrite(0, callback, func() error {
		key := [3]string{message.Name, message.Key[len(message.Key)-1], message.Sender}
		f.messages[key] = true
		for _, waiter := range f.waiters[key] {
			f.fetchQuote(waiter)
		}
		return nil
	})
}

func (f *fakeCluster) PublishAsync(ctx context.Context, message client.Message, callback client.Callback) error {
	return f.SendAsync(ctx, message, callback)
}

func (f *fakeCluster) CancelAsync(_ context.Context, id string, callback client.Callback) error {
	return f.scheduleWrite(0, callback, func() error {
		if f.transactions[id] == nil {
			return client.ErrNotFound
		}
		if f.transactions[id].Status == client.StatusCommitted {
			return client.ErrFailedPrecondition
		}
		f.finishContract(f.transactions[id], "cancelled", 0)
		return nil
	})
}

func (f *fakeCluster) runQuery(ctx context.Context, query func()) error {
	done := make(chan struct{})
	f.scheduleStep(0, func() {
		query()
		close(done)
	})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return client.ErrUnavailable
	}
}

func (f *fakeCluster) Read(ctx context.Context, keys ...client.ReadKey) (client.Snapshot, error) {
	var snapshot client.Snapshot
	if err := f.runQuery(ctx, func() {
		snapshot.Timestamp = f.timestamp
		for _, key := range keys {
			snapshot.Values = append(snapshot.Values, client.ReadValue{Amount: f.balances[key.Key]})
		}
	}); err != nil {
		return client.Snapshot{}, err
	}
	return snapshot, nil
}

func (f *fakeCluster) Lookup(ctx context.Context, ids ...string) ([]client.Transaction, error) {
	var results []client.Transaction
	if err := f.runQuery(ctx, func() {
		for _, id := range ids {
			result := client.Transaction{ID: id, Status: client.StatusNotFound}
			if transaction := f.transactions[id]; transaction != nil {
				result = transaction.Transaction
				if transaction.contract != nil && f.editLookup != nil {
					f.editLookup(&result)
				}
			}
			results = append(results, result)
		}
	}); err != nil {
		return nil, err
	}
	return results, nil
}

func (f *fakeCluster) WatchOutcomes(ctx context.Context, options client.WatchOptions, callback func(client.OutcomeBatch) error) error {
	f.runLocked(func() { f.watchers = append(f.watchers, callback) })
	options.OnEstablished()
	<-ctx.Done()
	return ctx.Err()
}

func (f *fakeCluster) GetTopology() *reprisev1.Topology {
	return &reprisev1.Topology{Groups: make([]*reprisev1.GroupAddresses, f.GetGroupCount())}
}
