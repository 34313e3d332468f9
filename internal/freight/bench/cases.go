package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/gendry-freight/reprise/internal/freight/burst"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
)

// The sizes of the cases at scale 1. docs/freight.md lists the cases.
const (
	faultAt            = 3 * trace.Second
	partitionDuration  = 15 * trace.Second
	feedOutageDuration = 10 * trace.Second
	powerCutDuration   = 2 * trace.Second
	followerDowntime   = 10 * trace.Second
	overloadDuration   = 30 * trace.Second
	overloadFactor     = 2.5
	burstAt            = 10 * trace.Second
	burstSize          = 80_000
	slowStepCount      = 400
	// observationDuration is the load that follows the expected end of a disturbance.
	observationDuration = 8 * trace.Second
	maxRecoveryDuration = 90 * trace.Second
)

// The limits of the figures.
const (
	recoveryFactor        = 1.5
	recoveryAllowance     = 3 * trace.Second
	maxOthersP99          = 250 * trace.Millisecond
	maxCatchUpP99         = 150 * trace.Millisecond
	maxWakeOthersP99      = 150 * trace.Millisecond
	maxCommitGap          = 500 * trace.Millisecond
	maxRestartDuration    = 5 * trace.Second
	maxCatchUpDuration    = 30 * trace.Second
	maxWakeDuration       = 3 * trace.Second
	minGoodputPercent     = 90
	maxFeedRequestPercent = 5
)

// benchmarkCase is a disturbance of the standard profile.
type benchmarkCase struct {
	// plan completes the workload of a run, and returns the function that adds the figures of its trial.
	plan          func(*caseRun) measureFunc
	needsCapacity bool
	usesJSON      bool
	// leavesFault means that the next case needs a new cluster.
	leavesFault bool
	// groupCount, unless 0, replaces the default number of groups.
	groupCount    int
	feedArguments []string
}

type measureFunc func(*summary.Summary, summary.Timeline)

var cases = map[string]benchmarkCase{
	"capacity":      {needsCapacity: true},
	"capacity-json": {needsCapacity: true, usesJSON: true},
	"partition":     {plan: planPartition, needsCapacity: true},
	"feed-outage":   {plan: planFeedOutage, needsCapacity: true},
	"feed-429":      {plan: planFeedOutage, needsCapacity: true, feedArguments: []string{"--error-status=429"}},
	"restart":       {plan: planRestart, needsCapacity: true},
	"leader-death":  {plan: planLeaderDeath, leavesFault: true},
	"followers":     {plan: planReturningFollowers, groupCount: 1},
	"overload":      {plan: planOverload, needsCapacity: true},
	"overload-json": {plan: planOverload, needsCapacity: true, usesJSON: true},
	"resize":        {plan: planResize},
	"wake":          {plan: planWakeUp},
	"deadlines":     {plan: planDeadlines},
	"sleeps":        newBurstCase(burst.Sleeps, burstSize),
	"lock-grants":   newBurstCase(burst.LockGrants, burstSize),
	"publications":  newBurstCase(burst.Publications, burstSize),
	"child-starts":  newBurstCase(burst.ChildStarts, burstSize),
	"slow-program":  newBurstCase(burst.SlowSteps, slowStepCount),
}

// ListCases returns the values of Config.Case.
func ListCases() []string { return slices.Sorted(maps.Keys(cases)) }

// GetCaseGroupCount returns the number of groups for which the named case is defined, or 0 for any.
func GetCaseGroupCount(name string) int { return cases[name].groupCount }

func planPartition(r *caseRun) measureFunc {
	endAt := faultAt + r.scaleTime(partitionDuration)
	r.addFault(faultAt, trace.Fault{Action: trace.ActionPartition, Sizes: []int{2, 2, 1}})
	r.addFault(endAt, trace.Fault{Action: trace.ActionRecover})
	r.allowRecovery(endAt)
	return func(_ *summary.Summary, timeline summary.Timeline) {
		recoveredAt := r.addRecovery(timeline, endAt)
		r.addUnaffected(timeline, recoveredAt)
	}
}

func planFeedOutage(r *caseRun) measureFunc {
	endAt := faultAt + r.scaleTime(feedOutageDuration)
	r.workload.Events = append(r.workload.Events,
		trace.Event{Operation: trace.OperationFeed, At: faultAt, Feed: &trace.FeedChange{ErrorPercent: new(100.0)}},
		trace.Event{Operation: trace.OperationFeed, At: endAt, Feed: &trace.FeedChange{ErrorPercent: new(0.0)}})
	r.allowRecovery(endAt)
	return func(_ *summary.Summary, timeline summary.Timeline) {
		r.addRecovery(timeline, endAt)
		requestRate := float64(timeline.Result.FailedFeedRequestCount) / (endAt - faultAt).ToDuration().Seconds()
		percent := 100 * requestRate / float64(r.workload.Rate)
		r.addNumber("feed_request_percent", percent, percent <= maxFeedRequestPercent)
	}
}

func planRestart(r *caseRun) measureFunc {
	const endAt = faultAt + powerCutDuration
	for group := range r.groupCount {
		r.addFault(faultAt, trace.Fault{Action: trace.ActionKill, Group: group, Leader: true, Followers: platform.GroupSize - 1})
	}
	r.addFault(endAt, trace.Fault{Action: trace.ActionRecover})
	r.allowRecovery(endAt + maxRestartDuration)
	return func(_ *summary.Summary, timeline summary.Timeline) {
		r.addRecovery(timeline, endAt)
		r.addTime("all_groups_commit_ms", subtractTime(slices.Max(timeline.FindFirstCommits(endAt, r.groupCount)), endAt), maxRestartDuration)
	}
}

func planLeaderDeath(r *caseRun) measureFunc {
	r.addFault(faultAt, trace.Fault{Action: trace.ActionKill, Leader: true})
	r.setDuration(faultAt + observationDuration)
	return func(trial *summary.Summary, timeline summary.Timeline) {
		gap := slices.Max(trial.LongestCommitGaps)
		r.addTime("commit_gap_ms", gap, maxCommitGap)
		r.addUnaffected(timeline, timeline.FindRecovery(faultAt+gap, r.maxP99))
	}
}

func planReturningFollowers(r *caseRun) measureFunc {
	returnAt := faultAt + r.scaleTime(followerDowntime)
	r.addFault(faultAt, trace.Fault{Action: trace.ActionKill, Followers: 1})
	r.addFault(faultAt, trace.Fault{Action: trace.ActionKill, Followers: 1, Erase: true})
	r.addFault(returnAt, trace.Fault{Action: trace.ActionRecover})
	r.setDuration(returnAt + r.scaleTime(maxCatchUpDuration) + observationDuration)
	return func(trial *summary.Summary, timeline summary.Timeline) {
		var duration trace.Time
		for _, restart := range trial.Restarts {
			duration = max(duration, restart.CatchUp)
		}
		r.addTime("followers_vote_ms", duration, maxCatchUpDuration)
		r.addP99("catch_up_p99_ms", timeline.MeasureSettlements(returnAt, returnAt+max(duration, trace.Second)), maxCatchUpP99)
	}
}

// planOverload divides all contracts by the time until they are done, so that deferring starts gains no goodput.
func planOverload(r *caseRun) measureFunc {
	r.workload.Rate = int(overloadFactor * float64(r.Capacity))
	r.setDuration(r.scaleTime(overloadDuration))
	return func(trial *summary.Summary, timeline summary.Timeline) {
		contractCount := trial.ContractCount - timeline.Index.InheritedCount
		goodput := float64(contractCount) * float64(trace.Second) / float64(timeline.FindCompletion())
		percent := 100 * goodput / float64(r.Capacity)
		r.addNumber("goodput_per_second", goodput, true)
		r.addNumber("goodput_percent", percent, percent >= minGoodputPercent)
		r.addTime("start_max_ms", trial.Latency.Start.Max, trace.Never)
	}
}

func planWakeUp(r *caseRun) measureFunc {
	r.workload.WakeCount = max(r.scaleCount(burstSize), summary.MinBurstSize)
	return planContractBurst(r, maxWakeDuration, maxWakeOthersP99)
}

func planDeadlines(r *caseRun) measureFunc {
	r.workload.ExpiryCount = max(r.scaleCount(burstSize), summary.MinBurstSize)
	return planContractBurst(r, trace.Never, maxOthersP99)
}

func planContractBurst(r *caseRun, maxDuration, maxP99 trace.Time) measureFunc {
	r.workload.BurstAt = faultAt.ToDuration()
	r.setDuration(faultAt + observationDuration)
	return func(trial *summary.Summary, _ summary.Timeline) {
		largest := slices.MaxFunc(trial.Bursts, func(a, b summary.Burst) int { return a.ContractCount - b.ContractCount })
		r.addTime("burst_ms", largest.Duration, maxDuration)
		r.addP99("others_p99_ms", largest.Others, maxP99)
	}
}

func newBurstCase(kind burst.Kind, transactionCount int) benchmarkCase {
	return benchmarkCase{plan: func(r *caseRun) measureFunc {
		releaseAt, endAt := max(r.scaleTime(burstAt), faultAt), trace.Never
		r.setDuration(releaseAt + observationDuration)
		r.sideLoad = func(ctx context.Context, clock trace.Clock) error {
			ctx, cancel := context.WithTimeout(ctx, (releaseAt + maxRecoveryDuration).ToDuration())
			defer cancel()
			err := burst.Burst{
				Kind: kind, Prefix: fmt.Sprintf("%sburst-%d-", r.workload.Prefix, r.trialNumber), TransactionCount: r.scaleCount(transactionCount),
				ReleaseTime: clock.Origin.Add(releaseAt.ToDuration()),
			}.Run(ctx, r.cluster)
			endAt = clock.GetTime()
			return err
		}
		return func(_ *summary.Summary, timeline summary.Timeline) {
			r.addTime("burst_ms", endAt-releaseAt, trace.Never)
			r.addP99("others_p99_ms", timeline.MeasureSettlements(releaseAt, max(endAt, releaseAt+trace.Second)), maxOthersP99)
		}
	}}
}

// getIdealRecovery returns backlog, a number of contracts, divided by the spare capacity.
func (r *caseRun) getIdealRecovery(backlog float64) trace.Time {
	if r.Capacity <= r.workload.Rate {
		return trace.Never
	}
	return trace.Time(math.Round(backlog*1000/float64(r.Capacity-r.workload.Rate))) * trace.Millisecond
}

// allowRecovery continues the load for twice the ideal recovery from an outage between faultAt and endAt.
func (r *caseRun) allowRecovery(endAt trace.Time) {
	ideal := r.getIdealRecovery(float64(r.workload.Rate) * (endAt - faultAt).ToDuration().Seconds())
	r.setDuration(endAt + min(2*ideal, r.scaleTime(maxRecoveryDuration)) + observationDuration)
}

// addRecovery adds the figures of the recovery from an outage that ended at endAt, and returns the recovery's end.
func (r *caseRun) addRecovery(timeline summary.Timeline, endAt trace.Time) trace.Time {
	backlog, drainedAt := timeline.MeasureBacklog(endAt)
	recoveredAt, ideal := timeline.FindRecovery(drainedAt, r.maxP99), r.getIdealRecovery(float64(backlog))
	var limit trace.Time // Without spare capacity, no recovery meets the limit.
	if ideal != trace.Never {
		limit = trace.Time(recoveryFactor*float64(ideal)) + recoveryAllowance
	}
	r.addNumber("backlog", float64(backlog), true)
	r.addTime("backlog_drained_ms", subtractTime(drainedAt, endAt), trace.Never)
	r.addTime("ideal_recovery_ms", ideal, trace.Never)
	r.addTime("recovery_ms", subtractTime(recoveredAt, endAt), limit)
	return recoveredAt
}

func (r *caseRun) addUnaffected(timeline summary.Timeline, endAt trace.Time) {
	if r.groupCount > 1 {
		r.addP99("unaffected_p99_ms", timeline.MeasureUnaffected(faultAt, endAt), maxOthersP99)
	}
}

func subtractTime(at, origin trace.Time) trace.Time {
	if at == trace.Never {
		return trace.Never
	}
	return at - origin
}
