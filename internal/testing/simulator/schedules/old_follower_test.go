package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// A follower of the previous release confirms each index once, and sends no heartbeat during its replays.
func TestFollowerOfThePreviousReleaseIsAwaitedUnderLoad(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id, followers := s.startSuspended(0, newReceive("key")), s.listPeers(s.FindLeader(0))
		for _, follower := range followers {
			follower.TaskDuration = 300 * time.Millisecond
		}
		followers[0].TaskDuration = 450 * time.Millisecond
		confirmationCounts := map[uint64]int{}
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			frame := decodeFrame(message)
			if message.From == followers[0].ID && frame.Status != nil {
				frame.Status.MaxFormatVersion = 3
				message.Payload = wire.Encode(frame)
				s.World.Deliver(message)
				return false
			}
			if message.From != followers[0].ID || frame.Confirmation == nil || len(frame.Attestations) > 0 {
				return true
			}
			confirmationCounts[frame.Confirmation.Index]++
			return confirmationCounts[frame.Confirmation.Index] == 1
		})
		s.World.RunFor(time.Second)
		s.WaitForResult(s.Send(newMessage(script.JobsChannel, "key", "proof")))
		attesters := s.requireOutcome(id, committed).Audit.Attesters
		s.require(len(attesters) == 5, "the attesters are %v, expected all five", attesters)
		s.World.SetMessageFilter(nil)
	})
}
