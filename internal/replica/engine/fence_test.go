package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// newFilteredReceiverBody commits if the Select returns expectedIndex: 0 for a message of sender, 1 for the timeout.
func newFilteredReceiverBody(kind keyspace.Kind, key, sender string, expectedIndex int) func(*reprise.Tx) error {
	return func(tx *reprise.Tx) error {
		if index := tx.Select(getOrderReceiver(kind, key).From(sender), reprise.After(time.Second)); index != expectedIndex {
			return reprise.Errorf("unexpected_case", "Select returned %d, expected %d", index, expectedIndex)
		}
		return nil
	}
}

// The first turn of the wake-up passes over scanning waiters, whose searches end before its last turn.
func TestScanningWaiterReceivesAMessageWhoseWakeUpHasPassedIt(t *testing.T) {
	const receiverCount = 10 * wakeUpQuantum
	c := newPlacementCluster(t, 1)
	state := c.states[0]
	for range receiverCount {
		c.queueBody(0, newReceiverBody(keyspace.Channel, "key", time.Hour, "sender"))
	}
	c.runUntilIdle()
	addressHash := state.hashAddress(keyspace.NewAddress(keyspace.Channel, "orders", "key"))
	waiters := &state.indexes.waiters.byAddress
	for item, exists := waiters.SeekKey(addressHash, 0); exists; item, exists = waiters.SeekKey(addressHash, item.Rank+1) {
		p, h := state.findWaiter(item)
		state.startScan(p, h, h.appendCases(nil))
	}
	c.sendOrder(keyspace.Channel, "key", "sender")
	c.setConsumers(receiverCount)
	c.runUntilIdle()
	c.requireCommitCount(receiverCount)
}

func TestTentativeGrantDelaysNoReceiverWithAnotherFilter(t *testing.T) {
	const selectorCount = 20
	runForEachGroup(t, func(c placementCluster, home int) {
		key, cancellation := c.findKey("key", 1), c.findKey("cancellation", 2)
		for index := range selectorCount {
			c.runBody(2, func(tx *reprise.Tx) error {
				tx.Select(orderChannel.Key(key).From(fmt.Sprint(index)), orderChannel.Key(cancellation))
				return nil
			})
		}
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "early", 0))
		c.isCutOff[2] = true
		for index := range selectorCount {
			c.sendOrder(keyspace.Channel, key, fmt.Sprint(index))
		}
		c.sendOrder(keyspace.Channel, key, "early")
		c.sendOrder(keyspace.Channel, key, "late")
		c.runUntilIdle()
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "late", 0))
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "absent", 1))
		c.advanceTime(2 * time.Second)
		c.requireCommitCount(3)
		c.isCutOff[2] = false
		c.runUntilIdle()
		c.requireCommitCount(3 + selectorCount)
	})
}

func TestPreparedMessageDelaysNoReceiverWithAnotherFilter(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.commitUnnoticed(newSenderBody(keyspace.Channel, key, "program"))
		c.sendOrder(keyspace.Channel, key, "client")
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "client", 0))
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "absent", 1))
		c.advanceTime(2 * time.Second)
		c.requireCommitCount(3)
		c.runBody(home, newFilteredReceiverBody(keyspace.Channel, key, "program", 0))
		c.advanceTime(2 * time.Second)
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		c.requireCommitCount(4)
	})
}

func TestSubscriptionOfVersion3GetsAPublicationThatExpiresBehindAFence(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.findKey("key", 1)
		c.setFormatVersion(formatversion.Version4 - 1)
		receiver := c.runBody(home, func(tx *reprise.Tx) error {
			tx.Select(orderTopic.Key(key).From("client"))
			return nil
		})
		if c.states[1].HasVersion4() {
			c.Fatal("the subscription began under format version 4, expected 3")
		}
		c.setFormatVersion(formatversion.Version4)
		c.commitUnnoticed(newSenderBody(keyspace.Topic, key, "program"))
		c.sendMessage(keyspace.NewAddress(keyspace.Topic, "orders", key), "client", second)
		c.advanceTime(4 * time.Second)
		c.isCutOff[2] = false
		c.advanceTime(time.Second)
		c.requireOutcome(receiver, "committed")
	})
}
