package schedules

import "testing"

// Apply raises the floor by itself at the quota, so the leader has to notice that and request new intents.
func TestHotCounterGetsIntentsAgainAfterItsCreditQuota(t *testing.T) {
	const maxCredit, quotaCount, batchSize = 1 << 36, 1 << 10, 32
	runSchedule(t, "", threeGroups, func(s *scenario) {
		credit := s.newCredit()
		credit.Amount = maxCredit
		runCredits := func(count int) (fallbackCount int) {
			previousCount := s.Checker.GetEventCount("prepare instead of intents")
			var ids []string
			for range count / batchSize {
				for range batchSize {
					ids = append(ids, s.startAtLeader(credit))
				}
				s.World.RunFor(hotInterval)
			}
			for _, id := range ids {
				s.requireOutcome(id, committed)
			}
			return s.Checker.GetEventCount("prepare instead of intents") - previousCount
		}
		s.require(runCredits(quotaCount) == 0, "a credit within the quota has prepared")
		s.require(runCredits(4*batchSize) > 0, "no credit beyond the quota has prepared")
		s.require(runCredits(4*batchSize) == 0, "a credit after the reset has prepared")
		s.requireEndOfIntent(credit, maxUnusedTime)
	})
}
