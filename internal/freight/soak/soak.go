// Package soak runs the main job for hours, with random faults and a deployment, and reports whether the
// cluster's resource usage levels off.
//
// The first trace loads the suspended contracts, and the last one settles all that are left. In between, each
// interval is a trace that inherits the accounts and suspended contracts, and is checked before the next one plays.
// So the player's memory does not grow with the duration, and a wrong answer ends the run within an interval.
package soak

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/faults"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// The names of the first and the last trace.
const (
	loadName      = "load"
	suspendedName = "suspended"
)

type soakRun struct {
	Config
	*output
	environment    *runner.Environment
	sequence       *runner.Sequence
	nextExecutable []byte
	// clock reads 0 when the suspended contracts are loaded.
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
	s.nextExecutable, err = readNextExecutable(config.NextExecutablePath)
	if err != nil {
		return nil, err
	}
	s.output, err = createOutput(config.OutputDirectory, config.Environment.Log)
	if err != nil {
		return nil, err
	}
	defer s.closeFiles()
	options := &s.Environment
	options.Log, options.ClusterDirectory = s.output, filepath.Join(config.OutputDirectory, clusterDirectoryName)
	options.Logf("arguments: %q", os.Args[1:])
	s.environment, err = runner.StartEnvironment(ctx, *options)
	if err != nil {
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
	s.sequence = s.environment.NewSequence()
	_, _, err := s.runTrace(ctx, s.Workload.GetLoadOptions(), loadName, nil)
	if err != nil {
		return err
	}
	s.clock = trace.Clock{Origin: time.Now()}
	s.sampler = &sampler{cluster: s.environment.GetCluster(), clock: s.clock, config: &s.Config}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.playIntervals(taskContext) })
	tasks.Go(func() error { return s.applyFaults(taskContext) })
	tasks.Go(func() error { return s.deployNextVersion(taskContext) })
	err = tasks.Wait()
	if err != nil {
		return err
	}
	err = s.settleSuspended(ctx)
	if err != nil {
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

func (s *soakRun) settleSuspended(ctx context.Context) error {
	workload := s.Workload
	workload.Duration, workload.Suspended, workload.SettlesSuspended = 0, 0, true
	result, index, err := s.runTrace(ctx, workload, suspendedName, nil)
	if err != nil {
		return err
	}
	s.report.SuspendedOutcomeCounts = result.OutcomeCounts
	return s.verifySuspendedSettled(ctx, index)
}
