package player

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// maxRetries bounds the memory of an outage. A first attempt never waits, and firstReadTimeout bounds their number.
	maxRetries = 1 << 14
	// The timeout of an attempt starts short, so that the answered attempt has a narrow interval, and
	// doubles, so that a slow cluster can answer.
	firstReadTimeout    = time.Second
	maxTimeoutDoublings = 4
)

var errReadNotSent = errors.New("the run ended before the read was sent")

// readRecord is the latest attempt of a read.
type readRecord struct {
	sentAt, receivedAt trace.Time
	timestamp          int64
	attemptCount       int32
	isAnswered         bool
}

// reader sends the reads of a trace, and retries each one that times out.
type reader struct {
	*Player
	// A read's record and its range of balances belong to its one attempt in flight. balances has the indexes of
	// Index.ReadAccounts.
	records  []readRecord
	balances []int64
	// errorsByRead holds the error of each read's latest failed attempt, which keeps records free of pointers.
	errorsByRead sync.Map
	pendingCount atomic.Int64
}

func newReader(player *Player) *reader {
	r := &reader{Player: player, records: make([]readRecord, player.Index.Reads.Len())}
	r.balances = make([]int64, len(player.Index.ReadAccounts))
	for readIndex := range r.records {
		if at := player.Index.Reads.Get(readIndex).At; player.Index.OwnsRead(readIndex) {
			r.records[readIndex] = readRecord{sentAt: at, receivedAt: at}
			r.pendingCount.Add(1)
		}
	}
	return r
}

// sendReads returns when ctx has ended and no attempt is in flight.
func (r *reader) sendReads(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	// retries can hold every read, so a send to it never blocks.
	retries := make(chan int, len(r.records))
	runAttempt := func(readIndex int) {
		if needsRetry := r.attemptRead(ctx, readIndex); needsRetry {
			retries <- readIndex
		} else {
			r.pendingCount.Add(-1)
		}
	}
	tasks.Go(func() {
		for readIndex := range r.records {
			if r.Index.OwnsRead(readIndex) && r.clock.SleepUntil(ctx, r.Index.Reads.Get(readIndex).At) {
				tasks.Go(func() { runAttempt(readIndex) })
			}
		}
	})
	for slots := make(chan struct{}, maxRetries); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case readIndex := <-retries:
			slots <- struct{}{}
			tasks.Go(func() {
				defer func() { <-slots }()
				runAttempt(readIndex)
			})
		}
	}
}

func (r *reader) attemptRead(ctx context.Context, readIndex int) (needsRetry bool) {
	record := &r.records[readIndex]
	ctx, cancel := context.WithTimeout(ctx, firstReadTimeout<<min(record.attemptCount, maxTimeoutDoublings))
	defer cancel()
	record.attemptCount++
	record.sentAt = r.clock.GetTime()
	snapshot, err := r.readAccounts(ctx, r.Index.GetReadAccounts(readIndex))
	record.receivedAt, record.timestamp, record.isAnswered = r.clock.GetTime(), snapshot.Timestamp, err == nil
	if err != nil {
		r.errorsByRead.Store(readIndex, err)
	}
	for position, value := range snapshot.Values {
		r.balances[r.Index.Reads.Get(readIndex).Start+position] = value.Amount
	}
	return err != nil && ctx.Err() != nil
}

// newLine requires that sendReads has returned.
func (r *reader) newLine(readIndex int) observation.ReadLine {
	record := &r.records[readIndex]
	line := observation.ReadLine{
		Index: readIndex, SentAt: record.sentAt, ReceivedAt: record.receivedAt, Timestamp: record.timestamp,
	}
	if !record.isAnswered {
		err, _ := r.errorsByRead.LoadOrStore(readIndex, errReadNotSent)
		line.Error = err.(error).Error()
		return line
	}
	line.Balances = map[string]int64{}
	for position, account := range r.Index.GetReadAccounts(readIndex) {
		line.Balances[r.Index.AccountNames.Get(int(account))] = r.balances[r.Index.Reads.Get(readIndex).Start+position]
	}
	return line
}

func (p *Player) readAccounts(ctx context.Context, accounts []int32) (client.Snapshot, error) {
	keys := make([]client.ReadKey, len(accounts))
	for position, account := range accounts {
		keys[position] = client.ReadKey{Counter: settlement.AccountsCounter, Key: p.Index.AccountNames.Get(int(account))}
	}
	return p.Cluster.Read(ctx, keys...)
}
