// Package bench measures the main job: the highest rate at which contracts settle with a bounded p99.
//
// A cluster is loaded with accounts and suspended contracts once. Each trial then plays and checks a trace that
// inherits them from the previous one, settles random contracts among them, and replaces those by new ones.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	maxScale         = 100
	maxCapacity      = 1_000_000
	resultVersion    = 2
	progressInterval = 5 * time.Second
	// maxLoadOutstanding limits the unanswered starts of the load, of all players together.
	maxLoadOutstanding = 1 << 18
)

// Config describes a benchmark.
type Config struct {
	Environment runner.Options
	// Workload's Rate is that of the first trial. IsSearch or LaterRates determines the others.
	Workload   generator.Options
	IsSearch   bool
	LaterRates []int
	// Cases holds values of ListCases, which run in order on one cluster. Each selects the length of its load if
	// Workload.Duration is 0. ReportResult gets the result of each but the last.
	Cases        []string
	ReportResult func(Result) error
	// Scale multiplies the length of the case's outage or overload, or the size of its burst.
	Scale float64
	// Capacity is in contracts per second. If it is 0, a case that needs it measures it.
	Capacity int
	// HistoryCount transactions finish before the load.
	HistoryCount int
	// Precision is the relative resolution of the search.
	Precision    float64
	MaxP99       time.Duration
	DrainTimeout time.Duration
	// OutputDirectory, if not empty, keeps the output files.
	OutputDirectory string
	IsSummaryOnly   bool
	// SharedFlags are the flags that the players of Environment.Shard must agree on.
	SharedFlags []string
}

// Validate checks the configuration. Its errors use the names of the command-line flags.
func (c *Config) Validate() error {
	if c.Environment.Shard.Count > 1 && len(c.Cases) > 0 {
		return errors.New("--case does not apply with --shard; use --wake, --deadline-burst or --event")
	}
	for _, name := range c.Cases {
		if err := c.validateCase(name); err != nil {
			return err
		}
	}
	if !(c.Scale > 0 && c.Scale <= maxScale) || c.Capacity < 0 || c.Capacity > maxCapacity {
		return fmt.Errorf("--scale and --capacity are %v and %d; expected positive values up to %d and %d", c.Scale, c.Capacity, maxScale, maxCapacity)
	}
	if !(c.Precision > 0) || c.MaxP99 <= 0 || c.Workload.Duration <= 0 && len(c.Cases) == 0 {
		return fmt.Errorf("--precision-percent, --max-p99 and --duration are %v, %v and %v; each must be positive", 100*c.Precision, c.MaxP99, c.Workload.Duration)
	}
	if len(c.LaterRates) > 0 && (len(c.Cases) > 0 || c.IsSearch || slices.Min(c.LaterRates) <= 0) {
		return fmt.Errorf("--rate has the further values %v; a list needs positive rates and does not apply with --case", c.LaterRates)
	}
	if c.HistoryCount < 0 {
		return fmt.Errorf("--history is %d; the minimum is 0", c.HistoryCount)
	}
	return c.validateWorkload(&c.Workload)
}

func (c *Config) validateCase(name string) error {
	switch definition, isKnown := cases[name]; {
	case !isKnown:
		return fmt.Errorf("--case is %q; expected one of %s", name, strings.Join(ListCases(), ", "))
	case definition.usesJSON && (c.Environment.Secure || len(c.Environment.ClusterAddresses) > 0):
		return fmt.Errorf("--case %s does not apply with --secure or --cluster", name)
	case definition.feedArguments != nil && len(c.Environment.FeedAddresses) > 0:
		return fmt.Errorf("--case %s does not apply with --feed", name)
	case len(c.Cases) > 1 && (definition.feedArguments != nil || definition.groupCount != 0):
		return fmt.Errorf("--case %s needs a cluster of its own, so it cannot be part of a list", name)
	}
	return nil
}

func (c *Config) validateWorkload(workload *generator.Options) error {
	for _, event := range workload.Events {
		if event.Fault != nil {
			if err := c.Environment.ValidateFault(event.Fault, c.Workload.Events); err != nil {
				return fmt.Errorf("--event: %w", err)
			}
		}
	}
	return workload.Validate()
}

// Result describes the trial with the highest passing rate or, if none passed, the last one.
type Result struct {
	Version int `json:"version"`
	// Passed means that the trial passed its check and met MaxP99, or the limits of its case.
	Passed bool `json:"passed"`
	// CheckPassed means that the trial passed its check, which covers all suspended contracts.
	CheckPassed    bool       `json:"check_passed"`
	Rate           int        `json:"rate"`
	SettledRate    float64    `json:"settled_per_second"`
	P50            trace.Time `json:"p50_ms"`
	P99            trace.Time `json:"p99_ms"`
	CPUPerContract float64    `json:"cpu_us_per_contract"`
	// BytesPerSuspended is the growth of the nodes' live heaps in the load phase, per contract and replica.
	BytesPerSuspended float64 `json:"bytes_per_suspended"`
	PeakMemoryBytes   int64   `json:"peak_memory_bytes"`
	GroupCount        int     `json:"groups"`
	SuspendedCount    int     `json:"suspended"`
	DurationSeconds   float64 `json:"duration_s"`
	// AttestedByAllPercent and StealSeconds are those of the trial's summary.
	AttestedByAllPercent *float64    `json:"attested_by_all_percent"`
	StealSeconds         float64     `json:"steal_cpu_s"`
	ReadP50              trace.Time  `json:"read_p50_ms"`
	ReadP99              trace.Time  `json:"read_p99_ms"`
	PlayerCPUPerContract float64     `json:"player_cpu_us_per_contract"`
	FeedCPUPerContract   float64     `json:"feed_cpu_us_per_contract"`
	DiskBytes            int64       `json:"disk_bytes"`
	PlayerCount          int         `json:"players"`
	MaxSendDelay         trace.Time  `json:"max_send_delay_ms"`
	Case                 *CaseResult `json:"case,omitzero"`
}

type benchmark struct {
	Config
	// environment and sequence are nil while there is no loaded cluster.
	environment       *runner.Environment
	sequence          *runner.Sequence
	bytesPerSuspended float64
	trialCount        int
	// capacities holds the measured ones, by benchmarkCase.usesJSON.
	capacities map[bool]int
}

// Run runs the benchmark. A wrong answer at any rate is an error.
func Run(ctx context.Context, config Config) (result Result, err error) {
	err = config.Environment.RunWithPeers(ctx, config.SharedFlags, func(ctx context.Context, options runner.Options) (err error) {
		config.Environment = options
		result, err = runTrials(ctx, config)
		return err
	})
	return result, err
}

func runTrials(ctx context.Context, config Config) (Result, error) {
	b := &benchmark{Config: config, capacities: map[bool]int{}}
	defer b.stopCluster()
	if len(config.Cases) > 0 {
		return b.runCases(ctx)
	}
	var best Result
	getNextRate := (&search{precision: config.Precision}).getNextRate
	if !config.IsSearch {
		getNextRate = (&rateList{config.LaterRates}).getNextRate
	}
	for rate := config.Workload.Rate; rate != 0; {
		workload, trial := config.Workload, b.newRunConfig("")
		if config.IsSearch || len(config.LaterRates) > 0 {
			trial = b.newRunConfig(fmt.Sprintf("rate-%d", rate))
		}
		workload.Rate = rate
		result, err := b.runTrial(ctx, workload, trial)
		if err != nil {
			return Result{}, err
		}
		if result.Passed || !best.Passed {
			best = result
		}
		rate = getNextRate(rate, result.Passed)
		// Contracts that are still due would load the next trial, and a fault may not have been undone.
		hasFaults := slices.ContainsFunc(config.Workload.Events, func(event trace.Event) bool { return event.Fault != nil })
		if !result.CheckPassed || hasFaults {
			b.stopCluster()
			if rate != 0 && len(config.Environment.ClusterAddresses) > 0 {
				config.Environment.Logf("the trials end early: the cluster of --cluster has unfinished contracts")
				break
			}
		}
	}
	return best, nil
}

// generateTrial stores the trace of workload in trial. If there is no loaded cluster, it starts and loads one meanwhile.
func (b *benchmark) generateTrial(ctx context.Context, workload generator.Options, trial *runner.RunConfig) error {
	if err := b.validateWorkload(&workload); err != nil {
		return err
	}
	workload.Suspended = 0 // The trial inherits its suspended contracts.
	tasks, taskContext := errgroup.WithContext(ctx)
	if b.environment == nil {
		load, err := b.startCluster(ctx)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return b.loadCluster(taskContext, load) })
	}
	tasks.Go(func() error { return b.sequence.GenerateTrace(taskContext, workload, trial) })
	return tasks.Wait()
}

// startCluster returns the trace that loads the new cluster.
func (b *benchmark) startCluster(ctx context.Context) (load *runner.RunConfig, err error) {
	b.environment, err = runner.StartEnvironment(ctx, b.Environment)
	if err != nil {
		return nil, err
	}
	b.sequence = b.environment.NewSequence()
	if b.Environment.Shard.Index == 0 {
		if err := b.environment.FillHistory(ctx, b.Workload.Prefix+"history-", b.HistoryCount); err != nil {
			return nil, err
		}
	}
	load = b.newRunConfig("load")
	load.MaxOutstanding = maxLoadOutstanding / max(1, b.Environment.Shard.Count)
	return load, b.sequence.GenerateTrace(ctx, b.Workload.GetLoadOptions(), load)
}

func (b *benchmark) loadCluster(ctx context.Context, load *runner.RunConfig) error {
	var initialBytes int64
	load.BeforeStart = func(ctx context.Context) { initialBytes = b.measureLiveHeap(ctx) }
	loaded, err := b.sequence.RunGeneratedTrace(ctx, *load)
	if err != nil {
		return err
	}
	if !loaded.Passed {
		return &runner.FailedRunError{Description: "the loaded contracts", Summary: loaded}
	}
	if initialBytes > 0 {
		growth := b.measureLiveHeap(ctx) - initialBytes
		b.bytesPerSuspended = cmp.Or(b.bytesPerSuspended, summary.DividePerSuspended(growth, loaded.Memory.SuspendedCount))
	}
	return nil
}

// measureLiveHeap returns zero for a cluster that the benchmark has not started, and after a failure.
func (b *benchmark) measureLiveHeap(ctx context.Context) int64 {
	if b.environment.GetCluster() == nil {
		return 0
	}
	byteCount, err := b.environment.GetCluster().MeasureLiveHeap(ctx)
	if err != nil {
		b.Environment.Logf("bytes_per_suspended is unknown: %v", err)
	}
	return byteCount
}

func (b *benchmark) stopCluster() {
	if b.environment != nil {
		b.environment.Close()
	}
	b.environment, b.sequence = nil, nil
}

func (b *benchmark) runTrial(ctx context.Context, workload generator.Options, config *runner.RunConfig) (Result, error) {
	if err := b.generateTrial(ctx, workload, config); err != nil {
		return Result{}, err
	}
	rate := workload.Rate
	b.trialCount++
	b.Environment.Logf("trial %d: %d contracts/s for %v", b.trialCount, rate, workload.Duration)
	trial, err := b.sequence.RunGeneratedTrace(ctx, *config)
	if err != nil {
		return Result{}, err
	}
	if trial.Error != "" || trial.Check.HasWrongAnswer() {
		return Result{}, &runner.FailedRunError{Description: fmt.Sprintf("the trial at %d contracts/s", rate), Summary: trial}
	}
	result := b.newResult(&workload, trial)
	b.Environment.Logf("%strial %d: %d contracts/s, p99 %s, passed: %v", trial.FormatText(), b.trialCount, rate, summary.FormatLatency(result.P99), result.Passed)
	return result, nil
}

func (b *benchmark) newResult(workload *generator.Options, trial *summary.Summary) Result {
	latency := trial.Latency.Settlement
	if workload.WakeCount > 0 && len(trial.Bursts) > 0 {
		latency = trial.Latency.Ordinary // A mass wake-up is measured by its effect on the other contracts.
	}
	return Result{
		Version: resultVersion, Passed: trial.Passed && latency.Count > 0 && latency.P99 <= trace.NewTime(b.MaxP99), CheckPassed: trial.Passed,
		Rate: workload.Rate, SettledRate: trial.Steady.SettledRate, P50: latency.P50, P99: latency.P99,
		CPUPerContract: trial.CPU.Cluster, PeakMemoryBytes: trial.Memory.PeakBytes,
		GroupCount: b.environment.GetGroupCount(), SuspendedCount: b.Workload.Suspended, DurationSeconds: workload.Duration.Seconds(),
		AttestedByAllPercent: trial.AttestedByAllPercent, StealSeconds: trial.StealSeconds,
		ReadP50: trial.Latency.Read.P50, ReadP99: trial.Latency.Read.P99, PlayerCPUPerContract: trial.CPU.Player, FeedCPUPerContract: trial.CPU.Feed,
		DiskBytes: trial.DiskBytes, BytesPerSuspended: b.bytesPerSuspended, PlayerCount: trial.PlayerCount, MaxSendDelay: trial.MaxSendDelay,
	}
}

func (b *benchmark) newRunConfig(subdirectory string) *runner.RunConfig {
	config := &runner.RunConfig{DrainTimeout: b.DrainTimeout, ProgressInterval: progressInterval, IsSummaryOnly: b.IsSummaryOnly}
	if b.OutputDirectory != "" {
		config.OutputDirectory = filepath.Join(b.OutputDirectory, subdirectory)
	}
	return config
}
