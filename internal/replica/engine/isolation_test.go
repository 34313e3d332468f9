package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/counter"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// newReservationBody commits if Reserve returns expectedError.
func newReservationBody(key string, amount int64, expectedError error) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		if _, err := orderFunds.Reserve(tx, key, amount); !errors.Is(err, expectedError) {
			return reprise.Errorf("unexpected_result", "Reserve(%d) returned %v, expected %v", amount, err, expectedError)
		}
		return nil
	}
}

// startUndecidedCredit cuts off group 2, and adds amount to key in a transaction that also involves that group.
func (c placementCluster) startUndecidedCredit(home int, key string, amount int64) {
	c.isCutOff[2] = true
	remoteKey := c.findKey("remote", 2)
	c.runBody(home, func(tx *reprise.Tx) error {
		return errors.Join(orderFunds.Add(tx, key, amount), orderFunds.Add(tx, remoteKey, 1))
	})
}

func (c placementCluster) checkCoveredReservation() error {
	key := c.findKey("account", 1)
	c.startUndecidedCredit(1, key, 1000)
	c.runBody(1, newReservationBody(key, 1000, nil))
	covered := c.runBody(1, newReservationBody(key, 5, nil))
	c.requireOutcome(c.runBody(1, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 10) }), "committed")
	c.advanceTime(10 * time.Second)
	return c.checkCommit(covered)
}

func TestCoveredReservationPassesALargerOne(t *testing.T) {
	if err := newPlacementCluster(t, 3).checkCoveredReservation(); err != nil {
		t.Fatal(err)
	}
}

func TestManyUndecidedCreditsDelayNoExcessiveReservation(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("account", 1)
	for range counter.MaxSummedMarks {
		c.startUndecidedCredit(1, key, 1)
	}
	excessive := c.runBody(1, newReservationBody(key, 1_000_000, reprise.ErrInsufficientFunds))
	c.advanceTime(10 * time.Second)
	c.requireOutcome(excessive, "committed")
}

// Each message matches one filter at most, but many filters share one of its terms.
func (c placementCluster) checkDisjointFilters() error {
	const valueCount = 24
	key, cancellation := c.findKey("key", 1), c.findKey("cancellation", 2)
	for index := range valueCount * valueCount {
		c.queueBody(2, func(tx *reprise.Tx) error {
			receiver := orderChannel.Key(key).From(fmt.Sprint(index / valueCount))
			tx.Select(receiver.Where("order", fmt.Sprint(index%valueCount)), orderChannel.Key(cancellation))
			return nil
		})
	}
	c.runUntilIdle()
	c.isCutOff[2] = true
	c.sendOrder(keyspace.Channel, key, fmt.Sprint(valueCount-1))
	c.next[1].Messages[0].Content.Attributes = []*programpb.Attribute{{Name: "order", Value: "1"}}
	c.sendOrder(keyspace.Channel, key, "client")
	receiver := c.runBody(1, newFilteredReceiverBody(keyspace.Channel, key, "client", 0))
	c.advanceTime(10 * time.Second)
	return c.checkCommit(receiver)
}

func TestDisjointFiltersWithTwoTermsDelayNoOtherReceiver(t *testing.T) {
	if err := newPlacementCluster(t, 3).checkDisjointFilters(); err != nil {
		t.Fatal(err)
	}
}

func TestCoveredReservationNeedsNoScanBudget(t *testing.T) {
	c := newPlacementCluster(t, 3)
	c.states[1].shared.WorkLimit = 1
	testkit.RequireNoError(t, c.checkCoveredReservation())
}

func TestDisjointFiltersNeedNoScanBudget(t *testing.T) {
	c := newPlacementCluster(t, 3)
	c.states[1].shared.WorkLimit = 1
	testkit.RequireNoError(t, c.checkDisjointFilters())
}

func TestUnreachableParticipantDelaysNoReadInAThirdGroup(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("fees", 1)
	c.startUndecidedCredit(0, key, 1)
	reader := c.runBody(1, func(tx *reprise.Tx) error {
		orderFunds.Get(tx, key)
		return nil
	})
	c.advanceTime(10 * time.Second)
	testkit.RequireNoError(t, c.checkCommit(reader))
}

func newReaderBody(key string, expectedAmount int64) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		if amount := orderFunds.Get(tx, key); amount != expectedAmount {
			return reprise.Errorf("unexpected_amount", "Get returned %d, expected %d", amount, expectedAmount)
		}
		return nil
	}
}

func TestReadPassesOnlyThePreparesOfAHomeThatAnswers(t *testing.T) {
	c := newPlacementCluster(t, 4)
	key := c.findKey("fees", 1)
	c.startUndecidedCredit(0, key, 1)
	c.withholdDecisions = true
	reported := c.runBody(3, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 10) })
	c.advanceTime(2 * time.Second)
	c.withholdDecisions, c.isCutOff[3] = false, true
	c.certifyTransaction(reported)
	reader := c.runBody(1, newReaderBody(key, 10))
	c.advanceTime(2 * time.Second)
	c.requireOutcome(reader, "")
	c.isCutOff[3] = false
	c.advanceTime(2 * time.Second)
	c.requireOutcome(reader, "committed")
	clear(c.isCutOff)
	c.requireNoLeak()
}

func TestUndecidedCreditOfAnyHomeDelaysOnlyReservationsThatItCovers(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("fees", 1)
		c.startUndecidedCredit(home, key, 10)
		dependent := c.runBody(1, newReservationBody(key, 10, nil))
		excessive := c.runBody(1, newReservationBody(key, 11, reprise.ErrInsufficientFunds))
		c.advanceTime(500 * time.Millisecond)
		c.requireOutcome(excessive, "committed")
		c.requireOutcome(dependent, "")
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		c.requireOutcome(dependent, "committed")
	})
}
