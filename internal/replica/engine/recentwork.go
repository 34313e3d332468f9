package engine

import (
	"cmp"
	"slices"
)

// ListRecentWork returns up to limit transactions that wait for the leader and that the last entries have used: first
// those that need a step or a decision, then those with fetches, each from the youngest on. The result differs between
// replicas, so it may affect only the order of the leader's work.
func (s *State) ListRecentWork(limit int) []uint64 {
	var numbers, fetching []uint64
	table := &s.transactions
	for _, t := range table.cached.Sweep(nil, table.cached.GetCount()) {
		switch {
		case table.time-t.lastUseTime > maxRecentMilliseconds || !t.getSummary().needsLeader:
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

// maxRecentMilliseconds exceeds the interval between the entries of an idle group, by which lastUseTime can lag.
const maxRecentMilliseconds = 2000
