package runner

import (
	"context"
	"errors"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

var errResizeOfExternalCluster = errors.New("a resize needs a cluster that this command starts, but --cluster is set")

// ResizeCluster returns once the cluster has groupCount groups, and the client has their shard map.
func (e *Environment) ResizeCluster(ctx context.Context, groupCount int) (*reprisev1.Placement, error) {
	if e.cluster == nil {
		return nil, errResizeOfExternalCluster
	}
	startTime := time.Now()
	e.Logf("resizing to %d groups", groupCount)
	placement, err := e.cluster.Resize(ctx, groupCount)
	if err != nil {
		return nil, err
	}
	e.Logf("resized to %d groups in %.1f s: %d shards moved, %d moves aborted, longest pause %d ms", groupCount,
		time.Since(startTime).Seconds(), placement.MovedShardCount, placement.AbortedMoveCount, placement.LongestPauseMicros/1000)
	return e.client.GetPlacement(ctx)
}

// resizeTimeout is the time after the trace's last event within which each resize must finish.
const resizeTimeout = 10 * time.Minute

// applyResizes performs the resize events in order, so a slow one delays the next.
func (r *Run) applyResizes(ctx context.Context, clock trace.Clock) error {
	for _, event := range r.Index.Resizes {
		if !clock.SleepUntil(ctx, event.At) {
			return context.Cause(ctx)
		}
		resizeContext, cancel := context.WithTimeout(ctx, max(0, r.Index.EndAt-clock.GetTime()).ToDuration()+resizeTimeout)
		_, err := r.environment.ResizeCluster(resizeContext, event.GroupCount)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
