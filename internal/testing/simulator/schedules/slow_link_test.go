package schedules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// Publications of 1.2 Mbit/s cross a link of 2 Mbit/s that loses nothing.
func TestStallOfASlowLinkCausesNoDuplicates(t *testing.T) {
	const linkBytesPerSecond, messageBytes, messageCount = 250_000, 15_000, 300
	const messageInterval, stallDuration = 100 * time.Millisecond, 3 * time.Second
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		key := s.newName("voyage", 0)
		s.startSuspended(1, newSubscription(key))
		s.World.RunFor(settleTime)
		arrivalTime := s.World.Now() + stallDuration
		deliveredSequences, deliveredBytes, duplicateBytes := map[uint64]bool{}, 0, 0
		assembler := frameAssembler{}
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if message.From.Group != 0 || message.To.Group != 1 {
				return true
			}
			arrivalTime = max(arrivalTime, s.World.Now()) + time.Duration(len(message.Payload))*time.Second/linkBytesPerSecond
			s.World.After(arrivalTime-s.World.Now(), func() {
				for _, chunk := range assembler.addMessage(s, message).GetChunks() {
					deliveredBytes += len(chunk.Content)
					if deliveredSequences[chunk.Sequence] {
						duplicateBytes += len(chunk.Content)
					}
					deliveredSequences[chunk.Sequence] = true
				}
				s.World.Deliver(message)
			})
			return false
		})
		for index := range messageCount {
			if index%20 == 0 {
				s.startScript(1, newSubscription(key)) // A subscription without waiters expires.
			}
			publication := newMessage(script.NewsTopic, key, fmt.Sprint(index))
			publication.Payload, publication.TtlMs = simulator.NewPayload(strings.Repeat("x", messageBytes)), 100
			s.Publish(publication)
			s.World.RunFor(messageInterval)
		}
		s.World.SetMessageFilter(nil)
		s.require(deliveredBytes > messageCount*messageBytes/2, "the link has delivered only %d bytes", deliveredBytes)
		s.require(duplicateBytes == 0, "%d of %d bytes are duplicates", duplicateBytes, deliveredBytes)
	})
}

// frameAssembler holds the incomplete frame of each lane of one sender.
type frameAssembler map[uint32][]byte

// addMessage returns the frame that message completes, or nil. A repeated or missing fragment fails the scenario.
func (a frameAssembler) addMessage(s *scenario, message simulation.Message) *peerpb.Frame {
	if packet := decodeFrame(message).Packet; len(packet.GetFragment()) > 0 {
		offset := uint64(len(a[packet.Lane]))
		s.require(packet.FragmentOffset == offset, "segment %d has the offset %d, expected %d", packet.Sequence, packet.FragmentOffset, offset)
		a[packet.Lane] = append(a[packet.Lane], packet.Fragment...)
		if uint64(len(a[packet.Lane])) < packet.FrameBytes {
			return nil
		}
		message.Payload = a[packet.Lane]
		delete(a, packet.Lane)
	}
	return decodeFrame(message)
}
