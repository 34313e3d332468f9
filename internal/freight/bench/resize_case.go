package bench

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// The limits of the case resize.
const (
	maxResizeDuration = 180 * trace.Second
	maxResizeP99      = 250 * trace.Millisecond
	maxShardPause     = trace.Second
)

// planResize doubles the number of groups, and then halves it. Each resize must end under load.
func planResize(r *caseRun) measureFunc {
	loadEndAt := faultAt + r.scaleTime(2*maxResizeDuration)
	r.setDuration(loadEndAt)
	var endTimes [2]trace.Time
	var longestPause trace.Time
	r.sideLoad = func(ctx context.Context, clock trace.Clock) error {
		clock.SleepUntil(ctx, faultAt)
		for index, groupCount := range []int{2 * r.groupCount, r.groupCount} {
			placement, err := r.environment.ResizeCluster(ctx, groupCount)
			if err != nil {
				return err
			}
			endTimes[index] = clock.GetTime()
			longestPause = max(longestPause, trace.NewTime(time.Duration(placement.LongestPauseMicros)*time.Microsecond))
		}
		return nil
	}
	return func(_ *summary.Summary, timeline summary.Timeline) {
		startAt := faultAt
		for index, name := range []string{"grow", "shrink"} {
			r.addTime(name+"_ms", endTimes[index]-startAt, min(maxResizeDuration, loadEndAt-startAt))
			r.addP99(name+"_p99_ms", timeline.MeasureSettlements(startAt, endTimes[index]), maxResizeP99)
			startAt = endTimes[index]
		}
		r.addTime("longest_pause_ms", longestPause, maxShardPause)
	}
}
