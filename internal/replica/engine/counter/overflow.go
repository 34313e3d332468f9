package counter

import (
	"math"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A credit may fit into its counter because of a debit whose commit is reported, but has not arrived. It therefore
// overflows only once that counter has no intent, and the homes of the transactions that are prepared on it have answered a
// barrier, during which none of its transaction's counters has changed.

// AwaitsPreparedChanges is called if checkEffects has failed. It reports whether outcomes in transit may make room for
// all credits among effects, and then arranges a call of repeatOverflowCheck.
func (s *State) AwaitsPreparedChanges(p *holds.Participation, effects []progress.Effect) bool {
	var amountsHash uint64
	var fullCounters []*accounts.Account
	for i := range effects {
		if e := &effects[i]; e.Kind == progress.EffectAdd && e.Delta > 0 {
			a := s.accounts.GetAccount(e.Address)
			if e.Delta > math.MaxInt64-max(0, a.Amount-a.Reserved) {
				return false // Each debit has a reservation.
			}
			amountsHash = tables.HashNumbers(uint64(a.Amount), tables.HashNumbers(uint64(a.PreparedCredit), amountsHash))
			if s.CheckCounterChange(p, e) != nil {
				fullCounters = append(fullCounters, a)
			}
		}
	}
	if p.OverflowCheck.AmountsHash != amountsHash {
		p.OverflowCheck = holds.OverflowCheck{Clock: s.Root.Clock, AmountsHash: amountsHash}
	}
	for _, a := range fullCounters {
		if s.awaitIntentEnd(p, a) {
			continue
		}
		prepared, exists := a.FindBlockingPrepare(p.OverflowCheck.Clock, s.exchange.MayCommitBy)
		if !exists {
			return false
		}
		home, _ := core.SplitReference(prepared)
		s.exchange.AwaitBarrier(home, p.OverflowCheck.Clock, timers.OverflowCheck, 0, p.GetReference())
	}
	return len(fullCounters) > 0
}

// CheckCounterChange returns a failure if e exceeds the reservations of p or the limit of its counter.
func (s *State) CheckCounterChange(p *holds.Participation, e *progress.Effect) *enginepb.Failure {
	if e.Delta < 0 {
		if reserved := p.SumGrants(e.Address).Reserved; reserved+e.Delta < 0 {
			return core.NewFailure(abortcode.InvalidArgument, "the change of %d to %s exceeds the reservation of %d",
				e.Delta, core.DescribeAddress(e.Address), reserved)
		}
		return nil
	}
	if a := s.accounts.GetAccount(e.Address); e.Delta > math.MaxInt64-max(0, a.Amount)-a.PreparedCredit {
		return core.NewFailure(abortcode.Overflow, "adding %d to %s would exceed the limit of %d",
			e.Delta, core.DescribeAddress(e.Address), int64(math.MaxInt64))
	}
	return nil
}
