package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

func TestRestartEndsTheAlarmOfAMismatch(t *testing.T) {
	runSchedule(t, "", longAttestationWait, func(s *scenario) {
		const alarmText = "differs from the log"
		transfer := newTransfer(s.createAccount(0, 100), s.newName("payee", 0), 1)
		faulty := s.listPeers(s.WaitForLeader(0))[0]
		faulty.ExecutionAlteration = simulator.AlteredEffects
		for range 2 {
			s.requireOutcome(s.startScript(0, transfer), abortcode.ReplayMismatch)
			s.World.RunFor(settleTime)
			s.require(hasAlarm(faulty, alarmText), "a mismatch has raised no alarm")
			faulty.Crash()
			s.WaitUntil("the node runs again", func() bool { return faulty.GetReplica() != nil })
			s.World.RunFor(settleTime)
			s.require(!hasAlarm(faulty, alarmText), "the alarm has returned after a restart")
		}
	})
}
