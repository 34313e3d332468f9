package schedules

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The regions have two, two and one node. The first is the leader_zone, 12 ms from the second. The third is 20 ms from both.
const leaderRegion, nearRegion, farRegion = 0, 1, 2

var threeRegions = simulator.Options{PreferredSlots: []int{0, 1}}

func getRegion(node *simulator.Node) int { return node.ID.Slot / 2 }

func (s *scenario) listRegion(region int) []*simulator.Node {
	return slices.DeleteFunc(slices.Clone(s.GetGroup(0)), func(node *simulator.Node) bool { return getRegion(node) != region })
}

// placeInRegions returns once the leader has settled in a node that isExpected selects.
func (s *scenario) placeInRegions(isExpected func(leader *simulator.Node) bool) (leader *simulator.Node) {
	for _, from := range s.GetGroup(0) {
		for _, to := range s.GetGroup(0) {
			if getRegion(from) != getRegion(to) && max(getRegion(from), getRegion(to)) == farRegion {
				s.World.SetLinkDelay(from.ID, to.ID, 10*time.Millisecond)
			} else if getRegion(from) != getRegion(to) {
				s.World.SetLinkDelay(from.ID, to.ID, 6*time.Millisecond)
			}
		}
	}
	setStealPercent(0, s.GetGroup(0)...)
	s.World.RunFor(15 * time.Second)
	leader = s.WaitForLeader(0)
	s.require(isExpected(leader), "node %v leads", leader.ID)
	return leader
}

func isInLeaderRegion(node *simulator.Node) bool { return getRegion(node) == leaderRegion }

// moveLeaderTo makes the other regions so slow that a node of region takes over, and then gives all nodes stealPercent.
func (s *scenario) moveLeaderTo(region int, stealPercent uint32) (leader *simulator.Node) {
	setStealPercent(95, s.GetGroup(0)...)
	s.World.RunFor(time.Second)
	setStealPercent(stealPercent, s.listRegion(region)...)
	s.WaitUntil("the region has the leader", func() bool { return s.FindLeader(0) != nil && getRegion(s.FindLeader(0)) == region })
	setStealPercent(stealPercent, s.GetGroup(0)...)
	return s.FindLeader(0)
}

func TestLeaderWeighsStealTimeAgainstTheDistance(t *testing.T) {
	for name, test := range map[string]struct {
		leaderPercent, neighborPercent uint32
		expectedRegion                 int
		isReplaced                     bool
	}{
		"a gain of 5 ms is below the distance": {35, 35, leaderRegion, false},
		"a slightly slow neighbor is nearest":  {55, 10, leaderRegion, true},
		"a gain of 40 ms is above it":          {80, 80, nearRegion, true},
	} {
		runSchedule(t, name, threeRegions, func(s *scenario) {
			leader := s.placeInRegions(isInLeaderRegion)
			expectedTerm := leader.GetStatus().Term
			if test.isReplaced {
				expectedTerm++
			}
			setStealPercent(test.neighborPercent, s.listRegion(leaderRegion)...)
			s.World.RunFor(time.Millisecond)
			setStealPercent(test.leaderPercent, leader)
			s.World.RunFor(90 * time.Second)
			leader = s.WaitForLeader(0)
			s.require(getRegion(leader) == test.expectedRegion && leader.GetStatus().Term == expectedTerm,
				"node %v leads in term %d, expected region %d and term %d", leader.ID, leader.GetStatus().Term, test.expectedRegion, expectedTerm)
		})
	}
}

func TestLeaderLeavesADistantRegionWithoutALeaderZone(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.placeInRegions(func(*simulator.Node) bool { return true })
		for _, node := range s.GetGroup(0)[:4] {
			s.World.SetLinkDelay(node.ID, s.listRegion(farRegion)[0].ID, 30*time.Millisecond)
		}
		distant := s.moveLeaderTo(farRegion, 0)
		term := s.waitForSuccessor(distant).GetStatus().Term
		s.World.RunFor(time.Minute)
		s.require(s.WaitForLeader(0).GetStatus().Term == term, "leadership moves between regions at equal distances")
	})
}

// The zone returns with its links to the far region blocked. That region is near the second one, and measures no round trip to the zone.
func TestNodeWithoutALinkToTheLeaderZoneDoesNotLead(t *testing.T) {
	for name, firstRegion := range map[string]int{"it follows": nearRegion, "it leads": farRegion} {
		runSchedule(t, name, threeRegions, func(s *scenario) {
			zone, cutOff := s.listRegion(leaderRegion), s.listRegion(farRegion)[0]
			for _, from := range zone {
				for _, to := range s.GetGroup(0)[len(zone):] {
					s.World.SetLinkDelay(from.ID, to.ID, 15*time.Millisecond)
					s.World.SetLinkDelay(to.ID, from.ID, 15*time.Millisecond)
				}
			}
			leader := s.moveLeaderTo(firstRegion, 0)
			s.World.Partition(listIDs(zone...), listIDs(cutOff))
			s.WaitUntil("the leader is in its zone", func() bool {
				present := s.FindLeader(0)
				s.require(present != cutOff || leader == cutOff, "node %v has taken the leadership", cutOff.ID)
				return present != nil && isInLeaderRegion(present)
			})
		})
	}
}

func TestLeaderZoneWinsWithoutADistance(t *testing.T) {
	runSchedule(t, "", threeRegions, func(s *scenario) {
		outside := s.moveLeaderTo(nearRegion, 20)
		s.require(isInLeaderRegion(s.waitForSuccessor(outside)), "the successor is outside the leader_zone")
	})
}

// The steal time of each machine changes every second, with a median of 7% and a correlation time of 10 s.
func TestNoisyMachinesRarelyMoveTheLeaderToAnotherRegion(t *testing.T) {
	const secondCount, correlation = 300, 0.9
	runSchedule(t, "", threeRegions, func(s *scenario) {
		leader, random := s.placeInRegions(isInLeaderRegion), s.World.Random()
		var levels [5]float64
		handoverCount, departureCount, outsideSecondCount := 0, 0, 0
		for range secondCount {
			for slot, node := range s.GetGroup(0) {
				levels[slot] = correlation*levels[slot] + math.Sqrt(1-correlation*correlation)*random.NormFloat64()
				setStealPercent(uint32(min(60, 7*math.Exp(levels[slot]))), node)
			}
			s.World.RunFor(time.Second)
			previous := leader
			leader = s.WaitForLeader(0)
			if leader != previous {
				handoverCount++
			}
			if !isInLeaderRegion(leader) {
				outsideSecondCount++
				if isInLeaderRegion(previous) {
					departureCount++
				}
			}
		}
		s.t.Logf("%d handovers, %d out of the leader_zone, and %d s outside of it", handoverCount, departureCount, outsideSecondCount)
		s.require(departureCount <= 1, "the leader has left its zone %d times, expected at most once", departureCount)
	})
}

// The returning nodes get the log at once, but apply it only slightly faster than it grows.
func TestReturningRegionLeadsOnlyOnceItHasCaughtUp(t *testing.T) {
	options := threeRegions
	options.Settings = topology.Settings{SnapshotLogBytes: 1 << 30}
	runSchedule(t, "", options, func(s *scenario) {
		s.placeInRegions(isInLeaderRegion)
		returning := s.listRegion(leaderRegion)
		runLoad := func(duration time.Duration, isDone func() bool) {
			for endTime := s.World.Now() + duration; s.World.Now() < endTime && !isDone(); {
				if leader := s.FindLeader(0); leader != nil {
					s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{newStart(s.newName("load", 0), 0)}})
				}
				s.World.RunUntil(isDone, 50*time.Millisecond)
			}
		}
		stopNodes(returning...)
		runLoad(20*time.Second, func() bool { return false })
		restartNodes(returning...)
		s.runUntil("the region runs", func() bool { return returning[0].IsRunning() && returning[1].IsRunning() })
		setStealPercent(0, returning...)
		for _, node := range returning {
			node.GetApplyDuration = func(entry *enginepb.Entry) time.Duration {
				return time.Duration(len(entry.Starts)) * 30 * time.Millisecond
			}
		}
		var successor *simulator.Node
		runLoad(time.Minute, func() bool {
			index := slices.IndexFunc(returning, func(node *simulator.Node) bool { return node.GetStatus().Term > 0 && node.GetStatus().Role == "leader" })
			if index >= 0 {
				successor = returning[index]
			}
			return index >= 0
		})
		s.require(successor != nil, "the leader has not returned to its zone")
		lag, electionTime := s.Checker.GetLastIndex(0)-successor.GetStatus().AppliedIndex, s.World.Now()
		s.runUntil("the successor serves", func() bool { return s.FindLeader(0) == successor })
		s.t.Logf("at %v, the successor is %d entries behind, and serves after %v", electionTime, lag, s.World.Now()-electionTime)
		s.require(s.World.Now()-electionTime < settleTime, "the successor serves only after %v", s.World.Now()-electionTime)
	})
}

// A new leader would make the follower begin again.
func TestReturnToTheLeaderZoneAwaitsASnapshotTransfer(t *testing.T) {
	options := rareSnapshots
	options.PreferredSlots = threeRegions.PreferredSlots
	runSchedule(t, "", options, func(s *scenario) {
		s.writeSnapshots(s.GetGroup(0)...)
		s.writeSnapshots(s.GetGroup(0)...)
		leader, follower := s.moveLeaderTo(nearRegion, 0), s.listRegion(leaderRegion)[0]
		follower.WipeDisk()
		isReceiving := func() bool { return strings.Contains(follower.GetStatus().Reason, "receiving a snapshot") }
		s.runUntil("the download has begun", isReceiving)
		follower.SetDiskDelay(1500 * time.Millisecond)
		s.World.RunFor(12 * time.Second)
		s.require(isReceiving() && s.FindLeader(0) == leader, "the download has ended, or node %v has handed over", leader.ID)
		follower.SetDiskDelay(0)
		s.require(isInLeaderRegion(s.waitForSuccessor(leader)), "the successor is outside the leader_zone")
	})
}

func TestEachHandoverLogsItsReason(t *testing.T) {
	for reason, causeHandover := range map[string]func(*scenario, *simulator.Node){
		"the node is stopping": func(_ *scenario, leader *simulator.Node) { leader.Post(0, leader.GetReplica().StepDown) },
		"faster processor":     func(_ *scenario, leader *simulator.Node) { setStealPercent(55, leader) },
		"faster disk":          func(_ *scenario, leader *simulator.Node) { leader.SetDiskDelay(100 * time.Millisecond) },
		"no space":             func(_ *scenario, leader *simulator.Node) { leader.GetDisk().SetFull(true) },
		"certificate": func(_ *scenario, leader *simulator.Node) {
			leader.GetReplica().SetCertificateExpiry(leader.GetWallTime())
		},
	} {
		var log bytes.Buffer
		// The parallel seeds of runSchedule would share the log.
		result := simulator.Run(simulator.Options{LogOutput: &log}, func(c *simulator.Cluster) {
			s := &scenario{Cluster: c, t: t}
			leader := s.waitForSettledLeader()
			setStealPercent(0, s.GetGroup(0)...)
			s.World.RunFor(5 * time.Second)
			log.Reset()
			causeHandover(s, leader)
			s.waitForSuccessor(leader)
			_, line, _ := strings.Cut(log.String(), "transferring leadership")
			line, _, _ = strings.Cut(line, "\n")
			s.require(strings.Contains(line, reason), "the handover logs %q, expected the reason %q", line, reason)
			leader.GetReplica().SetCertificateExpiry(leader.GetWallTime().Add(1000 * time.Hour))
		})
		if result.Violation != nil {
			t.Errorf("%s: %v", reason, result.Violation)
		}
	}
}

// Each tick that measures the timers is due when the leader runs again, so none of them is late.
func TestKnownIssueThrottledLeaderStaysInItsZone(t *testing.T) {
	const runDuration, pauseDuration, periodCount = 10 * time.Millisecond, 40 * time.Millisecond, 400
	runSchedule(t, "", simulator.Options{PreferredSlots: []int{0}}, func(s *scenario) {
		s.setRoundTrips(10 * time.Millisecond)
		throttled := s.placeInRegions(func(leader *simulator.Node) bool { return leader.ID.Slot == 0 })
		term := throttled.GetStatus().Term
		for range periodCount {
			throttled.Pause()
			s.World.RunFor(pauseDuration)
			throttled.Resume()
			s.World.RunFor(runDuration)
		}
		var violation error
		if s.WaitForLeader(0).GetStatus().Term == term {
			violation = fmt.Errorf("node %v still leads after %v in which it has run a fifth of the time", throttled.ID, periodCount*(runDuration+pauseDuration))
		}
		testkit.ExpectFailure(s.t, violation)
	})
}

func TestZoneThatReachesOnlyTheLeaderDoesNotTakeOver(t *testing.T) {
	runSchedule(t, "", simulator.Options{PreferredSlots: []int{0}}, func(s *scenario) {
		leader, zone := s.moveLeaderTo(farRegion, 0), s.GetGroup(0)[0]
		setStealPercent(95, zone)
		s.World.Partition(listIDs(zone), listIDs(s.GetGroup(0)[1:4]...))
		s.World.RunFor(3 * time.Second)
		setStealPercent(0, zone)
		// A former leader reports its steal time for another minute.
		for range 900 {
			s.World.RunFor(100 * time.Millisecond)
			s.require(s.FindLeader(0) == leader, "node %v has given up the leadership", leader.ID)
		}
	})
}
