package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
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

func TestKnownIssueCoveredReservationWaitsBehindALargerOne(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("account", 1)
	c.startUndecidedCredit(1, key, 1000)
	c.runBody(1, newReservationBody(key, 1000, nil))
	covered := c.runBody(1, newReservationBody(key, 5, nil))
	c.requireOutcome(c.runBody(1, func(tx *reprise.Tx) error { return orderFunds.Add(tx, key, 10) }), "committed")
	c.advanceTime(10 * time.Second)
	testkit.ExpectFailure(t, c.checkCommit(covered))
}

func TestKnownIssueManyUndecidedCreditsDelayAnExcessiveReservation(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("account", 1)
	for range maxSummedMarks {
		c.startUndecidedCredit(1, key, 1)
	}
	excessive := c.runBody(1, newReservationBody(key, 1_000_000, reprise.ErrInsufficientFunds))
	c.advanceTime(10 * time.Second)
	testkit.ExpectFailure(t, c.checkCommit(excessive))
}

func TestKnownIssueUnreachableParticipantDelaysReadsInAThirdGroup(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("fees", 1)
	c.startUndecidedCredit(0, key, 1)
	reader := c.runBody(1, func(tx *reprise.Tx) error {
		orderFunds.Get(tx, key)
		return nil
	})
	c.advanceTime(10 * time.Second)
	testkit.ExpectFailure(t, c.checkCommit(reader))
}

// Each message matches one filter at most, but more than maxComparedWaiters filters share one of its terms.
func TestKnownIssueDisjointFiltersWithTwoTermsActivateAFence(t *testing.T) {
	const valueCount = 3 * maxComparedWaiters
	c := newPlacementCluster(t, 3)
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
	testkit.ExpectFailure(t, c.checkCommit(receiver))
}

func TestKnownIssueSenderOfVersion3NeverWithdrawsItsPosition(t *testing.T) {
	c := newPlacementCluster(t, 3)
	c.formatVersions[0], c.isCutOff[2] = formatversion.Version4-1, true
	key, account := c.findKey("key", 1), c.findKey("account", 2)
	c.runBody(0, func(tx *reprise.Tx) error {
		return errors.Join(orderFunds.Add(tx, account, 1), newSenderBody(keyspace.Topic, key, "program")(tx))
	})
	c.sendOrder(keyspace.Topic, key, "client")
	receiver := c.runBody(1, newFilteredReceiverBody(keyspace.Topic, key, "client", 0))
	c.advanceTime(10 * time.Second)
	testkit.ExpectFailure(t, c.checkCommit(receiver))
}

func TestKnownIssueDelayedRequestTimesOutBehindALaterHolder(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.isCutOff[0] = true
	waiter := c.runBody(0, newLockerBody(2*time.Second, 0, key))
	c.advanceTime(10 * time.Second)
	c.runBody(1, newLockerBody(time.Minute, time.Second, key))
	c.isCutOff[0] = false
	c.advanceTime(10 * time.Second)
	testkit.ExpectFailure(t, c.checkCommit(waiter))
}
