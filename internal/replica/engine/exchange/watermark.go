package exchange

import "github.com/gendry-freight/reprise/internal/replica/engine/tasks"

// GetCommitWatermark returns a timestamp, or zero, at or below which this group has applied every COMMIT of home. A chunk
// carries the clock of its sender, whose later decisions are above that clock.
func (s *State) GetCommitWatermark(home int) int64 {
	if s.IsStreamDeferred(home) || s.tasks.ContainsKind(tasks.RemoteOutcome) {
		return 0
	}
	return s.GetStream(home).ReceivedClock
}
