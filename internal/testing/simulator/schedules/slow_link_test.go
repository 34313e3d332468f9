package schedules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// Publications of 1.2 Mbit/s cross a link of 2 Mbit/s that loses nothing.
func TestKnownIssueStallFillsASlowLinkWithDuplicates(t *testing.T) {
	const linkBytesPerSecond, messageBytes, messageCount = 250_000, 15_000, 300
	const messageInterval, stallDuration, recoveryDuration = 100 * time.Millisecond, 3 * time.Second, 15 * time.Second
	runKnownIssue(t, simulator.Options{GroupCount: 2}, func(s *scenario, hasStall bool) error {
		key := s.newName("voyage", 0)
		s.startSuspended(1, newSubscription(key))
		s.World.RunFor(settleTime)
		arrivalTime, sampleStartTime := s.World.Now(), s.World.Now()+stallDuration+recoveryDuration
		if hasStall {
			arrivalTime += stallDuration
		}
		deliveredSequences, deliveredBytes, duplicateBytes := map[uint64]bool{}, 0, 0
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			if message.From.Group != 0 || message.To.Group != 1 {
				return true
			}
			arrivalTime = max(arrivalTime, s.World.Now()) + time.Duration(len(message.Payload))*time.Second/linkBytesPerSecond
			s.World.After(arrivalTime-s.World.Now(), func() {
				for _, chunk := range decodeFrame(message).Chunks {
					if s.World.Now() >= sampleStartTime {
						deliveredBytes += len(chunk.Content)
						if deliveredSequences[chunk.Sequence] {
							duplicateBytes += len(chunk.Content)
						}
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
		s.require(deliveredBytes > 0, "the link has delivered no chunk since %v", sampleStartTime)
		if 2*duplicateBytes > deliveredBytes {
			return fmt.Errorf("from %v after the stall, %d of %d bytes are duplicates", recoveryDuration, duplicateBytes, deliveredBytes)
		}
		return nil
	})
}
