package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestRejectionsLeaveTheWaitUnchangedAcrossAFailover(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		sources := []script.Source{{IsTopic: true, Key: "a"}, {IsTopic: true, Key: "b"}, {Key: s.newName("key", 0)}, {Key: s.newName("key", 1)}}
		id := s.startScript(0, newSelect(time.Hour, sources...))
		s.WaitUntil("the receiver waits", func() bool { return s.findOpen(0, id) != nil })
		timeoutTime := s.findOpen(0, id).Pending[0].TimeoutTime
		for round := range 2 {
			var sends []script.Instruction
			for _, source := range sources {
				sends = append(sends, script.Instruction{Kind: script.KindSend, Sources: []script.Source{source}, Amount: 1, IsUntyped: true})
			}
			s.requireOutcome(s.startScript(1, sends...), committed)
			if round == 0 {
				stopNodes(s.WaitForLeader(0))
			}
		}
		s.World.RunFor(3 * time.Second)
		receiver := s.findOpen(0, id)
		s.require(len(receiver.RecentRejections) == 2*len(sources) && len(receiver.Record) == 0,
			"the receiver has rejected %d messages, and its record has %d bytes", len(receiver.RecentRejections), len(receiver.Record))
		s.require(receiver.Pending[0].TimeoutTime == timeoutTime, "the timeout has moved by %d µs", receiver.Pending[0].TimeoutTime-timeoutTime)
		s.sendTo(sources[3])
		s.requireOutcome(id, committed)
	})
}
