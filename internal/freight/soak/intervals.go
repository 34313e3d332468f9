package soak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// maxConcurrentIntervals bounds the player's memory if the cluster falls behind. Later intervals then start late.
const maxConcurrentIntervals = 16

// playIntervals starts each interval on schedule, whether or not the earlier ones have been checked.
func (s *soakRun) playIntervals(ctx context.Context) error {
	intervals, intervalContext := errgroup.WithContext(ctx)
	intervals.SetLimit(maxConcurrentIntervals)
	rows := make([]*Interval, s.getIntervalCount())
	for index := range rows {
		startAt := trace.Time(index) * trace.NewTime(s.Interval)
		if !s.clock.SleepUntil(intervalContext, startAt-preparationTime) {
			break
		}
		intervals.Go(func() (err error) {
			rows[index], err = s.playInterval(intervalContext, index, startAt)
			return err
		})
	}
	err := intervals.Wait()
	for _, row := range rows {
		if row != nil {
			s.report.Intervals = append(s.report.Intervals, *row)
		}
	}
	return errors.Join(err, context.Cause(ctx))
}

// playInterval returns a row whenever the interval was checked, also with an error.
func (s *soakRun) playInterval(ctx context.Context, index int, startAt trace.Time) (*Interval, error) {
	workload := s.Workload
	workload.Seed, workload.Duration, workload.Suspended = workload.Seed+uint64(index)+1, s.Interval, 0
	config, err := s.newRunConfig(ctx, workload, fmt.Sprintf("i%04d", index))
	if err != nil {
		return nil, err
	}
	var startDelay trace.Time
	config.BeforeStart = func(ctx context.Context) {
		s.clock.SleepUntil(ctx, startAt)
		startDelay = s.clock.GetTime() - startAt
	}
	result, err := s.runTrace(ctx, config)
	if result == nil {
		return nil, err
	}
	row := newInterval(index, startAt, result, s.sampler.takeInterval(index))
	row.StartDelay = startDelay
	s.Environment.Logf("%s%s", config.LogPrefix, row.formatText())
	return row, errors.Join(err, s.appendInterval(row))
}

// runTrace plays and checks a trace. If it passes, its large output files are deleted. If not, they are kept,
// and the summary is returned together with an error.
func (s *soakRun) runTrace(ctx context.Context, config runner.RunConfig) (*summary.Summary, error) {
	directory := config.OutputDirectory
	result, err := s.environment.RunTrace(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("the trace of %s: %w", directory, err)
	}
	if !result.Passed {
		return result, fmt.Errorf("the trace of %s failed:\n%s", directory, result.FormatText())
	}
	if err := s.results.addDirectory(directory, result.ContractCount); err != nil {
		return result, err
	}
	return result, errors.Join(os.Remove(filepath.Join(directory, observation.OutcomesFile)), os.Remove(filepath.Join(directory, observation.FeedFile)))
}
