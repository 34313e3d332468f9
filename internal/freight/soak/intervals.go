package soak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// playIntervals plays one interval at a time, because a check needs balances that no other trace changes.
func (s *soakRun) playIntervals(ctx context.Context) error {
	for index := range s.getIntervalCount() {
		err := s.playInterval(ctx, index)
		if err != nil {
			return err
		}
	}
	return nil
}

// playInterval adds a row to the report whenever the interval was checked, also if it returns an error.
func (s *soakRun) playInterval(ctx context.Context, index int) error {
	workload, name := s.Workload, fmt.Sprintf("i%04d", index)
	workload.Duration, workload.Suspended = s.Interval, 0
	var startAt trace.Time
	var result *summary.Summary
	var resources Resources
	tasks, ctx := errgroup.WithContext(ctx)
	startSampler := func(context.Context) {
		startAt = s.clock.GetTime()
		tasks.Go(func() (err error) {
			resources, err = s.sampler.sampleInterval(ctx, startAt)
			return err
		})
	}
	tasks.Go(func() (err error) {
		result, _, err = s.runTrace(ctx, workload, name, startSampler)
		return err
	})
	err := tasks.Wait()
	if result == nil {
		return err
	}
	row := newInterval(index, startAt, result, resources)
	if index > 0 {
		row.StartDelay = startAt - s.report.Intervals[index-1].StartAt - trace.NewTime(s.Interval)
	}
	s.report.Intervals = append(s.report.Intervals, *row)
	s.Environment.Logf("%s: %s", name, row.formatText())
	return errors.Join(err, s.appendInterval(row))
}

// runTrace plays and checks a trace. If it passes, its large output files are deleted. If not, they are kept,
// and the summary is returned together with an error.
func (s *soakRun) runTrace(
	ctx context.Context, workload generator.Options, name string, beforeStart func(context.Context),
) (*summary.Summary, *trace.Index, error) {
	directory := filepath.Join(s.OutputDirectory, name)
	result, index, err := s.sequence.RunTrace(ctx, workload, runner.RunConfig{
		DrainTimeout: s.DrainTimeout, ProgressInterval: s.Interval / 4,
		OutputDirectory: directory, LogPrefix: name + ": ", BeforeStart: beforeStart,
	})
	if err != nil {
		return nil, nil, fmt.Errorf("the trace of %s: %w", directory, err)
	}
	if !result.Passed {
		return result, index, fmt.Errorf("the trace of %s failed:\n%s", directory, result.FormatText())
	}
	err = s.results.addDirectory(directory, result.ContractCount-result.OutcomeCounts[observation.Suspended])
	if err != nil {
		return result, index, err
	}
	for _, fileName := range []string{observation.OutcomesFile, observation.FeedFile, observation.BalancesFile} {
		err = errors.Join(err, os.Remove(filepath.Join(directory, fileName)))
	}
	return result, index, err
}
