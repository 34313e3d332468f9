package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The roles of the groups in a move, apart from group 0.
const (
	sourceGroup = 1 + iota
	targetGroup
	unrelatedGroup
)

// beginMove asks for the shards of keys to move to target.
func (s *scenario) beginMove(target int, keys ...string) {
	s.MoveShards(func(shard, owner int) int {
		if slices.ContainsFunc(keys, func(key string) bool { return keyspace.GetTransactionShard(key) == shard }) {
			return target
		}
		return owner
	}, nil, nil)
}

func (s *scenario) waitForMove(target int, keys ...string) {
	s.WaitUntil("the shards have moved", func() bool {
		return !slices.ContainsFunc(keys, func(key string) bool { return s.Checker.GetState(target).GetShardMap().GetHome(key) != target })
	})
}

func (s *scenario) getMovePhase(group int) enginepb.MovePhase {
	return s.Checker.GetState(group).GetHandover().GetProgress().GetPhase()
}

// One shard has a balance with a reservation, a lock with a waiter, a message, a subscription, an open transaction and a used ID.
func TestGroupFailsInEachPhaseOfMove(t *testing.T) {
	// The loss of a majority aborts the move, and that of a leader only delays it.
	for _, fault := range []struct {
		phase         enginepb.MovePhase
		losesMajority bool
	}{
		{enginepb.MovePhase_MOVE_PHASE_DRAINING, false}, {enginepb.MovePhase_MOVE_PHASE_FROZEN, true},
		{enginepb.MovePhase_MOVE_PHASE_EXPORTED, false}, {enginepb.MovePhase_MOVE_PHASE_EXPORTED, true},
	} {
		for failedGroup := range unrelatedGroup + 1 {
			runSchedule(t, fmt.Sprintf("%+v group %d", fault, failedGroup), simulator.Options{GroupCount: unrelatedGroup + 1}, func(s *scenario) {
				key, payee := s.createAccount(sourceGroup, 100), s.createAccount(unrelatedGroup, 1)
				update := newLock(script.KindUpdate, key, time.Hour)
				holder := s.startSuspended(unrelatedGroup, newTransfer(key, payee, 60), update, newReceive(payee), newSubscription(key))
				waiter := s.startSuspended(0, update, newReceive(key))
				moved := s.startSuspended(sourceGroup, newReceive(payee), newSubscription(key), newTransfer(key, payee, 30))
				s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, "buffered")))

				s.beginMove(targetGroup, key, moved)
				s.runUntil("the group has reached the phase", func() bool { return s.getMovePhase(failedGroup) >= fault.phase })
				stopped := s.failGroup(failedGroup, fault.losesMajority)
				s.Publish(newMessage(script.NewsTopic, key, "news"))
				s.Send(newMessage(script.JobsChannel, payee, "first"))
				s.Send(newMessage(script.JobsChannel, payee, "second"))
				s.World.RunFor(2 * time.Second)
				restartNodes(stopped...)
				s.waitForMove(targetGroup, key, moved)

				s.requireLockCount(holder, 1)
				s.requireOutcome(moved, committed)
				report := s.requireReport(waiter)
				s.require(report.LockedReads[0].Writer == holder && len(report.Receipts) == 1, "%s has the report %+v", waiter, report)
				s.requireBalances([]string{key, payee}, 10, 91)
				s.require(s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, "buffered"))).Duplicate, "the ID of a message is new after the move")
				s.require(s.WaitForResult(s.Start(key, script.ProgramName, newScript(), 0)).Error != nil, "the ID %q is new after the move", key)
			})
		}
	}
}

func TestNoTransactionWaitsForGroup0AfterAMove(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2, AddedGroupCount: 1}, func(s *scenario) {
		payer, payee := s.createAccount(sourceGroup, 100), s.createAccount(sourceGroup, 1)
		s.beginMove(targetGroup, payer)
		s.waitForMove(targetGroup, payer)
		stopNodes(s.GetGroup(0)...)
		stopped := s.failGroup(targetGroup, false)
		s.requireOutcome(s.startScript(sourceGroup, newTransfer(payer, payee, 60)), committed)
		restartNodes(stopped...)
	})
}

func TestDeadlineOfAFrozenTransactionFollowsTheMove(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		payer, id := s.createAccount(sourceGroup, 100), s.newName("transaction", 0)
		s.WaitForResult(s.Start(id, script.ProgramName, newScript(newTransfer(payer, "", 100), newReceive("never")), 2*time.Second))
		s.beginMove(targetGroup, payer)
		s.runUntil("the home has voted", func() bool { return s.getMovePhase(0) == enginepb.MovePhase_MOVE_PHASE_EXPORTED })
		stopped := s.failGroup(sourceGroup, true)
		s.World.RunFor(3 * time.Second)
		restartNodes(stopped...)
		s.requireOutcome(id, abortcode.Deadline)
		s.waitForMove(targetGroup, payer)
		s.requireOutcome(s.startScript(0, newTransfer(payer, "", 100)), committed)
	})
}

func TestShardsMoveBackAndForthWithTheirHistory(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		key := s.createAccount(0, 100)
		for round, target := range []int{1, 0, 1, 2, 0, 1} {
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, fmt.Sprint(round))))
			s.beginMove(target, key)
			s.waitForMove(target, key)
			for earlier := range round + 1 {
				result := s.WaitForResult(s.Send(newMessage(script.JobsChannel, key, fmt.Sprint(earlier))))
				s.require(result.Duplicate, "message %d is new in group %d after move %d", earlier, target, round)
			}
		}
	})
}

// The messages and the transactions arrive so often that one is in admission or in the log in each phase.
func TestWritesDuringAMoveTakeEffectOnce(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		payer, payee := s.createAccount(sourceGroup, 1000), s.createAccount(0, 1)
		s.beginMove(targetGroup, payer)
		var ids []string
		for s.Checker.GetState(targetGroup).GetShardMap().GetHome(payer) != targetGroup {
			ids = append(ids, s.startScript(0, newTransfer(payer, payee, 1)))
			s.Send(newMessage(script.JobsChannel, payer, ids[len(ids)-1]))
			s.require(len(ids) < 1000, "the shard has not moved")
			s.World.RunFor(2 * time.Millisecond)
		}
		for _, id := range ids {
			s.requireOutcome(id, committed)
		}
		s.World.RunFor(settleTime)
		for _, id := range ids {
			s.require(s.WaitForResult(s.Send(newMessage(script.JobsChannel, payer, id))).Duplicate, "message %q is new after the move", id)
		}
		s.requireBalances([]string{payer, payee}, int64(1000-len(ids)), int64(1+len(ids)))
	})
}

func TestMoveAwaitsARequestWithEffects(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		s.FetchFaults.ReplyDelay = 2 * time.Second
		id := s.startSuspended(sourceGroup, newPayment(script.OneShotEndpoint, 0), newReceive("resume"))
		s.beginMove(targetGroup, id)
		s.World.RunFor(time.Second)
		s.require(s.findOpen(sourceGroup, id) != nil, "%s has moved while its request was in flight", id)
		s.waitForMove(targetGroup, id)
		s.requireResumption(id)
	})
}

// The leader of the source has proposed a message before it applies the entry that freezes the shard.
func TestMessageThatAMoveMakesVoidIsNotAcknowledged(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		key := s.newName("key", sourceGroup)
		timing := simulation.DefaultTiming
		timing.MaxPostDelay = 3 * time.Millisecond
		s.World.SetTiming(timing)
		for round := 0; s.Checker.GetEventCount("write voided by a move") == 0; round++ {
			s.require(round < 40, "no move has made a message void")
			source, target := sourceGroup+round%2, targetGroup-round%2
			s.beginMove(target, key)
			s.runUntil("the source drains", func() bool { return s.getMovePhase(source) >= enginepb.MovePhase_MOVE_PHASE_DRAINING })
			for s.getMovePhase(source) == enginepb.MovePhase_MOVE_PHASE_DRAINING {
				s.Send(newMessage(script.JobsChannel, key, s.newName("message", 0)))
				s.World.RunFor(time.Millisecond)
			}
			s.waitForMove(target, key)
		}
	})
}

// Starts with another input arrive in each phase.
func TestConflictingStartDuringAMoveIsNoDuplicate(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 3}, func(s *scenario) {
		id := s.startSuspended(sourceGroup, newReceive("resume"))
		var writes []*simulator.Write
		for round := range 4 {
			target := targetGroup - round%2
			s.beginMove(target, id)
			for s.Checker.GetState(target).GetShardMap().GetHome(id) != target {
				writes = append(writes, s.Start(id, script.ProgramName, newScript(), 0))
				s.require(len(writes) < 5000, "the shard has not moved")
				s.World.RunFor(2 * time.Millisecond)
			}
		}
		for _, write := range writes {
			result := s.WaitForResult(write)
			s.require(result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_CONFLICT, "a start with another input has the result {%v}", result)
		}
		s.requireResumption(id)
	})
}
