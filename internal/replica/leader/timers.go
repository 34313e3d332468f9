package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
)

// setTimerFields writes the margin for new timers and the elapsed time into an entry whose Time is set. The intervals
// of successive leaders do not overlap, because a Leader is created after it has applied its predecessors' entries.
func (p *proposer) setTimerFields(entry *enginepb.Entry, now time.Duration) {
	if entry.FormatVersion >= formatversion.TimerMargins {
		entry.LatestTime, entry.ElapsedTime = p.Clock.GetLatestTime(entry.Time), p.getElapsedTime(now)
	}
}

func (p *proposer) getElapsedTime(now time.Duration) int64 {
	return groupclock.GetMinimumElapsedTime(now - p.lastProposeTime)
}

// hasDueTimer reports whether an entry that is proposed now would fire a timer.
func (p *proposer) hasDueTimer() bool {
	return p.State.HasDueTimer(p.Clock.GetTime()) || p.State.HasDueMonotonicTimer(p.getElapsedTime(p.Loop.Now()))
}
