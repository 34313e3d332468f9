package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func TestRetryIsNoConflictWithDamagedInput(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		id := s.startSuspended(0, newReceive("key"))
		retry := func() {
			result := s.WaitForResult(s.Start(id, script.ProgramName, newScript(newReceive("key")), 0))
			s.require(result.Duplicate, "the retry has the result {%v}, expected a duplicate", result)
		}
		retry() // This loads the transaction into the leader's cache.
		s.WaitForLeader(0).DamageState(simulator.DamagedInputs)
		retry()
		s.Cancel(id)
	})
}

func TestMessageBehindRaiseOfFormatVersionIsCompared(t *testing.T) {
	runSchedule(t, "", simulator.Options{InitialFormatVersion: 2}, func(s *scenario) {
		setDisksStalled := func(isStalled bool) {
			for _, node := range s.GetGroup(0) {
				node.SetDiskStalled(isStalled)
			}
		}
		var first *simulator.Write
		s.Hooks.OnProposal = func(_ *simulator.Node, entry *enginepb.Entry) {
			if entry.FormatVersion > 2 && first == nil {
				setDisksStalled(true)
				first = s.Send(newMessage(script.JobsChannel, "key", "message"))
				s.Schedule(settleTime/2, func() { setDisksStalled(false) })
			}
		}
		s.RaiseFormatVersion(0, nil)
		s.runUntil("the message is acknowledged", func() bool { return first != nil && first.Result != nil })

		second := newMessage(script.JobsChannel, "key", "message")
		second.Payload = simulator.NewPayload("other")
		result := s.WaitForResult(s.Send(second))
		isConflict := result.Error.GetCode() == reprisev1.ErrorCode_ERROR_CODE_CONFLICT
		s.require(isConflict, "the second message has the result {%v}, expected a conflict", result)
	})
}
