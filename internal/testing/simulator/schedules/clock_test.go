package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestClockJumpsChangeNoOutcome(t *testing.T) {
	const jump, deadline, tolerance = 5 * time.Hour, 6 * time.Second, 500 * time.Millisecond
	// The first offset is the leader's, and the others are followers'.
	for _, offsets := range [][]time.Duration{{jump}, {-jump}, {jump, jump}, {-jump, -jump}, {jump, -jump}, {0, jump, jump}, {0, -jump, -jump}} {
		for _, event := range []string{"no other fault", "leader restarts", "two correct clocks stop"} {
			runSchedule(t, fmt.Sprint(offsets, " ", event), simulator.Options{}, func(s *scenario) {
				// A deadline and a TTL of an hour must not end, and a short deadline and a short TTL must.
				lasting, expiring := s.newName("lasting", 0), s.newName("expiring", 0)
				s.Start(lasting, script.ProgramName, newScript(newReceive("late")), time.Hour)
				short, long := newMessage(script.JobsChannel, "early", "short"), newMessage(script.JobsChannel, "early", "long")
				short.TtlMs, long.TtlMs = deadline.Milliseconds(), time.Hour.Milliseconds()
				s.WaitForResult(s.Send(short))
				s.WaitForResult(s.Send(long))
				s.WaitForResult(s.Start(expiring, script.ProgramName, newScript(newReceive("never")), deadline))
				startTime := s.World.Now()

				leader := s.WaitForLeader(0)
				nodes := append([]*simulator.Node{leader}, s.listPeers(leader)...)
				for i, offset := range offsets {
					nodes[i].SetClockOffset(offset)
				}
				s.World.RunFor(time.Second)
				switch event {
				case "leader restarts":
					leader.Crash()
				case "two correct clocks stop":
					stopNodes(nodes[3:]...)
				}

				s.requireOutcome(expiring, abortcode.Deadline)
				elapsed := s.World.Now() - startTime
				s.require((elapsed-deadline).Abs() <= tolerance, "a deadline of %v ends after %v", deadline, elapsed)

				// The clocks jump to the opposite error.
				for i, offset := range offsets {
					nodes[i].SetClockOffset(-offset)
				}
				s.World.RunFor(2 * time.Second)
				s.requireReceipt(s.startScript(0, newReceive("early")), "long")
				s.Send(newMessage(script.JobsChannel, "late", "proof"))
				s.requireReceipt(lasting, "proof")
			})
		}
	}
}

func TestSuccessorWithFasterClockEndsNoDeadlineEarly(t *testing.T) {
	const deadline = 3 * time.Second
	runSchedule(t, "handover", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader, id := s.WaitForLeader(0), s.newName("expiring", 0)
		for _, follower := range s.listPeers(leader) {
			follower.SetClockOffset(80 * time.Millisecond)
		}
		startTime := s.World.Now()
		s.WaitForResult(s.Start(id, script.ProgramName, newScript(newReceive("never")), deadline))
		leader.Call(leader.GetReplica().StepDown)
		s.waitForSuccessor(leader)

		s.WaitUntil("the deadline ends", func() bool {
			_, isOpen := s.Checker.GetState(0).FindTransactionNumber(id)
			return !isOpen
		})
		elapsed := s.World.Now() - startTime
		s.require(elapsed >= deadline && elapsed < deadline+200*time.Millisecond, "a deadline of %v ends after %v", deadline, elapsed)
		s.requireOutcome(id, abortcode.Deadline)
	})
}

// The log time lags only if the log does not expose the slow clock, and only up to that clock's error.
func TestSlowClockAfterOutage(t *testing.T) {
	const downtime = 10 * time.Second
	for _, offset := range []time.Duration{-3 * time.Second, -3 * time.Hour} {
		runSchedule(t, fmt.Sprint(offset), simulator.Options{}, func(s *scenario) {
			leader := s.WaitForLeader(0)
			survivors := s.listPeers(leader)[:2]
			survivors[0].SetClockOffset(offset)
			s.commitTransactions(0, 1)
			stopNodes(append(s.listPeers(leader)[2:], leader)...)
			s.World.RunFor(downtime)
			for _, node := range survivors {
				node.Call(node.GetReplica().StepDown)
			}
			restartNodes(leader)
			s.commitTransactions(0, 1)
			lag := leader.GetWallTime().Sub(time.UnixMicro(s.Checker.GetState(0).GetTime()))
			s.require(s.FindLeader(0) == leader, "the restarted node does not lead")
			s.require(lag < time.Second || (offset > -downtime && lag < time.Second-offset), "the time lags by %v", lag)
			restartNodes(s.ListNodes()...)
			s.World.RunFor(2 * time.Second)
			s.commitTransactions(0, 1)
			lag = leader.GetWallTime().Sub(time.UnixMicro(s.Checker.GetState(0).GetTime()))
			s.require(lag < time.Second, "the time lags by %v although all nodes are back", lag)
		})
	}
}
