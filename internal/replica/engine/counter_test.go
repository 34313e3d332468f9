package engine

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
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
		c.setWorkLimit(budget)
		c.requireBoundedEntries(2*budget, func(s *State) int { return countRows(s, "counter.blockedWaiters") })
		c.runBody(1, newCreditBody(waiterCount, key))
		c.requireCommitCount(waiterCount + 2)
		clear(c.isCutOff)
		c.requireNoLeak()
	}
}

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

func TestUndecidedContractHasOneTreeItem(t *testing.T) {
	const contractCount = 200
	c := newCluster(t, 1)
	state := c.states[0]
	countTreeItems := func() (count int) {
		for _, container := range state.registry.ListStored() {
			if strings.HasPrefix(fmt.Sprintf("%T", container.StoredContainer), "*tables.Set[") && container.Name != "home.leaderWork" {
				count += container.GetCount()
			}
		}
		return count
	}
	for index := range contractCount {
		c.depositFunds(fmt.Sprint("shipper-", index), 100)
	}
	initialCount := countTreeItems()
	c.withholdDecisions = true
	for index := range contractCount {
		c.startContract(fmt.Sprint(index), fmt.Sprint("shipper-", index), "", 0)
		c.runUntilIdle()
		c.sendProof(fmt.Sprint(index), "carrier")
	}
	c.runUntilIdle()
	// The remaining item is the timer of the held proof.
	if count := countTreeItems() - initialCount; count > contractCount {
		t.Errorf("%d undecided contracts have %d items in B-trees, expected at most one each", contractCount, count)
	}

	var dump bytes.Buffer
	testkit.RequireNoError(t, state.Freeze().Dump(&dump))
	c.states[0] = New(0, 1)
	c.states[0].AttachData(state.shared.Data)
	testkit.RequireNoError(t, c.states[0].Load(&dump))
	testkit.RequireNoError(t, c.states[0].CheckInvariants())
	for index := range contractCount {
		c.certifyTransaction(fmt.Sprint(index))
		c.requireOutcome(fmt.Sprint(index), "committed")
	}
	c.requireNoLeak()
}
