package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestBranchOfAnUnreachableGroupDefersTimeoutsForOneSecond(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Hour)
	c.sendOrder(keyspace.Channel, key, "sender")
	first := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "timeout"))
	c.states[1] = reloadState(t, c.states[1])
	c.advanceTime(1100 * time.Millisecond)
	c.requireOutcome(first, "committed")
	later := c.runBody(1, newReceiverBody(keyspace.Channel, key, 0, "timeout"))
	c.advanceTime(time.Millisecond)
	c.requireOutcome(later, "committed")
	c.endOutageAfter(0)
	c.requireNoLeak()
}

// The withdrawal passes the message to a branch of another unreachable group.
func TestSuccessiveGrantsDeferATimeoutForOneSecondInTotal(t *testing.T) {
	c := newPlacementCluster(t, 3)
	key := c.findKey("key", 1)
	for _, home := range []int{0, 2} {
		c.runBody(home, newBranchReceiverBody(key, time.Millisecond))
		c.isCutOff[home] = true
	}
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(800 * time.Millisecond)
	c.isCutOff[0] = false
	c.advanceTime(300 * time.Millisecond)
	c.requireOutcome(id, "committed")
}

// grantToHeldBranch sends a message on key to a branch of a transaction that is held after a panic.
func (c placementCluster) grantToHeldBranch(key string) {
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.HoldOnPanic()
		tx.Go(func() error { orderChannel.Key(key).Receive(tx); return nil })
		tx.Sleep(time.Second)
		panic("the program has a bug")
	})
	c.advanceTime(2 * time.Second)
	c.sendOrder(keyspace.Channel, key, "sender")
	c.runUntilIdle()
}

func TestBranchOfAHeldTransactionDefersNoTimeout(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.grantToHeldBranch("key")
	id := c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Millisecond, "timeout"))
	c.advanceTime(time.Millisecond)
	c.requireOutcome(id, "committed")
}

func TestBranchOfAPausedDeploymentDefersNoTimeout(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.runBody(0, newBranchReceiverBody(key, time.Second))
	c.pauseDeployment(string(c.states[0].root.Deployments[0].Digest))
	c.advanceTime(2 * time.Second)
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(time.Millisecond)
	c.requireOutcome(id, "committed")
}

// Retries would share the timer budget with the timers of unrelated transactions.
func TestUnconfirmedGrantCausesNoLastingRetries(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Hour)
	c.sendOrder(keyspace.Channel, key, "sender")
	c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Millisecond, "timeout"))
	c.advanceTime(2 * time.Second)
	if c.states[1].HasDueTimer(c.time + second) {
		t.Errorf("a timer is due in %d microseconds, expected none within 1 s", c.states[1].GetNextTimerTime()-c.time)
	}
}

func TestLateWithdrawalReachesOnlyTheRemainingWaits(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Second)
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, "orders", key), "sender", second/2)
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "sender"))
	later := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Minute, "sender"))
	c.endOutageAfter(2 * time.Second)
	c.requireOutcome(id, "timeout_at_0")
	c.requireOutcome(later, "committed")
}

func TestLongSearchWaitsForAWithdrawableGrant(t *testing.T) {
	receiveWithBudget := func(scanBudget int) error {
		c := newPlacementCluster(t, 2)
		c.states[1].scanBudget = scanBudget
		key := c.findKey("key", 1)
		address := keyspace.NewAddress(keyspace.Channel, "orders", key)
		filtered := orderChannel.Key(key).From("0").Where("class", "1")
		c.cutOffBranch(key, time.Second)
		c.sendClassifiedMessage(address, "match", "0", "1", 0)
		c.sendInterleavedMessages(address, 100)
		id := c.runBody(1, func(tx *reprise.Tx) error {
			if tx.Select(filtered, reprise.After(100*time.Millisecond)) != 0 {
				return reprise.Errorf("timeout", "the wait has received no message")
			}
			return nil
		})
		c.endOutageAfter(500 * time.Millisecond)
		return c.checkCommit(id)
	}
	if err := receiveWithBudget(defaultScanBudget); err != nil {
		t.Fatal(err)
	}
	testkit.RequireNoError(t, receiveWithBudget(10))
}
