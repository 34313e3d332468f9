package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// After a reboot, no disk is verified before all five nodes have answered a probe.
func TestGroupResumesAfterRebootWithOneFullDisk(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		accounts, full := []string{s.createAccount(0, 100)}, s.ListNodes()[0]
		s.waitUntilCurrent(full)
		full.GetDisk().SetFull(true)
		s.commitTransactions(0, 3)
		for _, node := range s.ListNodes() {
			node.LosePower()
		}
		s.commitTransactions(0, 1)
		full.GetDisk().SetFull(false)
		s.waitUntilCurrent(full)
		s.requireBalances(accounts, 100)
	})
}
