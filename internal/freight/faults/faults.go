// Package faults applies the fault events of a trace to a local cluster on schedule.
package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// defaultMaxDelay keeps a measurement from being attributed to a fault that came at another time.
	defaultMaxDelay = trace.Second
	// leaderTimeout limits one search for a leader, which a node that is starting can hold up.
	leaderTimeout = 200 * time.Millisecond
)

// Cluster is the part of localcluster.Cluster that faults use.
type Cluster interface {
	FindLeader(ctx context.Context, group int) (platform.NodeID, error)
	GetRunningFollowers(leader platform.NodeID) []platform.NodeID
	Kill(platform.NodeID) error
	Terminate(platform.NodeID) error
	Erase(platform.NodeID) error
	Pause(platform.NodeID) error
	Partition(group int, sides [][]int) error
	Recover() error
}

// Injector applies fault events.
type Injector struct {
	Cluster Cluster
	Clock   trace.Clock
	// MaxDelay is the time within which a fault must take effect. Zero selects one second.
	MaxDelay trace.Time
	// Report is called, concurrently, with a description of each fault that took effect.
	Report func(description string)
}

// ApplyEvents applies each event at its time, and fails if one has not taken effect within MaxDelay.
// The events of one group keep their order, and a recovery is ordered with all others.
func (i *Injector) ApplyEvents(ctx context.Context, events []trace.Event) error {
	for len(events) > 0 {
		end := slices.IndexFunc(events, func(event trace.Event) bool { return event.Fault.Action == trace.ActionRecover })
		if end < 0 {
			end = len(events)
		}
		end = max(end, 1)
		eventsByGroup := map[int][]trace.Event{}
		for _, event := range events[:end] {
			eventsByGroup[event.Fault.Group] = append(eventsByGroup[event.Fault.Group], event)
		}
		tasks, taskContext := errgroup.WithContext(ctx)
		for _, groupEvents := range eventsByGroup {
			tasks.Go(func() error { return i.applyInOrder(taskContext, groupEvents) })
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
		events = events[end:]
	}
	return nil
}

func (i *Injector) applyInOrder(ctx context.Context, events []trace.Event) error {
	maxDelay := cmp.Or(i.MaxDelay, defaultMaxDelay)
	for _, event := range events {
		if !i.Clock.SleepUntil(ctx, event.At) {
			return context.Cause(ctx)
		}
		description, erasedNodes, err := i.applyFault(ctx, event.Fault, event.At+maxDelay)
		if delay := i.Clock.GetTime() - event.At; err == nil && delay > maxDelay {
			err = fmt.Errorf("it took effect after %v; the limit is %v", delay, maxDelay)
		}
		if err == nil {
			i.Report(description)
			// The nodes are down, so the time that the deletion takes is not part of the delay.
			err = applyToNodes(erasedNodes, i.Cluster.Erase)
		}
		if err != nil {
			return fmt.Errorf("fault %q at %v failed: %w", event.Fault.Action, event.At, err)
		}
	}
	return nil
}

func (i *Injector) applyFault(ctx context.Context, fault *trace.Fault, deadline trace.Time) (description string, erasedNodes []platform.NodeID, err error) {
	if fault.Action == trace.ActionRecover {
		return "restarted, resumed and reconnected all nodes", nil, i.Cluster.Recover()
	}
	leader := i.findLeader(ctx, fault, deadline)
	followers := i.Cluster.GetRunningFollowers(leader)
	if fault.Action == trace.ActionPartition {
		sides := listSides(fault.Sizes, leader.Slot)
		return fmt.Sprintf("partitioned group %d into the slots %v", fault.Group, sides), nil, i.Cluster.Partition(fault.Group, sides)
	}
	if fault.Leader && leader.Slot == platform.NoSlot {
		return "", nil, fmt.Errorf("group %d has no leader", fault.Group)
	}
	if len(followers) < fault.Followers {
		return "", nil, fmt.Errorf("followers is %d, but group %d has %d running followers", fault.Followers, fault.Group, len(followers))
	}
	targets := followers[:fault.Followers]
	description = fmt.Sprintf("followers %v", targets)
	if fault.Leader {
		targets = append([]platform.NodeID{leader}, targets...)
		if fault.Followers == 0 {
			description = fmt.Sprintf("leader %v", leader)
		} else {
			description = fmt.Sprintf("leader %v and %s", leader, description)
		}
	}
	if fault.Action == actionTerminate {
		return "terminated " + description, nil, applyToNodes(targets, i.Cluster.Terminate)
	}
	// A kill also pauses first, so that no target runs on while the others exit.
	if err := applyToNodes(targets, i.Cluster.Pause); err != nil || fault.Action == trace.ActionPause {
		return "paused " + description, nil, err
	}
	if fault.Erase {
		description, erasedNodes = "and erased "+description, targets
	}
	return "killed " + description, erasedNodes, applyToNodes(targets, i.Cluster.Kill)
}

// findLeader returns slot platform.NoSlot if the group has no leader. Only a fault that concerns the
// leader waits for an election.
func (i *Injector) findLeader(ctx context.Context, fault *trace.Fault, deadline trace.Time) platform.NodeID {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, leaderTimeout)
		leader, err := i.Cluster.FindLeader(attemptContext, fault.Group)
		cancel()
		if err == nil {
			return leader
		}
		needsLeader := fault.Leader || fault.Action == trace.ActionPartition
		if !needsLeader || ctx.Err() != nil || i.Clock.GetTime()+trace.NewTime(leaderTimeout) >= deadline {
			return platform.NodeID{Group: fault.Group, Slot: platform.NoSlot}
		}
	}
}

// listSides splits the slots into sides of the given sizes, with the leader on the first.
func listSides(sizes []int, leaderSlot int) (sides [][]int) {
	position := max(leaderSlot, 0)
	for _, size := range sizes {
		side := make([]int, size)
		for index := range side {
			side[index] = position % platform.GroupSize
			position++
		}
		sides = append(sides, side)
	}
	return sides
}

// applyToNodes calls apply concurrently, because a kill returns only when its node has exited.
func applyToNodes(nodes []platform.NodeID, apply func(platform.NodeID) error) error {
	var calls errgroup.Group
	for _, node := range nodes {
		calls.Go(func() error { return apply(node) })
	}
	return calls.Wait()
}
