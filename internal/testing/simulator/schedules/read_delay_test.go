package schedules

import (
	"fmt"
	"testing"
	"time"

	snapshotread "github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The clocks are equal. A request that is delayed by more than the lead of its timestamp finds commits above that timestamp,
// which the read has to include in a further pass.
func TestKnownIssueReadsOfHotCountersRepeatTheirPasses(t *testing.T) {
	const readCount, minRepeatedPassCount, transfersPerRead, requestDelay = 10, 3, 40, 20 * time.Millisecond
	runSchedule(t, "", simulator.Options{GroupCount: 3, CollectsStatistics: true}, func(s *scenario) {
		accounts := []string{s.createAccount(payerGroup, 1<<20), s.createAccount(payeeGroup, 5)}
		coordinator := s.listPeers(s.WaitForLeader(homeGroup))[0]
		countRepeatedPasses := func() uint64 {
			previousCount := s.GetStatistics().GetCounts().ReadEventCounts[snapshotread.PassRepeated]
			for index := range readCount * transfersPerRead {
				s.startScript(homeGroup, newTransfer(accounts[0], accounts[1], 1))
				if index%transfersPerRead == transfersPerRead/2 {
					s.readOnce(coordinator, accounts...)
				}
				s.World.RunFor(2 * time.Millisecond)
			}
			s.World.RunFor(settleTime)
			return s.GetStatistics().GetCounts().ReadEventCounts[snapshotread.PassRepeated] - previousCount
		}
		undelayedCount := countRepeatedPasses()
		s.require(undelayedCount < minRepeatedPassCount, "%d reads without a delay repeat %d passes", readCount, undelayedCount)
		s.World.SetLinkDelay(coordinator.ID, s.WaitForLeader(payeeGroup).ID, requestDelay)
		var violation error
		if delayedCount := countRepeatedPasses(); delayedCount >= minRepeatedPassCount {
			violation = fmt.Errorf("%d reads repeat %d passes with a delay of %v, and %d without", readCount, delayedCount, requestDelay, undelayedCount)
		}
		testkit.ExpectFailure(s.t, violation)
	})
}
