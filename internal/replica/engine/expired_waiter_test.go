package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func (c placementCluster) runBodyWithDeadline(home int, deadline time.Duration, body func(*reprise.Tx) error) (id string) {
	id = c.queueBody(home, body)
	starts := c.next[home].Starts
	starts[len(starts)-1].Duration = deadline.Microseconds()
	c.runUntilIdle()
	return id
}

// runAbortingHolder sends a message to key. A transaction of group 0 receives it, and aborts after holdTime.
func (c placementCluster) runAbortingHolder(key string, holdTime time.Duration) {
	c.sendOrder(keyspace.Channel, key, "client")
	c.runBody(0, func(tx *reprise.Tx) error {
		tx.Select(orderChannel.Key(key))
		tx.Sleep(holdTime)
		return errBranchFailed
	})
}

func TestExpiredWaitGetsNoReturnedMessage(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 0)
	c.runAbortingHolder(key, 8*time.Second)
	expired := c.runBody(1, newReceiverBody(keyspace.Channel, key, 2*time.Second, "timeout"))
	c.isCutOff[1] = true
	c.advanceTime(10 * time.Second)
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "client"))
	c.advanceTime(3 * time.Second)
	c.requireOutcome(receiver, "committed")
	c.endOutageAfter(0)
	c.requireOutcome(expired, "committed")
}

func TestOverdueWaiterOfAFailedGroupGetsNoMessageOrLock(t *testing.T) {
	c := newPlacementCluster(t, 2)
	key := c.findKey("key", 0)
	c.runBody(0, newLockerBody(time.Minute, 8*time.Second, key))
	c.runBodyWithDeadline(1, 2*time.Second, newLockerBody(time.Minute, 0, key))
	c.runBodyWithDeadline(1, 2*time.Second, newReceiverBody(keyspace.Channel, key, time.Minute, "client"))
	c.isCutOff[1] = true
	c.advanceTime(10 * time.Second)
	c.sendOrder(keyspace.Channel, key, "client")
	receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "client"))
	locker := c.runBody(0, newLockerBody(time.Second, 0, key))
	c.advanceTime(3 * time.Second)
	c.requireOutcome(receiver, "committed")
	c.requireOutcome(locker, "committed")
}
