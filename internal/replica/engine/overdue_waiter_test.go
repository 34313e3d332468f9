package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// runUnreachableWaiters starts two transactions of group 2 with a deadline of 2 s, which wait for the lock and a message
// of key, and disconnects that group. The lock is released and a message is sent after releaseTime.
func (c placementCluster) runUnreachableWaiters(key string, releaseTime time.Duration) (ids []string) {
	c.runBody(0, newLockerBody(time.Minute, releaseTime, key))
	ids = []string{
		c.runBodyWithDeadline(2, 2*time.Second, func(tx *reprise.Tx) error { return lockKey(tx, key, time.Minute) }),
		c.runBodyWithDeadline(2, 2*time.Second, func(tx *reprise.Tx) error {
			tx.Select(orderChannel.Key(key))
			return nil
		}),
	}
	c.isCutOff[2] = true
	c.advanceTime(releaseTime)
	c.sendOrder(keyspace.Channel, key, "client")
	return ids
}

func TestOverdueWaiterOfAFailedGroupGetsNoMessageOrLock(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		key := c.findKey("key", owner)
		waiters := c.runUnreachableWaiters(key, 8*time.Second)
		receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, time.Second, "client"))
		locker := c.runBody(0, newLockerBody(time.Second, 0, key))
		c.advanceTime(3 * time.Second)
		c.requireOutcome(receiver, "committed")
		c.requireOutcome(locker, "committed")
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		for _, id := range waiters {
			c.requireOutcome(id, abortcode.Deadline)
		}
	})
}

func TestRemoteWaiterIsGrantedJustBeforeItsDeadline(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, owner int) {
		waiters := c.runUnreachableWaiters(c.findKey("key", owner), 1999*time.Millisecond)
		c.isCutOff[2] = false
		c.runUntilIdle()
		for _, id := range waiters {
			c.requireOutcome(id, "committed")
		}
	})
}
