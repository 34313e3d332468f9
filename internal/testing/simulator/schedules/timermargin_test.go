package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

const (
	outageDuration = 10 * time.Second
	timerDuration  = 6 * time.Second
)

// restartAfterOutage stops group 0, and restarts one node per offset with that clock error. It returns the other nodes.
func (s *scenario) restartAfterOutage(offsets []time.Duration) (stopped []*simulator.Node) {
	s.commitTransactions(0, 1)
	s.World.RunFor(settleTime)
	leader := s.WaitForLeader(0)
	nodes := append(s.listPeers(leader), leader)
	stopNodes(nodes...)
	s.World.RunFor(outageDuration)
	for i, offset := range offsets {
		nodes[i].SetClockOffset(offset)
	}
	restartNodes(nodes[:len(offsets)]...)
	s.commitTransactions(0, 1)
	return nodes[len(offsets):]
}

// startTimers sets a deadline, a timeout and the TTLs of two messages and two publications in group 0. The returned
// function requires that each ends between timerDuration and maxDuration later.
func (s *scenario) startTimers(maxDuration time.Duration) (requireExpiry func()) {
	startTime := s.World.Now()
	expiring, sleeping := s.newName("expiring", 0), s.newName("sleeping", 0)
	s.Start(expiring, script.ProgramName, newScript(newReceive(s.newName("never", 0))), timerDuration)
	s.Start(sleeping, script.ProgramName, newScript(script.Instruction{Kind: script.KindSelect, Duration: timerDuration}), time.Hour)
	for _, id := range []string{expiring, sleeping} {
		s.OnOutcome(id, func(*reprisev1.Transaction) {
			elapsed := s.World.Now() - startTime
			s.require(elapsed >= timerDuration && elapsed <= maxDuration, "%s ends after %v, expected %v to %v", id, elapsed, timerDuration, maxDuration)
		})
	}
	newSources := func() []script.Source {
		return []script.Source{{Key: s.newName("channel", 0)}, {IsTopic: true, Key: s.newName("topic", 0)}}
	}
	before, after := newSources(), newSources()
	for _, source := range append(before, after...) {
		message, send := newMessage(script.JobsChannel, source.Key, source.Key), s.Send
		message.TtlMs = timerDuration.Milliseconds()
		if source.IsTopic {
			message.Name, send = script.NewsTopic, s.Publish
		}
		s.WaitForResult(send(message))
	}
	// The receivers are in group 1, whose time is correct. It already has a copy of the publication that it must not receive.
	receive := func(source script.Source) (id string) {
		return s.startScript(1, script.Instruction{Kind: script.KindSelect, Sources: []script.Source{source}, Duration: settleTime})
	}
	s.requireReceipt(receive(after[1]), after[1].Key)
	return func() {
		s.World.RunFor(startTime + timerDuration - 2*settleTime - s.World.Now())
		for _, source := range before {
			s.requireReceipt(receive(source), source.Key)
		}
		s.World.RunFor(startTime + maxDuration - s.World.Now())
		for _, source := range after {
			for _, receipt := range s.requireReport(receive(source)).Receipts {
				s.require(receipt.ID != source.Key, "%s is received %v after it was sent with a TTL of %v", source.Key, maxDuration, timerDuration)
			}
		}
		s.requireOutcome(expiring, abortcode.Deadline)
		s.requireOutcome(sleeping, committed)
	}
}

// Three or four restarted nodes cannot tell slow clocks from fast ones. Timers must be exact in both cases.
func TestTimersSetAfterOutageAreExact(t *testing.T) {
	const slow, fast = -4 * time.Second, 5 * time.Hour
	for _, offsets := range [][]time.Duration{
		{slow, 0, 0}, {slow, slow, 0}, {slow, 2 * slow, 0}, {slow, slow, 0, 0}, {slow, 0, fast}, {-fast, slow, 0},
		{0, 0, fast}, {0, fast, fast}, {0, fast, 2 * fast}, {0, 0, fast, fast}, {-fast, 0, fast},
	} {
		for _, event := range []string{"no other event", "other nodes return", "clocks are corrected", "leader changes"} {
			runSchedule(t, fmt.Sprint(offsets, " ", event), simulator.Options{GroupCount: 2}, func(s *scenario) {
				stopped := s.restartAfterOutage(offsets)
				maxDuration := timerDuration + 500*time.Millisecond
				if event == "leader changes" {
					// The successor waits 2 s for clocks that agree, and that time does not count.
					maxDuration += 2500 * time.Millisecond
				}
				requireExpiry := s.startTimers(maxDuration)
				s.World.RunFor(time.Second)
				switch leader := s.WaitForLeader(0); event {
				case "other nodes return":
					restartNodes(stopped...)
				case "clocks are corrected":
					for _, node := range s.ListNodes() {
						node.SetClockOffset(0)
					}
				case "leader changes":
					leader.Call(leader.GetReplica().StepDown)
				}
				requireExpiry()
			})
		}
	}
}

// A node that kept running tells a restarted leader the time, so that fast clocks add no margin.
func TestSurvivorConfirmsTime(t *testing.T) {
	runSchedule(t, "two fast clocks", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 1)
		s.World.RunFor(time.Second)
		leader := s.WaitForLeader(0)
		survivors := s.listPeers(leader)[:2]
		stopNodes(append(s.listPeers(leader)[2:], leader)...)
		s.World.RunFor(outageDuration)
		for _, node := range survivors {
			node.SetClockOffset(5 * time.Hour)
			node.Call(node.GetReplica().StepDown)
		}
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
			s.require(entry.LatestTime == 0, "an entry has a margin of %d µs, expected none", entry.LatestTime-entry.Time)
		}
		restartNodes(leader)
		s.commitTransactions(0, 1)
		s.require(s.FindLeader(0) == leader, "the restarted node does not lead")
	})
}
