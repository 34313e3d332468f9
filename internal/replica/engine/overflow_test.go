package engine

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
)

// newChangeBody adds delta to the counter of each key.
func newChangeBody(delta int64, keys ...string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) (err error) {
		for _, key := range keys {
			if delta > 0 {
				err = errors.Join(err, orderFunds.Add(tx, key, delta))
			} else if reservation, reserveErr := orderFunds.Reserve(tx, key, -delta); reserveErr != nil {
				return reserveErr
			} else {
				err = errors.Join(err, reservation.Withdraw(-delta))
			}
		}
		return err
	}
}

func TestCreditFitsAfterAReportedDebit(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		keys := []string{c.findKey("first", 1), c.findKey("second", 1)}
		c.requireOutcome(c.runBody(1, newChangeBody(math.MaxInt64, keys...)), "committed")
		c.commitUnnoticed(newChangeBody(-100, keys...))
		c.requireOutcome(c.runBody(home, newChangeBody(101, keys...)), "overflow")
		id := c.runBody(home, newChangeBody(100, keys...))
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "")
		c.states[1] = reloadState(t, c.states[1])
		c.endOutageAfter(0)
		c.requireOutcome(id, "committed")
	})
}

func TestOverflowDoesNotWaitForTheDecisionOfAPreparedDebit(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.runBody(1, newChangeBody(math.MaxInt64, key))
		c.withholdDecisions = true
		debit := c.runBody(2, newChangeBody(-100, key))
		c.withholdDecisions = false
		c.requireOutcome(c.runBody(home, newChangeBody(100, key)), "overflow")
		c.certifyTransaction(debit)
		c.requireOutcome(debit, "committed")
	})
}
