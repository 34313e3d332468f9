package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

func TestResultCountsFullyAttestedCommits(t *testing.T) {
	for attesters, expectedCount := range map[uint32]int{0b00111: 0, 0b11011: 0, 0b11111: 1} {
		c := newCluster(t, 1)
		c.startTransaction("deposit", settlement.DepositProgram, settlement.Deposit{Account: "shipper", Amount: 1}, 0)
		count := 0
		for range 10 {
			for _, decision := range c.next[0].Decisions {
				decision.Attesters = attesters
			}
			c.runRound()
			count += c.states[0].result.FullyAttestedCommitCount
		}
		c.requireOutcome("deposit", "committed")
		if count != expectedCount {
			t.Errorf("the attesters %05b give the count %d, expected %d", attesters, count, expectedCount)
		}
	}
}
