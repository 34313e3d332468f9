package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueExhaustedScanBudgetDelaysACoveredReservation(t *testing.T) {
	c := newPlacementCluster(t, 3)
	c.states[1].scanBudget = 1
	testkit.ExpectFailure(t, c.checkCoveredReservation())
}

func TestKnownIssueExhaustedScanBudgetActivatesAFence(t *testing.T) {
	c := newPlacementCluster(t, 3)
	c.states[1].scanBudget = 1
	testkit.ExpectFailure(t, c.checkDisjointFilters())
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
