package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
)

func TestReservationDoesNotWaitForAnUnreachableParticipantOfItsHolder(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 0)
		c.runBody(0, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
		reserve := func(tx *reprise.Tx) error {
			_, err := orderFunds.Reserve(tx, key, 100)
			return err
		}
		c.isCutOff[2] = true
		holder := c.runBody(home, func(tx *reprise.Tx) error {
			if err := reserve(tx); err != nil {
				return err
			}
			return orderFunds.Add(tx, c.findKey("other", 2), 1)
		})
		// The first reservation shows that the holder stays undecided. The second waits for a barrier at most.
		for _, maxDelay := range []time.Duration{2 * time.Second, 2 * prepareBarrierInterval} {
			id := c.runBody(0, reserve)
			c.advanceTime(maxDelay)
			c.requireOutcome(id, "insufficient_funds")
		}
		c.endOutageAfter(0)
		c.requireOutcome(holder, "committed")
		c.requireOutcome(c.runBody(0, reserve), "committed")
	})
}

func TestReservationWaitsForTheUnreachableHomeOfAReportedCredit(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("key", 0)
	c.commitUnnoticed(func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 100) })
	id := c.runBody(0, func(tx *reprise.Tx) error {
		_, err := orderFunds.Reserve(tx, key, 100)
		return err
	})
	c.endOutageAfter(10 * time.Second)
	c.requireOutcome(id, "committed")
}

func TestLockOfAReportedCommitCausesNoTimeout(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		lock := func(tx *reprise.Tx) error { return lockKey(tx, key, time.Second) }
		c.commitUnnoticed(lock)
		id := c.runBody(home, lock)
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "")
		c.states[1] = reloadState(t, c.states[1])
		c.endOutageAfter(0)
		c.requireOutcome(id, "committed")
	})
}

func TestLockTimeoutDoesNotWaitForTheDecisionOfAPreparedHolder(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		lock := func(tx *reprise.Tx) error { return lockKey(tx, key, time.Second) }
		c.withholdDecisions = true
		holder := c.runBody(2, lock)
		c.withholdDecisions = false
		id := c.runBody(home, lock)
		c.advanceTime(time.Second)
		c.requireOutcome(id, "lock_timeout")
		c.certifyTransaction(holder)
	})
}

func TestFurtherUndecidedCreditsDelayNoReservation(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("fees", 1)
		for _, maxDelay := range []time.Duration{2 * time.Second, 500 * time.Millisecond} {
			c.startUndecidedCredit(home, key, 10)
			id := c.runBody(1, newReservationBody(key, 10, reprise.ErrInsufficientFunds))
			c.advanceTime(maxDelay)
			c.requireOutcome(id, "committed")
		}
		// Reservations wait again once those credits are decided.
		c.endOutageAfter(0)
		c.startUndecidedCredit(home, key, 10)
		id := c.runBody(1, newReservationBody(key, 30, nil))
		c.endOutageAfter(500 * time.Millisecond)
		c.requireOutcome(id, "committed")
	})
}
