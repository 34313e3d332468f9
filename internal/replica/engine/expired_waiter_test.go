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

// runAbortingHolder sends a message to key. A transaction of home receives it, and aborts after holdTime.
func (c placementCluster) runAbortingHolder(home int, key string, holdTime time.Duration) {
	c.sendOrder(keyspace.Channel, key, "client")
	c.runBody(home, func(tx *reprise.Tx) error {
		tx.Select(orderChannel.Key(key))
		tx.Sleep(holdTime)
		return errBranchFailed
	})
}

func TestExpiredWaitGetsNoReturnedMessage(t *testing.T) {
	for _, isReceiverWaiting := range []bool{false, true} {
		runForEachGroup(t, func(c placementCluster, holderHome int) {
			key := c.findKey("key", 0)
			c.runAbortingHolder(holderHome, key, 8*time.Second)
			expired := c.runBody(2, newReceiverBody(keyspace.Channel, key, 2*time.Second, "timeout"))
			c.isCutOff[2] = true
			if !isReceiverWaiting {
				c.advanceTime(10 * time.Second)
			}
			receiver := c.runBody(0, newReceiverBody(keyspace.Channel, key, 9*time.Second, "client"))
			c.advanceTime(10 * time.Second)
			c.requireOutcome(receiver, "committed")
			c.isCutOff[2] = false
			c.advanceTime(time.Second)
			c.requireOutcome(expired, "committed")
		})
	}
}

func TestWaitGetsAMessageWhoseAbortIsDelayedBeyondTheTimeout(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 0)
		c.runAbortingHolder(home, key, time.Second)
		waiter := c.runBody(home, newReceiverBody(keyspace.Channel, key, 2*time.Second, "client"))
		c.isCutOff[0] = true
		c.advanceTime(10 * time.Second)
		c.isCutOff[0] = false
		c.advanceTime(time.Second)
		c.requireOutcome(waiter, "committed")
	})
}

func TestOutageKeepsTheOrderOfAHolderDeadlineAndAWaiterTimeout(t *testing.T) {
	for deadline, expected := range map[time.Duration]string{time.Second: "client", 2 * time.Second: "client", 3 * time.Second: "timeout"} {
		for holderHome := range 2 {
			runForEachGroup(t, func(c placementCluster, waiterHome int) {
				key := c.findKey("key", 0)
				c.sendOrder(keyspace.Channel, key, "client")
				c.runBodyWithDeadline(holderHome, deadline, newReceiverBody(keyspace.Channel, key, time.Hour, "client", "client"))
				waiter := c.runBody(max(holderHome, waiterHome), newReceiverBody(keyspace.Channel, key, 2*time.Second, expected))
				c.time += 10 * second
				c.advanceTime(time.Second)
				c.requireOutcome(waiter, "committed")
			})
		}
	}
}
