package exchange

import "github.com/gendry-freight/reprise/internal/replica/engine/tasks"

func (s *State) recordReceivedClock(group int, clock int64) {
	s.receivedClocks = append(s.receivedClocks, make([]int64, max(0, group+1-len(s.receivedClocks)))...)
	s.receivedClocks[group] = clock
}

// GetCommitWatermark returns a timestamp, or zero, at or below which this group has applied every COMMIT of home. A chunk
// carries the clock of its sender, whose later decisions are above that clock. Replicas may return different values.
func (s *State) GetCommitWatermark(home int) int64 {
	if home >= len(s.receivedClocks) || s.IsStreamDeferred(home) || s.tasks.ContainsKind(tasks.RemoteOutcome) {
		return 0
	}
	return s.receivedClocks[home]
}
