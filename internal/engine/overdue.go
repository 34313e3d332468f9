package engine

import "github.com/gendry-freight/reprise/internal/memory"

// OverdueScan finds the transactions whose deadline has passed, by either timer, while a restore holds the timers.
type OverdueScan struct {
	ordinary, monotonic ScanCursor
}

// BeginOverdueScan returns a scan for the log time now.
func (s *State) BeginOverdueScan(now int64) *OverdueScan {
	return &OverdueScan{
		ordinary: ScanCursor{LastTime: uint64(now), LastNumber: s.root.Sequence},
		monotonic: ScanCursor{
			Next: memory.Item{Key: monotonicKeyBase}, LastTime: monotonicKeyBase + uint64(s.root.MonotonicTime), LastNumber: s.root.Sequence,
		},
	}
}

// ContinueOverdueScan is like ContinueScan, for at most timerLimit timers of each kind. It visits a transaction once.
func (s *State) ContinueOverdueScan(scan *OverdueScan, timerLimit int, visit func(*Transaction)) (isComplete bool) {
	return s.ContinueScan(&scan.ordinary, timerLimit, func(t *Transaction) bool {
		visit(t)
		return true
	}) && s.scanDeadlines(&scan.monotonic, monotonicRankFlag, timerLimit, func(t *Transaction) bool {
		if uint64(t.getDeadline()) > scan.ordinary.LastTime {
			visit(t)
		}
		return true
	})
}
