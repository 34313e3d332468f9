// Package player sends a trace to a cluster on schedule, without waiting for answers, and records
// what it observes.
package player

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Cluster is the part of client.Client that a Player uses.
type Cluster interface {
	StartAsync(context.Context, client.StartRequest, client.Callback) error
	SendAsync(context.Context, client.Message, client.Callback) error
	PublishAsync(context.Context, client.Message, client.Callback) error
	CancelAsync(context.Context, string, client.Callback) error
	Read(context.Context, ...client.ReadKey) (client.Snapshot, error)
	Lookup(context.Context, ...string) ([]client.Transaction, error)
	WatchOutcomes(context.Context, client.WatchOptions, func(client.OutcomeBatch) error) error
	GetGroupCount() int
	GetTopology() *reprisev1.Topology
}

// Config describes one player.
type Config struct {
	Cluster Cluster
	Source  trace.Source
	// Index was built from Source. Its Shard selects the events that this player sends.
	Index *trace.Index
	// DrainTimeout limits the wait for due contracts. It counts from the trace's last event or from the
	// last write that was sent or acknowledged, whichever is later.
	DrainTimeout time.Duration
	// QueryTimeout limits each query outside the trace.
	QueryTimeout time.Duration
	// QuoteTimeout limits each contract's wait for a valid quote. Zero means no limit.
	QuoteTimeout time.Duration
	// MaxOutstanding, unless 0, closes the loop: events wait while that many writes are unanswered or contracts are
	// ready and unfinished.
	MaxOutstanding int
}

// Player plays one trace once: call CreateAccounts, Play, and then the Report methods.
type Player struct {
	Config
	clock    trace.Clock
	records  *recordTable
	reads    *reader
	progress progressTracker

	sentCount, answeredCount atomic.Int64
	unansweredWriteCount     int
	// finishedReadyCount counts the finished contracts that have a proof or an arrival.
	finishedReadyCount atomic.Int64
	// groupErrors holds, by group, the first final query that failed. Later ones fail at once.
	groupErrors    []atomic.Pointer[error]
	hasFailedQuery atomic.Bool
}

// New returns a player that has sent nothing.
func New(config Config) *Player {
	p := &Player{
		Config: config, records: newRecordTable(config.Index),
		groupErrors: make([]atomic.Pointer[error], keyspace.ShardCount),
	}
	p.reads = newReader(p)
	return p
}

// Play subscribes to outcomes, calls startClock, sends the trace and waits for due contracts. An
// expired DrainTimeout is no error, because the observations show what is missing. No write or read
// is retried after Play has returned.
func (p *Player) Play(ctx context.Context, startClock func(context.Context) (trace.Clock, error)) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(errors.New("the drain timeout expired"))

	established, clockStarted := make(chan struct{}), make(chan struct{})
	tasks.Go(func() {
		options := client.WatchOptions{FromLatest: true, SelectGroup: p.newGroupFilter(), OnEstablished: func() { close(established) }}
		err := p.Cluster.WatchOutcomes(ctx, options, func(batch client.OutcomeBatch) error {
			select {
			case <-clockStarted:
				p.recordOutcomes(batch.Transactions)
			default: // No contract has been sent yet.
			}
			return nil
		})
		stop(fmt.Errorf("watch outcomes: %w", err))
	})
	select {
	case <-established:
	case <-time.After(p.QueryTimeout):
		return fmt.Errorf("the outcome streams did not start within %v", p.QueryTimeout)
	case <-ctx.Done():
		return context.Cause(ctx)
	}

	// The source passes the accounts before time 0, because a million of them would delay the first events.
	var isSent atomic.Bool
	sourceReady := make(chan struct{})
	reportSourceReady := sync.OnceFunc(func() { close(sourceReady) })
	tasks.Go(func() {
		defer reportSourceReady()
		err := newSender(ctx, p, stop).sendTrace(func() error {
			reportSourceReady()
			return waitUntilClosed(ctx, clockStarted)
		})
		if err != nil {
			stop(err)
		}
		isSent.Store(true)
	})
	err := waitUntilClosed(ctx, sourceReady)
	if err != nil {
		return err
	}
	p.clock, err = startClock(ctx)
	if err != nil {
		return err
	}
	close(clockStarted)

	tasks.Go(func() { p.reads.sendReads(ctx) })
	p.drainContracts(ctx, isSent.Load)
	p.unansweredWriteCount = int(p.sentCount.Load() - p.answeredCount.Load())
	return context.Cause(ctx)
}

// newGroupFilter returns whether a group is the home of some of the shard's contracts, or may become one because it is new.
func (p *Player) newGroupFilter() func(group int) bool {
	if p.Index.Shard.Count <= 1 {
		return nil
	}
	shardMap := rpc.GetShardMap(p.Cluster.GetTopology())
	isHome := make([]bool, shardMap.GetGroupCount())
	for shard := p.Index.Shard.Index; shard < keyspace.ShardCount; shard += p.Index.Shard.Count {
		isHome[shardMap.GetGroup(shard)] = true
	}
	return func(group int) bool { return group >= len(isHome) || isHome[group] }
}

func waitUntilClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// GetUnansweredWriteCount returns how many writes were still being retried at the end of Play.
func (p *Player) GetUnansweredWriteCount() int { return p.unansweredWriteCount }

func (p *Player) recordOutcomes(transactions []client.Transaction) {
	now := p.clock.GetTime()
	commits, abortedCount := make([]int, 0, len(transactions)), 0
	for position, contractIndex := range p.findContracts(transactions) {
		transaction := &transactions[position]
		if contractIndex == unknownContract || !p.records.recordAnswer(contractIndex, transaction, now, now) {
			continue
		}
		if transaction.Status == client.StatusCommitted {
			commits = append(commits, contractIndex)
		} else {
			abortedCount++
			if p.Index.Contracts.Get(contractIndex).TriggerAt != trace.Never {
				p.finishedReadyCount.Add(1)
			}
		}
	}
	// This loop takes no lock, so its cache misses overlap.
	latencies := make([]trace.Time, len(commits))
	for position, contractIndex := range commits {
		latencies[position] = now - p.Index.Contracts.Get(contractIndex).GetReadyAt()
	}
	p.finishedReadyCount.Add(int64(len(commits)))
	p.progress.addOutcomes(latencies, abortedCount)
}

// findContracts returns the index of each transaction's contract, or unknownContract.
func (p *Player) findContracts(transactions []client.Transaction) []int {
	ids := make([]string, len(transactions))
	for position := range transactions {
		ids[position] = transactions[position].ID
	}
	return p.Index.ContractIDs.FindAll(ids)
}
