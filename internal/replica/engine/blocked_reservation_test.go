package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueCoveredReservationWaitsForAPreparedCredit(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("account", 1)
	c.commitUnnoticed(newCreditBody(1, key))
	c.runBody(1, newDebitBody(1000, key))
	covered := c.runBody(1, newDebitBody(10, key))
	c.requireOutcome(c.runBody(1, newCreditBody(500, key)), "committed")
	testkit.ExpectFailure(t, c.checkCommit(covered))
}
