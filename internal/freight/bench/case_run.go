package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// The trace that measures the capacity is that of capacityDuration, with all times divided by timeCompression.
	capacityDuration = 10 * time.Second
	timeCompression  = 20
)

// outstandingLimits are those of the closed loops, per group. A high one causes refusals, and a low one small batches.
// The first loop also warms the cluster up.
var outstandingLimits = []int{2048, 8192, 16384}

// CaseResult has the figures of a case.
type CaseResult struct {
	Name  string  `json:"name"`
	Scale float64 `json:"scale"`
	// Capacity is in contracts per second.
	Capacity int `json:"capacity,omitzero"`
	// Figures holds values of the types trace.Time and float64.
	Figures map[string]any `json:"figures"`
	// Misses names the figures that are beyond their limits.
	Misses []string `json:"misses"`
}

// caseRun is the state of a case from its plan until its figures.
type caseRun struct {
	CaseResult
	workload    generator.Options
	cluster     *client.Client
	groupCount  int
	trialNumber int
	environment *runner.Environment
	maxP99      trace.Time
	sideLoad    func(context.Context, trace.Clock) error
}

// runCases returns the result of the last case, or of the first one that fails its check.
func (b *benchmark) runCases(ctx context.Context) (Result, error) {
	for index := 0; ; index++ {
		result, err := b.runCase(ctx, b.Cases[index])
		if err != nil || !result.CheckPassed || index == len(b.Cases)-1 {
			return result, err
		}
		if err := b.ReportResult(result); err != nil {
			return result, err
		}
		if cases[b.Cases[index]].leavesFault {
			b.stopCluster()
		}
	}
}

func (b *benchmark) runCase(ctx context.Context, name string) (result Result, err error) {
	definition := cases[name]
	b.Environment.FeedArguments = slices.Concat(b.Environment.FeedArguments, definition.feedArguments)
	run := &caseRun{
		CaseResult: CaseResult{Name: name, Scale: b.Scale, Capacity: cmp.Or(b.Capacity, b.capacities[definition.usesJSON]), Figures: map[string]any{}},
		workload:   b.Workload, maxP99: trace.NewTime(b.MaxP99),
	}
	if b.environment == nil {
		var load *runner.RunConfig
		load, err = b.startCluster(ctx)
		if err == nil {
			err = b.loadCluster(ctx, load)
		}
	}
	if err == nil && (definition.plan == nil || definition.needsCapacity && run.Capacity == 0) {
		result, err = b.measureCapacity(ctx, definition.usesJSON)
		run.Capacity, b.capacities[definition.usesJSON] = result.Rate, result.Rate
	}
	if err == nil && definition.plan != nil {
		result, err = b.runCaseTrial(ctx, definition, run)
	}
	result.Case, result.Passed = &run.CaseResult, result.CheckPassed && len(run.Misses) == 0
	return result, err
}

func (b *benchmark) runCaseTrial(ctx context.Context, definition benchmarkCase, run *caseRun) (Result, error) {
	run.environment = b.environment
	run.cluster, run.groupCount = b.environment.GetClient(), b.environment.GetGroupCount()
	trial := b.newRunConfig("")
	if len(b.Cases) > 1 {
		trial = b.newRunConfig(run.Name)
	}
	run.trialNumber = b.trialCount + 1
	trial.OnChecked = definition.plan(run)
	trial.SideLoad, trial.UsesJSON = run.sideLoad, definition.usesJSON
	return b.runTrial(ctx, run.workload, trial)
}

// measureCapacity returns the closed loop with the highest throughput.
func (b *benchmark) measureCapacity(ctx context.Context, usesJSON bool) (best Result, err error) {
	for _, limit := range outstandingLimits {
		result, err := b.runClosedLoop(ctx, limit*b.environment.GetGroupCount(), usesJSON)
		if err != nil {
			return Result{}, err
		}
		if result.Rate >= best.Rate {
			best = result
		}
	}
	return best, nil
}

// runClosedLoop returns a result whose Rate is the throughput.
func (b *benchmark) runClosedLoop(ctx context.Context, maxOutstanding int, usesJSON bool) (Result, error) {
	workload, trial, capacity := b.Workload.GetLoadOptions(), b.newRunConfig(fmt.Sprintf("capacity-%d", maxOutstanding)), 0
	workload.Rate *= timeCompression
	workload.Duration, workload.ProofDelay = capacityDuration/timeCompression, max(workload.ProofDelay/timeCompression, time.Millisecond)
	trial.MaxOutstanding, trial.UsesJSON = maxOutstanding, usesJSON
	trial.OnChecked = func(_ *summary.Summary, timeline summary.Timeline) { capacity = int(timeline.MeasureStartRate()) }
	result, err := b.runTrial(ctx, workload, trial)
	if err == nil && !result.CheckPassed {
		err = errors.New("the trial that measures the capacity has unfinished contracts")
	}
	// A closed loop does not keep the scheduled times, from which latencies count.
	result.Rate, result.SettledRate, result.P50, result.P99, result.ReadP99 = capacity, 0, trace.Never, trace.Never, trace.Never
	b.Environment.Logf("closed loop with %d outstanding: %d contracts/s", maxOutstanding, capacity)
	return result, err
}

func (r *caseRun) scaleTime(duration trace.Time) trace.Time {
	return trace.Time(r.scaleCount(int(duration/trace.Millisecond))) * trace.Millisecond
}

func (r *caseRun) scaleCount(count int) int { return int(math.Ceil(r.Scale * float64(count))) }

// setDuration sets the length of the load, unless the configuration has one.
func (r *caseRun) setDuration(duration trace.Time) {
	r.workload.Duration = cmp.Or(r.workload.Duration, duration.ToDuration())
}

func (r *caseRun) addFault(at trace.Time, fault trace.Fault) {
	r.workload.Events = append(r.workload.Events, trace.Event{Operation: trace.OperationFault, At: at, Fault: &fault})
}

func (r *caseRun) addFigure(name string, value any, isWithinLimit bool) {
	r.Figures[name] = value
	if !isWithinLimit {
		r.Misses = append(r.Misses, name)
	}
}

func (r *caseRun) addTime(name string, value, limit trace.Time) {
	r.addFigure(name, value, value <= limit)
}

func (r *caseRun) addNumber(name string, value float64, isWithinLimit bool) {
	r.addFigure(name, math.Round(value*10)/10, isWithinLimit)
}

// addP99 counts an interval without contracts as a miss.
func (r *caseRun) addP99(name string, latency summary.Percentiles, limit trace.Time) {
	if latency.Count == 0 {
		latency.P99 = trace.Never
	}
	r.addTime(name, latency.P99, limit)
}
