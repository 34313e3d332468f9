package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// disconnectLeaderFromOtherGroup blocks the links between the leader of group and all nodes of the other of two groups.
func (s *scenario) disconnectLeaderFromOtherGroup(group int) {
	for slot := range platform.GroupSize {
		s.World.Partition(listIDs(s.WaitForLeader(group)), []platform.NodeID{{Group: 1 - group, Slot: slot}})
	}
}

func TestRelayedLeaderLearnsLeaderChangeOfIdleGroup(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		account := s.createAccount(1, 100)
		s.disconnectLeaderFromOtherGroup(0)
		defer s.World.Heal()
		s.requireTransferWithin(routeChangeTimeout, account)
		s.commitTransactions(1, 1) // The entry trims the outbox, so the next leader has no chunk to send.
		s.World.RunFor(settleTime)
		leader := s.WaitForLeader(1)
		leader.Crash()
		leader.HoldDown(40 * time.Second)
		s.World.RunFor(routeChangeTimeout)
		s.requireTransferWithin(2*routeChangeTimeout, account)
	})
}

func TestLeadersCommitThroughTwoRelays(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		account := s.createAccount(1, 100)
		s.disconnectLeaderFromOtherGroup(0)
		s.disconnectLeaderFromOtherGroup(1)
		defer s.World.Heal()
		s.requireTransferWithin(routeChangeTimeout, account)
		result := s.waitForRead(s.readOnce(s.WaitForLeader(0), account))
		s.require(result.err == nil && result.balances[0] == 99, "the read ends with %+v, expected the balance 99", result)
	})
}

// The link delivers what is sent in the first 250 ms of each period, which is less than its round trip.
func TestFlappingLinkDeliversARetransmission(t *testing.T) {
	const linkDelay, upDuration, period = 150 * time.Millisecond, 250 * time.Millisecond, 700 * time.Millisecond
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		account, sender, receiver := s.createAccount(1, 100), s.WaitForLeader(0).ID, s.WaitForLeader(1).ID
		s.World.SetLinkDelay(sender, receiver, linkDelay)
		s.World.SetLinkDelay(receiver, sender, linkDelay)
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return message.From != sender || message.To != receiver || s.World.Now()%period < upDuration
		})
		defer s.World.SetMessageFilter(nil)
		s.requireTransferWithin(30*time.Second, account)
	})
}

// Messages wait for the handshake of each connection, which then lasts too briefly for a gap report and a retransmission.
func TestFrequentResetsDoNotStopAStreamWithABacklog(t *testing.T) {
	const linkDelay, period = 300 * time.Millisecond, 1300 * time.Millisecond
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		account, key := s.createAccount(1, 100), s.newName("voyage", 0)
		leaders := listIDs(s.WaitForLeader(0), s.WaitForLeader(1))
		s.startSuspended(1, newSubscription(key))
		s.World.RunFor(settleTime)
		resetTime := s.World.Now()
		for index := range time.Duration(10) {
			s.World.After(index*period, func() {
				resetTime = s.World.Now()
				s.World.RecordDisconnect(leaders[0], leaders[1])
			})
		}
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if !slices.Contains(leaders, message.From) || !slices.Contains(leaders, message.To) {
				return true
			}
			if arrivalTime := max(s.World.Now(), resetTime+2*linkDelay) + linkDelay; arrivalTime < resetTime+period {
				s.World.After(arrivalTime-s.World.Now(), func() { s.World.Deliver(message) })
			}
			return false
		})
		defer s.World.SetMessageFilter(nil)
		s.World.RunFor(period - linkDelay)
		s.publishLargeMessage(key, "lost")
		s.requireTransferWithin(5*period, account)
	})
}

// The backlog has 1.2 MB, and each connection carries 500 kB.
func TestResetsOfASlowLinkDoNotStopABacklog(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		account, key := s.createAccount(1, 100), s.newName("voyage", 0)
		sender, receiver := s.WaitForLeader(0).ID, s.WaitForLeader(1).ID
		s.startSuspended(1, newSubscription(key))
		s.World.RunFor(settleTime)
		link := &fairLink{world: s.World, bytesPerSecond: 250_000}
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if message.From != sender || message.To != receiver {
				return true
			}
			link.addMessage(message)
			return false
		})
		defer s.World.SetMessageFilter(nil)
		for index := range 40 {
			s.publishLargeMessage(key, fmt.Sprint(index))
		}
		for index := range time.Duration(6) {
			s.World.After(index*2*time.Second, func() {
				link.queues = nil
				s.World.RecordDisconnect(sender, receiver)
			})
		}
		link.transmitSegments()
		s.requireTransferWithin(12*time.Second, account)
	})
}

func (s *scenario) publishLargeMessage(key, id string) {
	publication := newMessage(script.NewsTopic, key, id)
	publication.Payload, publication.TtlMs = simulator.NewPayload(strings.Repeat("x", 30_000)), 100
	s.Publish(publication)
}
