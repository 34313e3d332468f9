package engine

import (
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueCreditOverflowsAfterAReportedDebit(t *testing.T) {
	checkCredit := func(isDecisionDelayed bool) error {
		c := newPlacementCluster(t, 3)
		key := c.findKey("key", 1)
		c.requireOutcome(c.runBody(1, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, math.MaxInt64) }), "committed")
		c.commitUnnoticed(func(tx *reprise.Tx) error {
			reservation, err := orderFunds.Reserve(tx, key, 100)
			if err != nil {
				return err
			}
			return reservation.Withdraw(100)
		})
		if !isDecisionDelayed {
			c.endOutageAfter(0)
		}
		id := c.runBody(1, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
		c.endOutageAfter(100 * time.Millisecond)
		return c.checkCommit(id)
	}
	testkit.RequireNoError(t, checkCredit(false))
	testkit.ExpectFailure(t, checkCredit(true))
}
