package player

import (
	"context"
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/parallel"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	drainPollInterval = 20 * trace.Millisecond
	// minSendTimeout keeps a short DrainTimeout from cutting off the last events.
	minSendTimeout = 2 * time.Second
	// fundsPollInterval is longer, because each poll scans all contracts.
	fundsPollInterval = 250 * trace.Millisecond
)

// drainContracts returns when the trace is sent and answered and no contract is due, or at the timeout.
func (p *Player) drainContracts(ctx context.Context, isSent func() bool) {
	p.clock.SleepUntil(ctx, p.Index.EndAt)
	activeAt, activityCount := p.clock.GetTime(), int64(0)
	waitUntil := func(timeout time.Duration, interval trace.Time, isDone func() bool) bool {
		for !isDone() {
			now := p.clock.GetTime()
			if count := p.sentCount.Load() + p.answeredCount.Load(); count != activityCount {
				activeAt, activityCount = now, count
			}
			if now >= activeAt+trace.NewTime(timeout) || !p.clock.SleepUntil(ctx, now+interval) {
				return false
			}
		}
		return true
	}
	isAnswered := func() bool {
		return isSent() && p.answeredCount.Load() == p.sentCount.Load() && p.reads.pendingCount.Load() == 0
	}
	// The second wait for due contracts covers the deadlines that passed during the other waits.
	_ = waitUntil(max(p.DrainTimeout, minSendTimeout), drainPollInterval, isAnswered) &&
		waitUntil(p.DrainTimeout, drainPollInterval, p.newDueTest(p.Index.EndAt)) &&
		waitUntil(p.DrainTimeout, fundsPollInterval, func() bool { return p.areEscrowsCovered(ctx) }) &&
		waitUntil(p.DrainTimeout, drainPollInterval, p.newDueTest(p.clock.GetTime()))
}

// newDueTest returns a function that reports whether every contract that is due at now has finished.
// All its calls together scan the contracts once.
func (p *Player) newDueTest(now trace.Time) func() bool {
	contractIndex := 0
	return func() bool {
		for ; contractIndex < p.Index.Contracts.Len(); contractIndex++ {
			if p.Index.Contracts.Get(contractIndex).IsDue(now) {
				if record, _ := p.records.getRecord(contractIndex); !record.isFinal() {
					return false
				}
			}
		}
		return true
	}
}

// areEscrowsCovered reports whether each shipper's balance covers its open contracts. If one does not,
// an abort with insufficient_funds is still in flight, although no event has made it due.
func (p *Player) areEscrowsCovered(ctx context.Context) bool {
	escrows, shippers := p.sumOpenEscrows()
	ctx, cancel := context.WithTimeout(ctx, min(p.QueryTimeout, max(p.DrainTimeout, minSendTimeout)))
	defer cancel()
	parallel.VisitRanges(len(shippers), accountsPerQuery, concurrentQueries, func(start, end int) {
		snapshot, err := p.readAccounts(ctx, shippers[start:end])
		if err != nil {
			cancel()
		}
		for position, value := range snapshot.Values {
			if escrows[shippers[start+position]] > uint64(value.Amount) {
				cancel()
			}
		}
	})
	return ctx.Err() == nil
}

// sumOpenEscrows returns the escrows of the open contracts by account, and the accounts whose sum is not 0.
func (p *Player) sumOpenEscrows() (escrows []uint64, shippers []int32) {
	escrows = make([]uint64, len(p.Index.Balances))
	for contractIndex := range p.Index.Contracts.Len() {
		if record, _ := p.records.getRecord(contractIndex); !record.isFinal() {
			contract := p.Index.Contracts.Get(contractIndex)
			escrows[contract.Shipper] = min(escrows[contract.Shipper]+uint64(contract.Escrow), math.MaxInt64+1)
		}
	}
	for account, escrow := range escrows {
		if escrow > 0 {
			shippers = append(shippers, int32(account))
		}
	}
	return escrows, shippers
}
