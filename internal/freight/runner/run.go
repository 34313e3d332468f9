package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/faults"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/jsonclient"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/player"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	queryTimeout = 30 * time.Second
	// startDelay gives every player time to learn the common time 0.
	startDelay = 250 * trace.Millisecond
	// baseClockTolerance covers the rounding and the drift between the clocks of processes.
	baseClockTolerance = 2 * trace.Millisecond
)

// RunConfig describes one run of one trace.
type RunConfig struct {
	Source trace.Source
	// Index comes from Options.BuildIndex.
	Index        *trace.Index
	DrainTimeout time.Duration
	// OutputDirectory comes from PrepareOutputDirectory. If it is empty, no file is written.
	OutputDirectory string
	// IsSummaryOnly omits the files of the observations.
	IsSummaryOnly bool
	// Prefix, if not empty, starts each contract ID of the trace and none of another run on the feed.
	Prefix           string
	ProgressInterval time.Duration
	// LogPrefix starts each line of progress, to tell concurrent runs apart.
	LogPrefix string
	// BeforeStart, unless nil, is called when the accounts exist. Time 0 follows its return at a fixed delay.
	BeforeStart func(context.Context)
	// MaxOutstanding is that of player.Config.
	MaxOutstanding int
	// MaxFaultDelay is faults.Injector.MaxDelay.
	MaxFaultDelay trace.Time
	// UsesJSON sends each write after time 0 as a JSON call of its own.
	UsesJSON bool
	// SideLoad, unless nil, is called at time 0. The run waits for it, and fails with its error.
	SideLoad func(context.Context, trace.Clock) error
	// OnChecked, unless nil, is called after the check of a trace that was played to its end.
	OnChecked func(*summary.Summary, summary.Timeline)

	// previousFeedLogEnd, unless 0, is the feedLogEnd of the run that this one continues.
	previousFeedLogEnd trace.Time
}

// Run is a trace that has been played.
type Run struct {
	RunConfig
	environment *Environment
	player      *player.Player
	logQuery    feed.LogQuery
	// feedEpochs has the local time at which each feed's clock was 0. logQuery has its times on the first one.
	feedEpochs []time.Time
	// feedClock is at or behind the feed's own clock.
	feedClock trace.Clock
	// feedLogEnd is set by Finish: the feed's time up to which its requests were checked.
	feedLogEnd trace.Time
	// clockUncertainty bounds the error in the offset between the feed's clock and the local one.
	clockUncertainty time.Duration
	samples          []summary.Sample
	restarts         []*summary.Restart
	attestations     attestationCounter
	// initialReports precedes time 0.
	initialReports nodeReports
	// finalBalances is set by Finish.
	finalBalances []int64
	// failure is why the trace was not played to its end.
	failure error
}

// PrepareOutputDirectory creates directory and removes the output of an earlier run from it.
func PrepareOutputDirectory(directory string) error {
	err := os.MkdirAll(directory, 0o777)
	for _, name := range []string{observation.SummaryFile, observation.OutcomesFile, observation.ReadsFile, observation.BalancesFile, observation.FeedFile} {
		if removeErr := os.Remove(filepath.Join(directory, name)); err == nil && !errors.Is(removeErr, fs.ErrNotExist) {
			err = removeErr
		}
	}
	return err
}

// RunTrace plays a trace and finishes its run.
func (e *Environment) RunTrace(ctx context.Context, config RunConfig) (*summary.Summary, error) {
	run, err := e.PlayTrace(ctx, config)
	if err != nil {
		return nil, err
	}
	return run.Finish(ctx)
}

// PlayTrace creates the accounts, plays the trace and waits for due contracts. A failure after time 0
// is not returned but reported by Finish, which still writes the observations.
func (e *Environment) PlayTrace(ctx context.Context, config RunConfig) (*Run, error) {
	if len(config.Index.Resizes) > 0 && e.cluster == nil {
		return nil, errResizeOfExternalCluster
	}
	r := &Run{RunConfig: config, environment: e, player: player.New(player.Config{
		Cluster: e.client, Source: config.Source, Index: config.Index, DrainTimeout: config.DrainTimeout, QueryTimeout: queryTimeout,
		QuoteTimeout: e.quoteTimeout, MaxOutstanding: config.MaxOutstanding,
	})}
	playContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		nodeExited, feedExited := e.getExitSignals()
		select {
		case <-nodeExited:
		case <-feedExited:
		case <-playContext.Done():
			return
		}
		stop(e.findUnexpectedExit())
	}()
	if !config.Index.IsContinuation {
		r.logProgress("creating %d accounts", len(config.Index.Balances))
	}
	if err := r.player.CreateAccounts(playContext); err != nil {
		return nil, cmp.Or(context.Cause(playContext), err)
	}

	if config.UsesJSON {
		r.player.Cluster = jsonclient.Start(playContext, e.client)
	}
	if e.cluster != nil {
		defer limitThreads(config.Index)()
	}
	var events, monitor sync.WaitGroup
	monitorContext, stopMonitor := context.WithCancel(playContext)
	defer stopMonitor()
	isStarted := false
	r.failure = r.player.Play(playContext, func(ctx context.Context) (trace.Clock, error) {
		clock, err := r.startClock(ctx)
		isStarted = err == nil
		if isStarted {
			monitor.Go(func() { r.monitorRun(monitorContext, clock) })
			if e.peers.GetShard().Index == 0 {
				monitor.Go(func() { r.attestations.pollCluster(monitorContext, e.client) })
			}
			applyFaults := func(ctx context.Context, clock trace.Clock) error {
				return r.applyFaults(ctx, clock, catchUpRecorder{e.cluster, monitorContext, &monitor, clock, r})
			}
			schedules := []func(context.Context, trace.Clock) error{r.applyFeedChanges, applyFaults, r.applyResizes}
			if config.SideLoad != nil {
				schedules = append(schedules, config.SideLoad)
			}
			for _, apply := range schedules {
				events.Go(func() {
					if err := apply(playContext, clock); err != nil {
						stop(err)
					}
				})
			}
		}
		return clock, err
	})
	if r.failure != nil {
		stop(r.failure)
	}
	events.Wait()
	stopMonitor()
	monitor.Wait()
	r.failure = context.Cause(playContext)
	if !isStarted || ctx.Err() != nil {
		return nil, r.failure
	}
	return r, nil
}

// findCommonPrefix returns the longest prefix of all contract IDs.
func findCommonPrefix(index *trace.Index) (prefix string) {
	for position := range index.Contracts.Len() {
		id := index.ContractIDs.Get(position)
		if position == 0 {
			prefix = id
		}
		for !strings.HasPrefix(id, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return strings.ToValidUTF8(prefix, "") // The last character may be incomplete.
}

func (r *Run) logProgress(format string, arguments ...any) {
	r.environment.Logf("%s%s", r.LogPrefix, fmt.Sprintf(format, arguments...))
}

// startClock agrees on time 0 with the other players, through the feed's clock.
func (r *Run) startClock(ctx context.Context) (trace.Clock, error) {
	e := r.environment
	setGarbageAllowance()
	if r.BeforeStart != nil {
		r.BeforeStart(ctx)
	}
	r.initialReports = e.requestNodeReports(ctx)
	epochs, uncertainty, err := e.estimateFeedClocks(ctx)
	if err != nil {
		return trace.Clock{}, err
	}
	epoch := epochs[0]
	readyAt, err := e.waitForShards(ctx, "created their accounts")
	r.feedEpochs, r.feedClock, r.clockUncertainty = epochs, trace.Clock{Origin: epoch.Add(uncertainty)}, uncertainty
	r.logQuery = feed.LogQuery{
		Since: cmp.Or(r.previousFeedLogEnd, readyAt), Origin: readyAt + startDelay, Shard: e.Shard, Prefix: r.Prefix,
	}
	if r.Prefix == "" && len(e.FeedAddresses) > 0 {
		r.logQuery.Prefix = findCommonPrefix(r.Index)
	}
	newContractCount := r.Index.Contracts.Len() - r.Index.InheritedCount
	r.logProgress("playing %d contracts for %.1f s", newContractCount, r.Index.EndAt.ToDuration().Seconds())
	return trace.Clock{Origin: epoch.Add(r.logQuery.Origin.ToDuration())}, err
}

func (r *Run) applyFeedChanges(ctx context.Context, clock trace.Clock) error {
	if r.environment.Shard.Index != 0 {
		return nil
	}
	for _, event := range r.Index.FeedChanges {
		// A change at time 0 is applied early, so that it covers the first request.
		if event.At > 0 && !clock.SleepUntil(ctx, event.At) {
			return context.Cause(ctx)
		}
		for _, feedClient := range r.environment.feeds {
			if err := feedClient.ChangeBehavior(ctx, *event.Feed); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Run) applyFaults(ctx context.Context, clock trace.Clock, cluster faults.Cluster) error {
	injector := faults.Injector{Cluster: cluster, Clock: clock, MaxDelay: r.MaxFaultDelay, Report: func(description string) {
		r.logProgress("%6.1f s  %s", clock.GetTime().ToDuration().Seconds(), description)
	}}
	return injector.ApplyEvents(ctx, r.Index.Faults)
}
