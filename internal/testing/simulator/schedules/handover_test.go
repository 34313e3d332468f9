package schedules

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func setStealPercent(percent uint32, nodes ...*simulator.Node) {
	for _, node := range nodes {
		node.Post(0, func() { node.GetReplica().SetStealPercent(percent) })
	}
}

func TestLeaderWithStealTimeHandsOver(t *testing.T) {
	runSchedule(t, "handover", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		term, followers := leader.GetStatus().Term, s.listPeers(leader)

		// Replicas that share a machine report the same value, but sample it up to a second apart.
		setStealPercent(0, followers...)
		s.World.RunFor(10 * time.Second)
		setStealPercent(40, leader)
		s.World.RunFor(time.Second)
		setStealPercent(40, followers...)
		s.World.RunFor(10 * time.Second)
		s.require(leader.GetStatus().Serving && leader.GetStatus().Term == term, "the leader hands over to a peer with the same steal time")

		setStealPercent(12, followers[0])
		setStealPercent(2, followers[2])
		successor := s.waitForSuccessor(leader)
		s.require(successor == followers[2], "node %v leads, expected %v, which has the least steal time", successor.ID, followers[2].ID)
		s.commitTransactions(0, 3)
	})
}

// runWithStalls stops each node that isStalling selects for 8 ms of every 16 on average, until isDone or for duration.
func (s *scenario) runWithStalls(duration time.Duration, isStalling func(*simulator.Node) bool, isDone func() bool) {
	for endTime := s.World.Now() + duration; s.World.Now() < endTime && !isDone(); {
		stalled := slices.DeleteFunc(slices.Clone(s.GetGroup(0)), func(node *simulator.Node) bool { return !isStalling(node) })
		for _, node := range stalled {
			node.Pause()
		}
		s.World.RunFor(time.Duration(s.World.Random().ExpFloat64() * float64(8*time.Millisecond)))
		for _, node := range stalled {
			node.Resume()
		}
		s.World.RunFor(time.Duration(s.World.Random().ExpFloat64() * float64(8*time.Millisecond)))
	}
}

func TestLeaderLeavesASlowProcessorQuickly(t *testing.T) {
	for name, maxDuration := range map[string]time.Duration{"steal time": time.Second, "stalls": 3 * time.Second} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			leader := s.waitForSettledLeader()
			setStealPercent(0, s.GetGroup(0)...)
			s.World.RunFor(5 * time.Second)
			if name == "steal time" {
				setStealPercent(55, leader)
			}
			startTime := s.World.Now()
			hasSuccessor := func() bool { return s.FindLeader(0) != nil && s.FindLeader(0) != leader }
			s.runWithStalls(maxDuration, func(node *simulator.Node) bool { return node == leader && name == "stalls" }, hasSuccessor)
			s.t.Logf("the handover took %v", s.World.Now()-startTime)
			s.require(hasSuccessor(), "node %v still leads after %v", leader.ID, maxDuration)
		})
	}
}

func TestLeaderWithASlowProcessorPrefersAPeerWithAFastDisk(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader := s.waitForSettledLeader()
		followers := s.listPeers(leader)
		setStealPercent(0, followers...)
		setStealPercent(5, followers[3])
		for _, follower := range followers[:3] {
			follower.SetLogDelay(15 * time.Millisecond)
		}
		s.World.RunFor(5 * time.Second)
		setStealPercent(55, leader)
		successor := s.waitForSuccessor(leader)
		s.require(successor == followers[3], "node %v leads, expected %v, which has the only fast disk", successor.ID, followers[3].ID)
	})
}

// A new leader would make the follower begin again, so a large snapshot might never arrive.
func TestLeaderWithStealTimeFinishesSendingItsSnapshot(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		leader := s.waitForSettledLeader()
		follower := s.listPeers(leader)[0]
		setStealPercent(0, s.GetGroup(0)...)
		s.writeSnapshots(leader)
		s.writeSnapshots(leader)
		follower.WipeDisk()
		isReceiving := func() bool { return strings.Contains(follower.GetStatus().Reason, "receiving a snapshot") }
		s.runUntil("the download has begun", isReceiving)
		follower.SetDiskDelay(200 * time.Millisecond)
		setStealPercent(55, leader)
		s.World.RunFor(1500 * time.Millisecond)
		s.require(isReceiving() && s.FindLeader(0) == leader, "the download has ended, or node %v has handed over", leader.ID)
		follower.SetDiskDelay(0)
		s.waitForSuccessor(leader)
	})
}

func TestLeaderStaysAfterSinglePausesAndStallsOfAllNodes(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader := s.waitForSettledLeader()
		term := leader.GetStatus().Term
		setStealPercent(0, s.GetGroup(0)...)
		for range 10 {
			leader.Pause()
			s.World.RunFor(300 * time.Millisecond)
			leader.Resume()
			s.World.RunFor(time.Second)
		}
		s.runWithStalls(time.Minute, func(*simulator.Node) bool { return true }, func() bool { return false })
		s.require(s.WaitForLeader(0).GetStatus().Term == term, "the leader hands over to a peer that is as slow")
	})
}

// A saturated leader delays its own timers, and every follower looks faster.
func TestLeadershipDoesNotCircleIfItSlowsEachLeader(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		term := s.waitForSettledLeader().GetStatus().Term
		setStealPercent(0, s.GetGroup(0)...)
		s.World.RunFor(5 * time.Second)
		s.runWithStalls(time.Minute, func(node *simulator.Node) bool { return node.GetReplica().IsLeading() }, func() bool { return false })
		handoverCount := s.WaitForLeader(0).GetStatus().Term - term
		s.require(handoverCount <= platform.GroupSize, "the leader has changed %d times, expected at most %d", handoverCount, platform.GroupSize)
	})
}

func TestLeaderIgnoresPeerWithoutStealMeasurement(t *testing.T) {
	runSchedule(t, "unmeasured", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		term := leader.GetStatus().Term
		setStealPercent(100, leader)
		s.World.RunFor(10 * time.Second)
		s.require(leader.GetStatus().Serving && leader.GetStatus().Term == term, "the leader hands over to a peer that has not measured its steal time")
	})
}

func TestLeaderWithStealTimeFinishesClaimedFetchesFirst(t *testing.T) {
	runSchedule(t, "claims", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		term := leader.GetStatus().Term
		setStealPercent(0, s.listPeers(leader)...)
		s.World.RunFor(10 * time.Second)
		s.Hooks.OnFetch = func(*simulator.Node, simulator.FetchStage, platform.FetchRequest) { setStealPercent(40, leader) }
		for range 200 {
			id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})
			code := s.requireReport(id).Values[1]
			s.require(code == "", "the fetch of %s has the code %q", id, code)
		}
		s.require(s.WaitForLeader(0) != leader && leader.GetStatus().Term == term+1, "expected exactly one handover during the requests")
	})
}

func TestLeaderWithSlowDiskHandsOver(t *testing.T) {
	const delay = 300 * time.Millisecond
	runSchedule(t, "slow disk", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		term, followers := leader.GetStatus().Term, s.listPeers(leader)
		setStealPercent(0, followers...)
		s.World.RunFor(10 * time.Second)

		for _, node := range s.GetGroup(0) {
			node.SetDiskDelay(delay)
		}
		s.World.RunFor(20 * time.Second)
		s.require(leader.GetStatus().Serving && leader.GetStatus().Term == term, "the leader hands over to a peer with an equally slow disk")

		for _, node := range followers[1:] {
			node.SetDiskDelay(0)
		}
		s.World.RunFor(5 * time.Second)
		successor := s.WaitForLeader(0)
		s.require(successor != leader && successor != followers[0], "node %v leads, although its disk is slow", successor.ID)
		elapsed := s.measureCommit(0)
		s.require(elapsed < delay, "a commit takes %v while two followers need %v per write", elapsed, delay)
	})
}

func TestLeaderWithRepeatedDiskStallsHandsOver(t *testing.T) {
	for _, stallDuration := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		runSchedule(t, stallDuration.String(), simulator.Options{}, func(s *scenario) {
			leader := s.waitForSettledLeader()
			term := leader.GetStatus().Term
			setStealPercent(0, s.GetGroup(0)...)
			runPhase := func(duration, logDelay time.Duration, nodes []*simulator.Node) {
				for _, node := range nodes {
					node.SetLogDelay(logDelay)
				}
				for range 5 {
					s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(s.newName("load", 0), 0)}})
					s.World.RunFor(duration / 5)
				}
			}
			runStalls := func(duration time.Duration, nodes ...*simulator.Node) {
				for isDone := s.newTimeCondition(duration); !isDone(); {
					runPhase(stallDuration, stallDuration, nodes)
					runPhase(50*time.Millisecond, 0, nodes)
				}
			}
			runStalls(stallDuration, leader)
			s.World.RunFor(5 * time.Second)
			runStalls(12*time.Second, s.GetGroup(0)...)
			s.require(leader.GetStatus().Term == term, "the leader hands over after one stall, or to a peer with the same stalls")
			runStalls(9*time.Second, leader)
			s.require(s.WaitForLeader(0) != leader, "the leader has not handed over after 9 s of stalls")
		})
	}
}

// An idle group writes once per second, so a comparison of single writes finds a faster peer by chance.
func TestLeaderStaysIfAllDisksVaryAlike(t *testing.T) {
	const medianDelay, maxDelay = 30 * time.Millisecond, 500 * time.Millisecond
	runSchedule(t, "varying disks", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		term := leader.GetStatus().Term
		setStealPercent(0, s.GetGroup(0)...)
		for range 1000 {
			for _, node := range s.GetGroup(0) {
				node.SetDiskDelay(min(maxDelay, time.Duration(float64(medianDelay)*math.Exp(s.World.Random().NormFloat64()))))
			}
			s.World.RunFor(100 * time.Millisecond)
			s.require(leader.GetStatus().Term == term, "the leader hands over to a peer whose writes have the same distribution")
		}
	})
}

// A follower whose write never ends keeps reporting the durations of its earlier, fast writes.
func TestLeaderWithSlowDiskSkipsPeerWithStalledDisk(t *testing.T) {
	runSchedule(t, "stalled peer", simulator.Options{}, func(s *scenario) {
		s.commitTransactions(0, 3)
		leader := s.WaitForLeader(0)
		followers := s.listPeers(leader)
		setStealPercent(0, followers...)
		s.World.RunFor(10 * time.Second)

		followers[0].SetDiskStalled(true)
		leader.SetDiskDelay(300 * time.Millisecond)
		s.World.RunFor(20 * time.Second)
		successor := s.WaitForLeader(0)
		s.require(successor != leader && successor != followers[0], "node %v leads, although its disk is slow", successor.ID)
		followers[0].SetDiskStalled(false)
	})
}
