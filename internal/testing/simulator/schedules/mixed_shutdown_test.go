package schedules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// sendStatusesOfVersion3 removes what the previous release does not know from the statuses of nodes.
func (s *scenario) sendStatusesOfVersion3(nodes []*simulator.Node) {
	s.World.SetMessageFilter(func(message simulation.Message) bool {
		frame := decodeFrame(message)
		if frame.Status == nil || !slices.ContainsFunc(nodes, func(node *simulator.Node) bool { return node.ID == message.From }) {
			return true
		}
		frame.Status.MaxFormatVersion, frame.Status.Stopping, frame.Status.RequiredSlots = formatversion.MinActive, false, 0
		message.Payload = wire.Encode(frame)
		s.World.Deliver(message)
		return false
	})
}

// stopMixedGroup stops all nodes during a payment, and returns the status of its fetch.
func (s *scenario) stopMixedGroup(hasOldLeader bool, oldFollowerCount int) programpb.ChoiceStatus {
	leader := s.WaitForLeader(0)
	oldNodes := s.listPeers(leader)[:oldFollowerCount]
	if hasOldLeader {
		oldNodes = append(oldNodes, leader)
	}
	s.sendStatusesOfVersion3(oldNodes)
	s.World.RunFor(time.Second)
	id := s.stopDuringPayment(s.GetGroup(0), oldNodes)
	restartNodes(s.listPeers(leader)...)
	status := s.waitForFirstChoice(id).Status
	restartNodes(leader)
	return status
}

// stopDuringPayment starts a payment, stops nodes gracefully once it is processed, and returns its transaction's ID.
func (s *scenario) stopDuringPayment(nodes, oldNodes []*simulator.Node) string {
	id := s.startSlowPayment()
	s.stopNodesGracefully(nodes, oldNodes)
	return id
}

// startSlowPayment returns the ID of a transaction whose request is processed, and whose reply takes 5 s.
func (s *scenario) startSlowPayment() string {
	isServed := false
	s.FetchFaults.ReplyDelay = 5 * time.Second
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		isServed = isServed || stage == simulator.FetchServed
	}
	id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})
	s.WaitUntil("the request is processed", func() bool { return isServed })
	return id
}

func (s *scenario) stopNodesGracefully(nodes, oldNodes []*simulator.Node) {
	running := slices.Clone(nodes)
	for deadline := s.World.Now() + 12*time.Second; len(running) > 0; s.World.RunFor(10 * time.Millisecond) {
		running = slices.DeleteFunc(running, func(node *simulator.Node) bool {
			prepare := node.GetReplica().PrepareShutdown
			if slices.Contains(oldNodes, node) {
				prepare = node.GetReplica().DrainFetches
			}
			isPrepared := prepare() || s.World.Now() > deadline
			if isPrepared {
				stopNodes(node)
			}
			return isPrepared
		})
	}
}

func TestShutdownOfAMixedGroupLosesNoReply(t *testing.T) {
	for name, hasOldLeader := range map[string]bool{"old leader": true, "new leader": false} {
		runSchedule(t, name, simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario) {
			status := s.stopMixedGroup(hasOldLeader, 2)
			s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
		})
	}
}

func TestKnownIssueShutdownOfThreeOldFollowersLosesReplies(t *testing.T) {
	runKnownIssue(t, simulator.Options{InitialFormatVersion: formatversion.MinActive}, func(s *scenario, hasOldMajority bool) error {
		status := s.stopMixedGroup(false, map[bool]int{false: 1, true: 3}[hasOldMajority])
		if status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
			return fmt.Errorf("the fetch ends with %v", status)
		}
		return nil
	})
}

func TestShutdownDoesNotCountOnAFollowerWithAFullDisk(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		followers := s.listPeers(s.WaitForLeader(0))
		followers[0].GetDisk().SetFull(true)
		s.commitTransactions(0, 1)
		s.World.RunFor(3 * time.Second)
		id := s.stopDuringPayment(followers[1:3], nil)
		s.World.RunFor(10 * time.Second)
		followers[0].GetDisk().SetFull(false)
		restartNodes(followers[1:3]...)
		status := s.waitForFirstChoice(id).Status
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
	})
}

func TestShutdownDoesNotCountOnFollowersThatFailedAfterTheLastEntry(t *testing.T) {
	for name, injectFault := range map[string]func(*simulator.Node){
		"full disk": func(node *simulator.Node) { node.GetDisk().SetFull(true) },
		"crash":     func(node *simulator.Node) { stopNodes(node) },
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			followers := s.listPeers(s.WaitForLeader(0))
			id := s.startSlowPayment()
			s.World.RunFor(time.Second)
			for _, node := range followers[:2] {
				injectFault(node)
			}
			s.stopNodesGracefully(followers[2:3], nil)
			s.World.RunFor(10 * time.Second)
			for _, node := range followers[:2] {
				node.GetDisk().SetFull(false)
			}
			restartNodes(followers[:3]...)
			status := s.waitForFirstChoice(id).Status
			s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
		})
	}
}

func TestFollowersOfAHealthyMajorityStopBeforeTheReply(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		followers := s.listPeers(s.WaitForLeader(0))
		s.startSlowPayment()
		for index := range 2 {
			startTime := s.World.Now()
			s.stopNodesGracefully(followers[index:index+1], nil)
			duration := s.World.Now() - startTime
			s.require(duration < time.Second, "the stop of follower %d takes %v, expected less than 1 s", index, duration)
		}
	})
}
