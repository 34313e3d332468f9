// Package soak runs the main job for hours, with random faults and a deployment, and reports whether the
// cluster's resource usage levels off.
//
// One trace spans the run: it loads the suspended contracts first and settles them last. In between, each
// interval is a trace of its own, with its own accounts, which is checked while the next one plays. So the
// player's memory does not grow with the duration, and a wrong answer ends the run within an interval.
package soak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/faults"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// suspendedName names the trace of the suspended contracts.
	suspendedName = "suspended"
	// preparationTime is how long before its start an interval creates its accounts.
	preparationTime = 5 * trace.Second
)

type soakRun struct {
	Config
	*output
	environment    *runner.Environment
	nextExecutable []byte
	// clock reads 0 at the start of the first interval.
	clock   trace.Clock
	sampler *sampler
	// Each field of report has one writer at a time, and is read after all tasks have ended.
	report  Report
	results checkedResults
}

// Run runs until the end of config's duration, the first failure or the end of ctx. It reports those in the
// Report and in the output directory. An error means that the run did not start or that there is no report file.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	s := &soakRun{Config: config}
	if s.nextExecutable, err = readNextExecutable(config.NextExecutablePath); err != nil {
		return nil, err
	}
	if s.output, err = createOutput(config.OutputDirectory, config.Environment.Log); err != nil {
		return nil, err
	}
	defer s.closeFiles()
	options := &s.Environment
	options.Log, options.ClusterDirectory = s.output, filepath.Join(config.OutputDirectory, clusterDirectoryName)
	options.Settings.Retention = cmp.Or(options.Settings.Retention, topology.Duration(2*s.getMinRetention()))
	options.Logf("arguments: %q; retention and message TTL: %v", os.Args[1:], time.Duration(options.Settings.Retention))
	if s.environment, err = runner.StartEnvironment(ctx, *options); err != nil {
		return nil, err
	}
	failure := s.runTasks(ctx)
	s.environment.Close()
	if failure != nil {
		failure = cmp.Or(context.Cause(ctx), failure)
	} else {
		err = s.removeNodeData()
	}
	s.report.completeFields(&s.Config, failure)
	return &s.report, errors.Join(err, s.writeReport(&s.report))
}

func (s *soakRun) runTasks(ctx context.Context) error {
	suspended := s.Workload
	suspended.Duration, suspended.SettleSuspendedAt = 0, s.Workload.Duration
	config, err := s.newRunConfig(ctx, suspended, suspendedName)
	if err != nil {
		return err
	}
	config.ProgressInterval = max(s.Interval, suspended.GetLoadDuration())
	tasks, taskContext := errgroup.WithContext(ctx)
	deployed := make(chan struct{})
	config.Source = delayProofs(taskContext, config.Source, deployed)
	config.BeforeStart = func(context.Context) {
		s.clock = trace.Clock{Origin: time.Now().Add(suspended.GetLoadDuration())}
		s.sampler = &sampler{cluster: s.environment.GetCluster(), clock: s.clock, config: &s.Config}
		tasks.Go(func() error { return s.sampler.takeSamples(taskContext) })
		tasks.Go(func() error { return s.playIntervals(taskContext) })
		tasks.Go(func() error { return s.applyFaults(taskContext) })
		tasks.Go(func() error { return s.deployNextRelease(taskContext, deployed) })
	}
	tasks.Go(func() error {
		result, err := s.runTrace(taskContext, config)
		if err != nil {
			return err
		}
		s.report.SuspendedOutcomeCounts = result.OutcomeCounts
		return s.verifySuspendedSettled(taskContext, config.Index)
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	s.report.Recheck, err = s.results.queryAgain(ctx, s.environment.GetClient())
	return err
}

// getRestartableGroupCount spares the last of several groups, because a restart would hide a leak.
func (c *Config) getRestartableGroupCount() int { return max(c.Environment.GroupCount-1, 1) }

func (s *soakRun) applyFaults(ctx context.Context) (err error) {
	if s.FaultGap == 0 || !s.clock.SleepUntil(ctx, 0) {
		return context.Cause(ctx)
	}
	cluster := s.environment.GetCluster()
	injector := faults.Injector{Cluster: cluster, Clock: s.clock, Report: func(description string) { s.Environment.Logf("fault: %s", description) }}
	s.report.Faults, err = injector.ApplyRandomFaults(ctx, faults.RandomSchedule{
		Seed: s.Workload.Seed, GroupCount: s.Environment.GroupCount, RestartableGroupCount: s.getRestartableGroupCount(),
		MeanGap: s.FaultGap, WaitUntilCaughtUp: cluster.WaitUntilCaughtUp,
	}, trace.NewTime(s.Workload.Duration))
	return err
}

func (s *soakRun) newRunConfig(ctx context.Context, workload generator.Options, name string) (config runner.RunConfig, err error) {
	workload.Prefix += name + "-"
	config = runner.RunConfig{
		Source: generator.NewSource(workload), DrainTimeout: s.DrainTimeout, Prefix: workload.Prefix, ProgressInterval: s.Interval / 4,
		OutputDirectory: filepath.Join(s.OutputDirectory, name), LogPrefix: name + ": ",
		// With the default TTL of days, unmatched messages and publications would accumulate for the whole run.
		MessageTTL: time.Duration(s.Environment.Settings.Retention),
	}
	if err := runner.PrepareOutputDirectory(config.OutputDirectory); err != nil {
		return config, fmt.Errorf("trace %s: %w", name, err)
	}
	config.Index, err = s.Environment.BuildIndex(ctx, config.Source)
	return config, err
}
