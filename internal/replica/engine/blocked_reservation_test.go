package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
)

func newCreditBody(amount int64, keys ...string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		for _, key := range keys {
			if err := orderFunds.Add(tx, key, amount); err != nil {
				return err
			}
		}
		return nil
	}
}

func newDebitBody(amount int64, key string) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		reservation, err := orderFunds.Reserve(tx, key, amount)
		if err != nil {
			return err
		}
		return reservation.Withdraw(amount)
	}
}

func (c placementCluster) createCounter(prefix string, owner int, amount int64) (key string) {
	key = c.findKey(prefix, owner)
	c.requireOutcome(c.runBody(owner, newCreditBody(amount, key)), "committed")
	return key
}

// blockLargeReservation leaves a reservation of 1,000 waiting for a credit of 1,000 whose home, group 2, is unreachable.
func (c placementCluster) blockLargeReservation(key string) (id string) {
	c.commitUnnoticed(newCreditBody(1000, key))
	return c.runBody(1, newDebitBody(1000, key))
}

func TestCoveredReservationPassesWaitersForAPreparedCredit(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("account", 1)
		large := c.blockLargeReservation(key)
		uncovered := c.runBody(home, newDebitBody(11, key))
		covered := c.runBody(home, newDebitBody(10, key))
		c.requireOutcome(c.runBody(home, newCreditBody(10, key)), "committed")
		c.requireOutcome(covered, "committed")
		c.requireOutcome(uncovered, "")
		c.requireOutcome(large, "")
		c.endOutageAfter(time.Second)
		c.requireOutcome(large, "committed")
		c.requireOutcome(uncovered, "insufficient_funds")
	})
}

func TestCoveredReservationPassesABlockedRead(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("account", 1)
		c.commitUnnoticed(newCreditBody(1, key))
		reader := c.runBody(home, newReaderBody(key, 491))
		covered := c.runBody(home, newDebitBody(10, key))
		c.runBody(home, newCreditBody(500, key))
		c.requireOutcome(covered, "committed")
		c.requireOutcome(reader, "")
		c.endOutageAfter(time.Second)
		c.requireOutcome(reader, "committed")
	})
}

func TestAbortOfAnUnfinishedHolderCoversABlockedReservation(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.createCounter("account", 1, 10)
		holder := c.runBody(home, func(tx *reprise.Tx) error {
			err := newDebitBody(10, key)(tx)
			tx.Sleep(time.Hour)
			return err
		})
		c.blockLargeReservation(key)
		covered := c.runBody(1, newDebitBody(10, key))
		c.requireOutcome(covered, "")
		c.next[home].Cancellations = []string{holder}
		c.runUntilIdle()
		c.requireOutcome(covered, "committed")
	})
}

// A branch's reservation is cancelled while its grant is in flight.
func TestCancelledGrantCoversABlockedReservation(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.createCounter("account", 1, 10)
	c.blockLargeReservation(key)
	c.queueBody(0, func(tx *reprise.Tx) error {
		tx.Go(func() error { return newDebitBody(10, key)(tx) })
		tx.Sleep(time.Second)
		return nil
	})
	c.runRound()
	c.isCutOff[0] = true
	c.runUntilIdle()
	covered := c.runBody(1, newDebitBody(10, key))
	c.advanceTime(2 * time.Second)
	c.requireOutcome(covered, "")
	c.isCutOff[0] = false
	c.advanceTime(time.Second)
	c.requireOutcome(covered, "committed")
	clear(c.isCutOff)
	c.requireNoLeak()
}

func TestCoveredReservationsAreGrantedWithinTheBudgetAfterAReload(t *testing.T) {
	const waiterCount = 30
	for _, budget := range []int{1, 4} {
		c := newPlacementCluster(t, 3)
		key := c.findKey("account", 1)
		c.blockLargeReservation(key)
		for range waiterCount {
			c.runBody(1, newDebitBody(1, key))
		}
		c.states[1] = reloadState(t, c.states[1])
		c.setWorkBudget(budget)
		c.requireBoundedEntries(2*budget, func(s *State) int { return s.blockedWaiters.GetCount() })
		c.runBody(1, newCreditBody(waiterCount, key))
		c.requireCommitCount(waiterCount + 2)
		clear(c.isCutOff)
		c.requireNoLeak()
	}
}
