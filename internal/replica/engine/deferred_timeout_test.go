package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueBranchOfAnUnreachableGroupDefersATimeout(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 1)
	c.cutOffBranch(key, time.Hour)
	c.sendOrder(keyspace.Channel, key, "sender")
	id := c.runBody(1, newReceiverBody(keyspace.Channel, key, time.Second, "timeout"))
	c.advanceTime(time.Minute)
	testkit.ExpectFailure(t, c.checkCommit(id))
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

// A pause of its deployment delays the grantee's step in the same way.
func TestKnownIssueBranchOfAHeldTransactionDefersATimeout(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.grantToHeldBranch("key")
	id := c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Second, "timeout"))
	c.advanceTime(time.Minute)
	testkit.ExpectFailure(t, c.checkCommit(id))
}

// The retries share the timer budget with the timers of unrelated transactions.
func TestKnownIssueDeferredTimeoutIsRetriedEverySecond(t *testing.T) {
	c := newPlacementCluster(t, 1)
	c.grantToHeldBranch("key")
	c.runBody(0, newReceiverBody(keyspace.Channel, "key", time.Second, "timeout"))
	c.advanceTime(time.Hour)
	var err error
	if c.states[0].HasDueTimer(c.time + second) {
		err = fmt.Errorf("a timer is due in %d microseconds, expected none within 1 s", c.states[0].GetNextTimerTime()-c.time)
	}
	testkit.ExpectFailure(t, err)
}
