package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// actionTerminate sends SIGTERM and waits for the exit. It occurs in no trace.
	actionTerminate trace.Action = "terminate"
	// maxAffectedNodes is the number of nodes whose loss a group tolerates.
	maxAffectedNodes = platform.GroupSize / 2
	// The duration of a random fault ranges from below the election timeout to several times that.
	minFaultDuration = 500 * trace.Millisecond
	maxFaultDuration = 10 * trace.Second
	// electionTimeout limits the wait for a leader before a random fault.
	electionTimeout = 10 * trace.Second
	// recoveryTimeout limits the time that a group may need to catch up after a fault.
	recoveryTimeout = 10 * time.Minute
)

// faultKinds are drawn without replacement, so every len(faultKinds) faults include each kind.
var faultKinds = []trace.Fault{
	{Action: trace.ActionKill}, {Action: trace.ActionKill, Erase: true}, {Action: actionTerminate},
	{Action: trace.ActionPause}, {Action: trace.ActionPartition},
}

// RandomSchedule describes an endless sequence of faults. Equal values give equal sequences.
//
// A fault affects at most maxAffectedNodes nodes of one group, and the next one waits until they vote and
// have all history again. So the times depend on the cluster, but no fault exceeds what a group tolerates.
type RandomSchedule struct {
	Seed       uint64
	GroupCount int
	// RestartableGroupCount is the number of groups, from 0 on, whose processes may be ended.
	RestartableGroupCount int
	// MeanGap is the mean time from the end of a recovery to the next fault.
	MeanGap time.Duration
	// WaitUntilCaughtUp is the method of localcluster.Cluster.
	WaitUntilCaughtUp func(ctx context.Context, id platform.NodeID, needsHistory bool) error
}

// AppliedFault describes a fault from which its group has recovered.
type AppliedFault struct {
	At          trace.Time `json:"at_ms"`
	Description string     `json:"description"`
	Duration    trace.Time `json:"duration_ms"`
	// CatchUp is the time from the end of the fault until every node of the group voted and had all history.
	CatchUp trace.Time `json:"catch_up_ms"`
}

type plannedFault struct {
	trace.Fault
	gap, duration trace.Time
}

// listFaults is an iterator over the schedule's faults.
func (s *RandomSchedule) listFaults(yield func(plannedFault) bool) {
	random := rand.New(rand.NewPCG(s.Seed, 1))
	for {
		for _, kind := range random.Perm(len(faultKinds)) {
			if !yield(s.drawFault(random, faultKinds[kind])) {
				return
			}
		}
	}
}

func (s *RandomSchedule) drawFault(random *rand.Rand, fault trace.Fault) plannedFault {
	nodeCount, includesLeader := 1+random.IntN(maxAffectedNodes), random.IntN(2) == 0
	fault.Group = random.IntN(s.GroupCount)
	if fault.Action == trace.ActionKill || fault.Action == actionTerminate {
		fault.Group = random.IntN(s.RestartableGroupCount)
	}
	switch {
	case fault.Action == trace.ActionPartition:
		// The leader is on the first side.
		fault.Sizes = []int{nodeCount, platform.GroupSize - nodeCount}
		if !includesLeader {
			slices.Reverse(fault.Sizes)
		}
	case includesLeader:
		fault.Leader, fault.Followers = true, nodeCount-1
	default:
		fault.Followers = nodeCount
	}
	return plannedFault{
		Fault:    fault,
		gap:      trace.Time((0.5 + random.Float64()) * float64(trace.NewTime(s.MeanGap))),
		duration: minFaultDuration + trace.Time(random.Int64N(int64(maxFaultDuration-minFaultDuration))),
	}
}

// ApplyRandomFaults applies the faults of schedule that start before endAt. It returns those from which the
// cluster has recovered, also with an error.
func (i *Injector) ApplyRandomFaults(ctx context.Context, schedule RandomSchedule, endAt trace.Time) (applied []AppliedFault, err error) {
	for fault := range schedule.listFaults {
		at := i.Clock.GetTime() + fault.gap
		if at >= endAt || !i.Clock.SleepUntil(ctx, at) {
			break
		}
		description, erasedNodes, err := i.applyFault(ctx, &fault.Fault, at+electionTimeout)
		if err == nil {
			i.Report(description)
			err = applyToNodes(erasedNodes, i.Cluster.Erase)
		}
		if err != nil {
			return applied, fmt.Errorf("fault %q in group %d failed: %w", fault.Action, fault.Group, err)
		}
		if !i.Clock.SleepUntil(ctx, at+fault.duration) {
			break
		}
		endedAt := i.Clock.GetTime()
		if err := i.recoverGroup(ctx, &schedule, fault.Group); err != nil {
			return applied, fmt.Errorf("recover from the fault %q: %w", description, err)
		}
		catchUp := i.Clock.GetTime() - endedAt
		applied = append(applied, AppliedFault{at, description, endedAt - at, catchUp})
		i.Report(fmt.Sprintf("group %d caught up in %.1f s", fault.Group, catchUp.ToDuration().Seconds()))
	}
	return applied, context.Cause(ctx)
}

func (i *Injector) recoverGroup(ctx context.Context, schedule *RandomSchedule, group int) error {
	if err := i.Cluster.Recover(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("the limit is %v", recoveryTimeout))
	defer cancel()
	var waits errgroup.Group
	for slot := range platform.GroupSize {
		waits.Go(func() error { return schedule.WaitUntilCaughtUp(ctx, platform.NodeID{Group: group, Slot: slot}, true) })
	}
	return waits.Wait()
}
