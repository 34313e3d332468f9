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

const routeChangeTimeout = 5 * time.Second

func isRelayedSegment(message simulation.Message) bool {
	packet := decodeFrame(message).Packet
	return packet.GetSequence() != 0 && len(packet.Relays) > 0
}

// requireTransferWithin commits a transaction of group 0 that debits account.
func (s *scenario) requireTransferWithin(timeout time.Duration, account string) {
	id := s.startScript(0, newTransfer(account, s.newName("payee", 0), 1))
	s.World.RunFor(timeout)
	s.require(s.findOpen(0, id) == nil, "the transaction is open after %v", timeout)
	s.requireOutcome(id, committed)
}

func TestGroupsCommitDespiteAFailedLinkBetweenTheirLeaders(t *testing.T) {
	for _, blockedSenders := range [][]int{{0}, {1}, {0, 1}} {
		runSchedule(t, fmt.Sprint("from groups ", blockedSenders), simulator.Options{GroupCount: 2}, func(s *scenario) {
			account, leaders := s.createAccount(1, 100), listIDs(s.WaitForLeader(0), s.WaitForLeader(1))
			var lastRelay *platform.NodeID
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				if isRelayedSegment(message) && !slices.Contains(leaders, message.From) {
					lastRelay = &message.From
				}
				return true
			})
			for _, group := range blockedSenders {
				s.World.SetLinkBlocked(leaders[group], leaders[1-group], true)
			}
			s.requireTransferWithin(routeChangeTimeout, account)
			s.require(lastRelay != nil, "no frame was relayed")
			s.World.Isolate(*lastRelay)
			s.requireTransferWithin(routeChangeTimeout, account)
			s.require(slices.Equal(leaders, listIDs(s.WaitForLeader(0), s.WaitForLeader(1))), "a leader has changed")
			s.World.Heal()
			s.World.RunFor(time.Second)
			lastRelay = nil
			s.requireTransferWithin(time.Second, account)
			s.require(lastRelay == nil, "node %v has relayed a frame although the direct link works", lastRelay)
		})
	}
}

func TestPartitionOfDistantGroupsChangesNoRoute(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		account := s.createAccount(1, 100)
		for index := range platform.GroupSize * platform.GroupSize {
			first, second := platform.NodeID{Slot: index / platform.GroupSize}, platform.NodeID{Group: 1, Slot: index % platform.GroupSize}
			s.World.SetLinkDelay(first, second, 300*time.Millisecond)
			s.World.SetLinkDelay(second, first, 300*time.Millisecond)
			s.World.Partition([]platform.NodeID{first}, []platform.NodeID{second})
		}
		segmentCount, lastPacketTime := 0, s.World.Now()
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if decodeFrame(message).Packet != nil {
				lastPacketTime = s.World.Now()
			}
			if isRelayedSegment(message) {
				segmentCount++
			}
			return true
		})
		s.World.After(routeChangeTimeout, s.World.Heal)
		s.requireTransferWithin(3*routeChangeTimeout, account)
		s.require(segmentCount == 0, "%d segments were relayed", segmentCount)
		s.require(s.World.Now()-lastPacketTime > time.Second, "the idle groups still exchange pings at %v", lastPacketTime)
	})
}

// fairLink divides its bandwidth equally between the busy connections, so a message on an idle connection overtakes the
// backlog of the others.
type fairLink struct {
	world          *simulation.World
	bytesPerSecond int
	// queues has one element per busy connection, in the order of their turns.
	queues []*connectionQueue
}

type connectionQueue struct {
	messages []simulation.Message
	// transmittedBytes belong to the first message.
	transmittedBytes int
}

func (l *fairLink) addMessage(message simulation.Message) {
	for _, queue := range l.queues {
		if first := queue.messages[0]; first.From == message.From && first.To == message.To {
			queue.messages = append(queue.messages, message)
			return
		}
	}
	l.queues = append(l.queues, &connectionQueue{messages: []simulation.Message{message}})
}

func (l *fairLink) transmitSegments() {
	segmentBytes := 1500
	if len(l.queues) > 0 {
		queue, message := l.queues[0], l.queues[0].messages[0]
		segmentBytes = min(segmentBytes, len(message.Payload)-queue.transmittedBytes)
		queue.transmittedBytes += segmentBytes
		if queue.transmittedBytes == len(message.Payload) {
			l.world.Deliver(message)
			queue.messages, queue.transmittedBytes = queue.messages[1:], 0
		}
		l.queues = l.queues[1:]
		if len(queue.messages) > 0 {
			l.queues = append(l.queues, queue)
		}
	}
	l.world.After(time.Duration(segmentBytes)*time.Second/time.Duration(l.bytesPerSecond), l.transmitSegments)
}

// The link first loses 1.2 MB, so that they are repeated in large frames. The first takes over 4 s at 2 Mbit/s.
func TestBusyRouteIsNotReplaced(t *testing.T) {
	const messageBytes, messageCount = 30_000, 40
	for _, expectedRelayCount := range []int{0, 1} {
		runSchedule(t, fmt.Sprint(expectedRelayCount, " relays"), simulator.Options{GroupCount: 2}, func(s *scenario) {
			account, key := s.createAccount(1, 100), s.newName("voyage", 0)
			sender, receiver := s.WaitForLeader(0).ID, s.WaitForLeader(1).ID
			s.World.SetLinkBlocked(sender, receiver, expectedRelayCount > 0)
			s.requireTransferWithin(routeChangeTimeout, account)
			s.startSuspended(1, newSubscription(key))
			s.World.RunFor(settleTime)

			link := &fairLink{world: s.World, bytesPerSecond: 250_000}
			isLinkUp, sentBytes, relays := false, 0, map[platform.NodeID]bool{}
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				if message.From == sender && isRelayedSegment(message) {
					// A probe for the relay itself waits behind the busy route, so its own route delivers nothing and may change.
					destination := int(decodeFrame(message).Packet.Destination)
					if !relays[platform.NodeID{Group: destination / platform.GroupSize, Slot: destination % platform.GroupSize}] {
						relays[message.To] = true
					}
				}
				if message.From.Group != 0 || message.To.Group != 1 {
					return true
				}
				if isLinkUp && (expectedRelayCount == 0 || message.From != sender || message.To != receiver) {
					sentBytes += len(message.Payload)
					link.addMessage(message)
				}
				return false
			})
			for index := range messageCount {
				publication := newMessage(script.NewsTopic, key, fmt.Sprint(index))
				publication.Payload, publication.TtlMs = simulator.NewPayload(strings.Repeat("x", messageBytes)), 100
				s.Publish(publication)
			}
			isLinkUp = true
			s.World.RunFor(3 * time.Second)
			link.transmitSegments()
			s.requireTransferWithin(8*time.Second, account)
			s.World.SetMessageFilter(nil)
			s.World.Heal()
			s.require(len(relays) == expectedRelayCount, "the sender has used the relays %v", relays)
			const payloadBytes = messageBytes * messageCount
			s.require(sentBytes > payloadBytes && sentBytes < payloadBytes*11/10, "%d bytes were sent for %d", sentBytes, payloadBytes)
		})
	}
}
