package runner

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const sampleInterval = 500 * trace.Millisecond

// monitorRun samples resource usage and logs progress until ctx ends.
func (r *Run) monitorRun(ctx context.Context, clock trace.Clock) {
	r.addSample(ctx, clock)
	defer r.addSample(context.WithoutCancel(ctx), clock)
	var loggedAt trace.Time
	var loggedCommitCount int
	for at := sampleInterval; clock.SleepUntil(ctx, at); at = (clock.GetTime()/sampleInterval + 1) * sampleInterval {
		if at-loggedAt >= trace.NewTime(r.ProgressInterval) {
			current := r.player.TakeProgress()
			openCount := r.Index.InheritedCount + current.StartedCount - current.CommittedCount - current.AbortedCount
			line := fmt.Sprintf("%6.1f s  started %8d  suspended %8d  aborted %6d  settled %8d",
				at.ToDuration().Seconds(), current.StartedCount, max(openCount, 0),
				current.AbortedCount, current.CommittedCount)
			if len(current.Latencies) > 0 {
				rate := float64(current.CommittedCount-loggedCommitCount) / (at - loggedAt).ToDuration().Seconds()
				line += fmt.Sprintf("  %6.0f/s  p99 %s", rate, summary.FormatLatency(summary.NewPercentiles(current.Latencies).P99))
			}
			r.logProgress("%s", line)
			loggedAt, loggedCommitCount = at, current.CommittedCount
		}
		r.addSample(ctx, clock)
	}
}

func (r *Run) addSample(ctx context.Context, clock trace.Clock) {
	feedCPU, err := r.environment.sumFeedCPU(ctx)
	if err != nil {
		return // The cost is interpolated from the other samples.
	}
	sample := summary.Sample{At: clock.GetTime(), FeedCPU: feedCPU, PlayerCPU: feed.GetProcessCPUTime(), MaxSendDelay: r.player.GetMaxSendDelay()}
	sample.StealCPU = readStealTime()
	if cluster := r.environment.cluster; cluster != nil {
		usage := cluster.GetUsage()
		sample.ClusterCPU, sample.ResidentBytes, sample.PeakResidentBytes = trace.NewTime(usage.CPUTime), usage.ResidentBytes, usage.PeakResidentBytes
	}
	r.samples = append(r.samples, sample)
}

// sumFeedCPU returns zero in all but the first of the peers.
func (e *Environment) sumFeedCPU(ctx context.Context) (trace.Time, error) {
	if e.peers.GetShard().Index > 0 {
		return 0, nil
	}
	var sum atomic.Int64
	var requests errgroup.Group
	for _, feedClient := range e.feeds {
		requests.Go(func() error {
			status, err := feedClient.GetStatus(ctx)
			sum.Add(int64(status.CPUTime))
			return err
		})
	}
	err := requests.Wait()
	return trace.Time(sum.Load()), err
}

// readStealTime returns the steal time of all CPUs since boot, or zero if /proc/stat cannot be read.
func readStealTime() trace.Time {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return 0
	}
	return trace.Time(math.Round(statistics.CPUTotal.Steal * float64(trace.Second)))
}
