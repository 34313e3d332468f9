package schedules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

func isBurstTask(_ *simulator.Node, task *programpb.Task) bool {
	return strings.HasPrefix(task.TransactionId, "burst")
}

func (s *scenario) getTransactionBacklog() int {
	return s.FindLeader(0).GetReplica().GetReport().TransactionBacklog
}

func TestLoopingProgramBlocksNoOtherAndIsWithdrawn(t *testing.T) {
	runSchedule(t, "", simulator.Options{Settings: topology.Settings{MaxBacklog: 2000}}, func(s *scenario) {
		// They exceed the capacity of the leader's queue, and the backlog at which it refuses cancellations.
		ids := s.startBurst(8500, burstSubscription)
		s.WorkerFaults.IsQueuedForever = isBurstTask
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.runUntil("all are runnable", func() bool { return !s.Checker.GetState(0).HasBacklog() })
		s.createAccount(0, 1)
		s.terminateBurst(ids)
		s.commitTransactions(0, 1)
		s.runUntil("no step is left", func() bool { return s.getTransactionBacklog() == 0 })
	})
}

func TestQueuedStartsAreRefusedAfterAPauseOrATimeout(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		runSchedule(t, fmt.Sprint("paused ", isPaused), simulator.Options{}, func(s *scenario) {
			s.WorkerFaults.IsQueuedForever = isBurstTask
			leader, start := s.FindLeader(0), newStart(s.newName("burst", 0), 0)
			s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
			s.runUntil("the start is queued", func() bool { return leader.GetReplica().GetReport().WriteBacklog == 1 })
			timeout := time.Minute
			if isPaused {
				timeout = time.Second
				s.ChangeDeployment(0, 1, reprisev1.DeploymentAction_DEPLOYMENT_ACTION_PAUSE, func(*reprisev1.Deployment) {})
				defer s.ChangeDeployment(0, 1, reprisev1.DeploymentAction_DEPLOYMENT_ACTION_RESUME, func(*reprisev1.Deployment) {})
			}
			s.World.RunFor(timeout)
			s.require(leader.GetReplica().GetReport().WriteBacklog == 0, "the start is still queued")
		})
	}
}

func TestLoopingFirstStepsOfChildrenBlockNoOtherProgram(t *testing.T) {
	runSchedule(t, "", simulator.Options{Settings: topology.Settings{MaxBacklog: 100}}, func(s *scenario) {
		var starts []script.Instruction
		for range 300 {
			starts = append(starts, script.Instruction{Kind: script.KindStart, Key: s.newName("burst", 0), Child: &script.Script{}})
		}
		var lastQueuedTime time.Duration
		s.WorkerFaults.IsQueuedForever = func(node *simulator.Node, task *programpb.Task) bool {
			if isBurstTask(node, task) {
				lastQueuedTime = s.World.Now()
			}
			return isBurstTask(node, task)
		}
		parent := s.startScript(0, starts...)
		s.World.RunFor(time.Second)
		s.createAccount(0, 1)
		s.require(s.World.Now() < 10*time.Second, "the other program has waited for the timeout of the tasks")
		s.Terminate(parent)
		s.requireOutcome(parent, abortcode.Terminated)
		s.runUntil("no task is left", func() bool { return s.World.Now()-lastQueuedTime > 5*time.Second })
	})
}

func TestDryRunOfAFaultyReleaseEnds(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids := s.startBurst(10, burstSubscription)
		s.Deploy(3)
		isReplay := func(_ *simulator.Node, task *programpb.Task) bool {
			return task.Kind == programpb.TaskKind_TASK_KIND_REPLAY
		}
		s.WorkerFaults.KillsWorker = isReplay
		// The client repeats its request, so new replays keep arriving.
		startTimes, maxAge := map[*programpb.Task]time.Duration{}, time.Duration(0)
		s.WorkerFaults.IsQueuedForever = func(node *simulator.Node, task *programpb.Task) bool {
			startTimes[task] = cmp.Or(startTimes[task], s.World.Now())
			maxAge = max(maxAge, s.World.Now()-startTimes[task])
			return isReplay(node, task) && !slices.Contains(ids[:3], task.TransactionId)
		}
		s.Migrate(0, 3, true)
		s.World.RunFor(20 * time.Second)
		s.require(maxAge > 9*time.Second && maxAge < 11*time.Second, "a replay has waited for %v, expected 10 s", maxAge)
		s.terminateBurst(ids)
	})
}

func TestTransactionHasOneStepInProgress(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		const branchCount = 40
		parallel := script.Instruction{Kind: script.KindParallel}
		for i := range branchCount {
			parallel.Branches = append(parallel.Branches, []script.Instruction{newReceive(fmt.Sprint("key-", i))})
		}
		id := s.startSuspended(0, parallel)
		recordLengths := map[int]bool{}
		s.WorkerFaults.IsQueuedForever = func(_ *simulator.Node, task *programpb.Task) bool {
			recordLengths[len(task.Record)] = true
			return task.TransactionId == id
		}
		for i := range branchCount {
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, fmt.Sprint("key-", i), "proof")))
		}
		s.require(len(recordLengths) < branchCount/4, "%d steps were queued", len(recordLengths))
		s.WorkerFaults.IsQueuedForever = nil
		s.requireOutcome(id, committed)
	})
}

func TestMachineFaultMovesLeadershipOnlyIfAnotherMachineSucceeds(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		ids, leader := s.startBurst(2, burstSubscription), s.FindLeader(0)
		term := leader.GetStatus().Term
		s.WorkerFaults.KillsWorker = isBurstTask
		s.Publish(newMessage(script.NewsTopic, burstKey, "publication"))
		for range 15 {
			s.commitTransactions(0, 1)
			s.World.RunFor(time.Second)
		}
		s.require(leader.GetStatus().Term == term && hasAlarm(leader, "burst"), "the status is {%v}", leader.GetStatus())
		s.Terminate(ids[0])
		s.requireOutcome(ids[0], abortcode.Terminated)
		s.WorkerFaults.KillsWorker = func(node *simulator.Node, task *programpb.Task) bool {
			return node == leader && isBurstTask(node, task)
		}
		s.requireOutcome(ids[1], committed)
	})
}

func TestSlowStepsBlockNoFastStepOfTheirProgram(t *testing.T) {
	for name, injectFault := range map[string]func(*simulator.WorkerFaults){
		"slow":   func(faults *simulator.WorkerFaults) { faults.IsQueuedForever = isBurstTask },
		"killed": func(faults *simulator.WorkerFaults) { faults.KillsWorker = isBurstTask },
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			id, ids := s.startSuspended(0, newReceive("key")), s.startBurst(1000, burstSubscription)
			injectFault(&s.WorkerFaults)
			s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
			s.World.RunFor(2 * time.Second)
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "proof")))
			s.Cancel(id)
			s.requireOutcome(id, committed)
			s.commitTransactions(0, 1)
			s.WorkerFaults = simulator.WorkerFaults{}
			for _, id := range ids {
				s.requireOutcome(id, committed)
			}
		})
	}
}

func TestSlowStepsAreBoundedAndRefuseStartsAtTheBacklogLimit(t *testing.T) {
	runSchedule(t, "", simulator.Options{Settings: topology.Settings{MaxBacklog: 1500}}, func(s *scenario) {
		s.WorkerFaults.KeepsBatchesWhole = true
		ids := s.startBurst(2000, burstSubscription)
		queuedIDs := map[string]bool{}
		s.WorkerFaults.IsQueuedForever = func(node *simulator.Node, task *programpb.Task) bool {
			queuedIDs[task.TransactionId] = true
			return isBurstTask(node, task)
		}
		s.WaitForResult(s.Publish(newMessage(script.NewsTopic, burstKey, "publication")))
		s.World.RunFor(2 * time.Second)
		clear(queuedIDs)
		s.World.RunFor(time.Second)
		s.require(len(queuedIDs) <= 512, "the executor has %d tasks, expected at most 512", len(queuedIDs))
		id := s.startScript(0, s.newTallyCredit(0))
		s.World.RunFor(time.Second)
		s.require(!queuedIDs[id], "the start of %s was admitted", id)
		s.terminateBurst(ids)
		s.requireOutcome(id, committed)
	})
}
