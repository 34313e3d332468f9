package home

import (
	"cmp"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// transactionSummary is what a transaction adds to State.leaderWork, State.claimed and State.localParticipationCount.
type transactionSummary struct {
	needsLeader, hasClaim bool
	participationCount    int8
}

func (t *Transaction) getSummary() (summary transactionSummary) {
	if t.Deleted {
		return summary
	}
	summary.needsLeader = t.IsRunnable() || t.NeedsDecision() || slices.ContainsFunc(t.Pending, IsFetch)
	summary.hasClaim = slices.ContainsFunc(t.Pending, (*enginepb.PendingOperation).GetClaimed)
	if len(t.local.Holds)+len(t.local.Effects) > 0 {
		summary.participationCount = 1
	}
	return summary
}

// updateSummaries is called when the cell of t is written or deleted. Most transactions have a cell only while they
// are suspended, and so never enter leaderWork.
func (s *State) updateSummaries(t *Transaction) {
	summary := t.getSummary()
	updateMembership(&s.leaderWork, t.Number, t.stored.needsLeader, summary.needsLeader)
	updateMembership(&s.claimed, t.Number, t.stored.hasClaim, summary.hasClaim)
	s.localParticipationCount += int(summary.participationCount - t.stored.participationCount)
	t.stored = summary
}

func updateMembership(numbers *tables.Set[uint64], number uint64, wasMember, isMember bool) {
	if isMember && !wasMember {
		numbers.Insert(number)
	} else if !isMember && wasMember {
		numbers.Delete(number)
	}
}

// ListClaimedWork returns the numbers of the transactions with a claimed request. The endpoints' max_concurrency bounds them.
func (s *State) ListClaimedWork() []uint64 {
	s.transactions.FlushRecords()
	return slices.Collect(s.claimed.Scan)
}

// ListTransactionWork returns, in order, up to limit numbers of at least first whose transactions wait for the
// leader. A series of calls that begins with 0 covers every transaction that has waited throughout.
func (s *State) ListTransactionWork(first uint64, limit int) (numbers []uint64) {
	if first == 0 {
		s.transactions.FlushRecords()
	}
	for len(numbers) < limit {
		number, exists := s.leaderWork.Seek(first)
		if !exists {
			break
		}
		numbers, first = append(numbers, number), number+1
	}
	return numbers
}

// ListRecentWork returns up to limit transactions that wait for the leader and that the last entries have used: first
// those that need a step or a decision, then those with fetches, each from the youngest on. The result differs between
// replicas, so it may affect only the order of the leader's work.
func (s *State) ListRecentWork(limit int) []uint64 {
	var numbers, fetching []uint64
	table := &s.transactions
	for _, t := range table.Cached.Sweep(nil, table.Cached.GetCount()) {
		switch {
		case table.Time-t.LastUseTime > maxRecentMilliseconds || !t.getSummary().needsLeader:
		case t.IsRunnable() || t.NeedsDecision():
			numbers = append(numbers, t.Number)
		default:
			fetching = append(fetching, t.Number)
		}
	}
	for _, list := range [][]uint64{numbers, fetching} {
		slices.SortFunc(list, func(a, b uint64) int { return cmp.Compare(b, a) })
	}
	numbers = append(numbers, fetching...)
	return numbers[:min(limit, len(numbers))]
}

// maxRecentMilliseconds exceeds the interval between the entries of an idle group, by which LastUseTime can lag.
const maxRecentMilliseconds = 2000

// AwaitsDecisions reports whether any transaction needs a decision.
func (s *State) AwaitsDecisions() bool {
	var storage Transaction
	return slices.ContainsFunc(s.ListTransactionWork(0, math.MaxInt), func(number uint64) bool {
		return s.transactions.PeekRecord(number, &storage).NeedsDecision()
	})
}
