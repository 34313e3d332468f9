package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/cluster"
	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/workload"
)

const (
	// faultDuration exceeds every failover limit, and is shorter than the timeout of a raw call.
	faultDuration   = 3500 * time.Millisecond
	recoveryTimeout = time.Minute
	// deliveryMargin is the time after an injection during which a node may still act on earlier messages,
	// or have threads that a stop signal has not reached.
	deliveryMargin = 50 * time.Millisecond
)

// injector runs scenarios on a local cluster and records their faults.
type injector struct {
	cluster  *cluster.Cluster
	workload *workload.Workload
	writer   *record.Writer
	feed     *feed.Feed
	// directory receives the backups, and programPath is the executable of the first deployment.
	directory, programPath string
	output                 io.Writer
	random                 *rand.Rand

	// name and group are those of the current scenario, and err collects its errors.
	name  string
	group int
	err   error
	// optionalClaims are the claims whose scenario was skipped.
	optionalClaims []string
	backups        []workload.Backup
}

// runScenarios runs each scenario on the next group in turn, and lets the cluster recover after each.
// It stops early if the cluster does not recover.
func (j *injector) runScenarios(ctx context.Context, scenarios []scenario) error {
	for index, scenario := range scenarios {
		j.name, j.group, j.err = scenario.name, index%len(j.cluster.Groups), nil
		time.Sleep(time.Second)
		fmt.Fprintf(j.output, "%v %d/%d %s\n", record.GetTime(), index+1, len(scenarios), scenario.name)
		scenario.run(j)
		j.applyToNodes(j.cluster.GetNodes(), (*cluster.Node).CheckRunning, (*cluster.Node).Start)
		if err := errors.Join(ctx.Err(), j.waitForRecovery(ctx)); err != nil {
			return fmt.Errorf("scenario %s: %w", scenario.name, err)
		}
	}
	return nil
}

// waitForRecovery records whether the cluster has recovered, and the errors of the scenario so far.
func (j *injector) waitForRecovery(ctx context.Context) error {
	began := record.GetTime()
	err := recordRecovery(ctx, j.workload, j.writer, j.name, j.err)
	j.err = nil
	j.writer.Append(record.Event{Fault: &record.Fault{
		Name: "recovery after " + j.name, Kind: record.Other, Group: j.group, Began: began, From: began, To: record.GetTime(),
	}})
	return err
}

func recordRecovery(ctx context.Context, load *workload.Workload, writer *record.Writer, name string, scenarioErr error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err := load.WaitForRecovery(ctx)
	recovery := &record.Recovery{Scenario: name, Finished: record.GetTime()}
	if joined := errors.Join(scenarioErr, err); joined != nil {
		recovery.Error = joined.Error()
	}
	writer.Append(record.Event{Recovery: recovery})
	return err
}

// action is an operation on a node.
type action = func(*cluster.Node) error

// applyToNodes applies each action to all nodes before the next action.
func (j *injector) applyToNodes(nodes []*cluster.Node, actions ...action) {
	for _, action := range actions {
		for _, node := range nodes {
			j.err = errors.Join(j.err, action(node))
		}
	}
}

// applyToSlots is applyToNodes for slots of the current group.
func (j *injector) applyToSlots(slots []int, actions ...action) {
	var nodes []*cluster.Node
	for _, slot := range slots {
		nodes = append(nodes, j.cluster.Groups[j.group][slot])
	}
	j.applyToNodes(nodes, actions...)
}

// getSlots returns the current group's leader, followed by its followers in random order.
func (j *injector) getSlots() []int {
	slots := j.random.Perm(record.GroupSize)
	leaderIndex := slices.Index(slots, j.workload.GetLeaderSlot(j.group))
	slots[0], slots[leaderIndex] = slots[leaderIndex], slots[0]
	return slots
}

// recordFault runs inject and then hold, and records that the fault was in effect during hold.
func (j *injector) recordFault(kind record.FaultKind, slots []int, inject, hold func()) {
	fault := &record.Fault{Name: j.name, Kind: kind, Group: j.group, Slots: slices.Clone(slots), Began: record.GetTime()}
	inject()
	fault.From = record.GetTime().Add(deliveryMargin)
	hold()
	fault.To = record.GetTime()
	j.writer.Append(record.Event{Fault: fault})
}

func sleepFor(duration time.Duration) func() { return func() { time.Sleep(duration) } }

// crashNodes kills slots, waits for duration, applies changes to them and starts them again.
func (j *injector) crashNodes(slots []int, duration time.Duration, changes ...action) {
	j.recordFault(record.Crash, slots, func() { j.applyToSlots(slots, kill) }, sleepFor(duration))
	j.applyToSlots(slots, append(changes, start)...)
}

func (j *injector) pauseNodes(slots []int) {
	j.recordFault(record.Silence, slots, func() { j.applyToSlots(slots, (*cluster.Node).Pause) }, sleepFor(faultDuration))
	j.applyToSlots(slots, (*cluster.Node).Resume)
}

// cutLinks blocks, for faultDuration, the traffic between each pair of slots for which isCut is true. It
// records the fault as kind for slots.
func (j *injector) cutLinks(kind record.FaultKind, slots []int, isCut func(a, b int) bool) {
	j.recordFault(kind, slots, func() {
		j.applyToSlots(allSlots, func(node *cluster.Node) error {
			return node.BlockSlots(slices.DeleteFunc(slices.Clone(allSlots), func(peer int) bool {
				return peer == node.Slot || !isCut(node.Slot, peer) && !isCut(peer, node.Slot)
			}))
		})
	}, sleepFor(faultDuration))
	j.applyToSlots(allSlots, func(node *cluster.Node) error { return node.BlockSlots(nil) })
}

// isolateMinority separates one or two slots from the others. Clients still reach all nodes.
func (j *injector) isolateMinority(minority []int) {
	j.cutLinks(record.Silence, minority, func(a, b int) bool { return slices.Contains(minority, a) != slices.Contains(minority, b) })
}

var (
	allSlots = []int{0, 1, 2, 3, 4}
	kill     = (*cluster.Node).Kill
	start    = (*cluster.Node).Start
	erase    = (*cluster.Node).EraseDisk
	restore  = (*cluster.Node).RestoreDisk
	reboot   = (*cluster.Node).SimulateReboot
)
